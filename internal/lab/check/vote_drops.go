package check

import "github.com/larkcast/larkcast/internal/env"

// ownVoteDrops are the counters of votes that a node itself goes without, as against those that it fails to relay.
var ownVoteDrops = []env.Counter{
	"drop_vote_check_queue_full", "drop_vote_no_time", "drop_vote_memory_full", "drop_vote_shed", "drop_vote_rate_limit",
	"drop_vote_outside_window", "drop_vote_unlisted_voter", "drop_vote_never_came",
}

// uncounted returns how many of the votes that a node lost are beyond its own counts of drops, and the votes that
// never left their voters. The counts name no votes, so those that came later after all are left out, or they would hide others.
func (n *node) uncounted(lost, notSpread int64) int64 {
	lost -= notSpread
	// These two are the same votes, as the node and its reader last told of them.
	lost -= int64(max(n.Counters["drop_slow_vote_reader"], n.Counters["drop_vote_unread_by_lab"]))
	// Some of the regained may be from before a start, and so not among the drops.
	dropped := min(0, int64(n.Counters["drop_vote_before_start"])-int64(n.Counters["votes_regained"]))
	for _, cause := range ownVoteDrops {
		dropped += int64(n.Counters[cause])
	}
	return max(lost-max(dropped, 0), 0)
}

// checkCounted holds that each vote which a node lost is counted, if the run went on for long enough to count it.
func (b *ballot) checkCounted(n *node, lost voteSet, notSpread int64) {
	countable, within := b.between(0, b.plan.End-deadline), countTime
	if n.spec.Narrow { // it counts a loss when it reports it
		within = tellTime
	}
	countable.keep(lost)
	for id := range lost.all { // a starved lab casts long after its schedule
		v := b.schedule.Vote(id)
		casts := &b.nodes[v.Voter].Votes
		signed := min(casts.SignedBy(v), casts.CalledAt(v)+castWait) // a voter that answers late excuses nothing
		if signed > b.plan.End-within || !n.hears.covers(v.At, signed+within) {
			countable.drop(id)
		}
	}
	uncounted := n.uncounted(countable.size(), notSpread)
	if uncounted > 0 {
		b.violate(VoteUncounted, "%v never got %d votes that it was due, and %d of them are in no counter", n, countable.size(), uncounted)
	}
}

// notSpread returns how many votes their voters gave up on.
func (b *ballot) notSpread() (count int64) {
	for _, n := range b.nodes {
		count += int64(n.Counters["drop_vote_not_spread"] + n.Counters["drop_vote_unacknowledged"])
	}
	return count
}
