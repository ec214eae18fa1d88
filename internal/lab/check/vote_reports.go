package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// tellTime is the stated time after its signing by which a stream is told of a lost vote.
const tellTime = 30 * time.Second

// covers reports whether the time that a vote carries can be within a report of n's.
func (b *ballot) covers(n *node, m record.Missed, v plan.Vote) bool {
	voter := b.nodes[v.Voter]
	var behind, ahead time.Duration
	for _, a := range voter.History {
		behind, ahead = max(behind, -a.State.ClockOffset), max(ahead, a.State.ClockOffset)
	}
	skew := voter.ahead - n.ahead
	signed := min(voter.Votes.SignedBy(v), b.plan.End)
	return m.To >= v.At+skew-behind-b.record.Tolerance && m.From <= signed+skew+ahead+generationRounding+b.record.Tolerance
}

// checkExact holds that a stream lacks as many votes as its exact reports say, in their times, and that it marks none late too soon.
func (b *ballot) checkExact(n *node) {
	if n.Votes.FalselyLate > 0 {
		b.violate(VoteMisreported, "%v marked %d votes as late within their window", n, n.Votes.FalselyLate)
	}
	exact := slices.DeleteFunc(slices.Clone(n.Votes.Missed), func(m record.Missed) bool { return !m.Exact })
	if len(exact) == 0 {
		return
	}
	told, lacked := 0, len(b.roundCasts()) // no record says which of those a node got
	for _, m := range exact {
		told += m.Count
	}
	for id := range b.schedule.Len() {
		v := b.schedule.Vote(id)
		if !n.Votes.Got.Has(id) && !b.nodes[v.Voter].Votes.Refused.Has(v.Nth) &&
			slices.ContainsFunc(exact, func(m record.Missed) bool { return b.covers(n, m, v) }) {
			lacked++
		}
	}
	if told > lacked {
		b.violate(VoteMisreported, "%v told of exactly %d missed votes, and lacks %d of their times", n, told, lacked)
	}
}

// checkTold holds that a stream's reports cover the time of each vote that it lacks, and count at least those for which
// none says that the number is unknown. That is owed for the votes that were due, and for others whose voter is in reach in the end.
func (b *ballot) checkTold(n *node, missing, lost voteSet, notSpread int64) {
	var silent, countable, told int64
	end := b.plan.End
	for id := range missing.all {
		v := b.schedule.Vote(id)
		voter := b.nodes[v.Voter]
		by := min(voter.Votes.SignedBy(v), voter.Votes.CalledAt(v)+castWait) + tellTime
		if by > end || !n.hears.covers(v.At, by) {
			continue
		}
		rejoined := n.hears.covers(v.At, end) && voter.hears.covers(v.At, end) &&
			b.connected(voter, n, end-tellTime, end) && together(voter, n).covers(end-tellTime, end)
		if !lost.has(id) && !rejoined {
			continue
		}
		switch {
		case slices.ContainsFunc(n.Votes.Missed, func(m record.Missed) bool { return m.Count == 0 && b.covers(n, m, v) }):
		case slices.ContainsFunc(n.Votes.Missed, func(m record.Missed) bool { return b.covers(n, m, v) }):
			countable++
		default:
			silent++
		}
	}
	for _, m := range n.Votes.Missed {
		told += int64(m.Count)
	}
	// Streams leave out unlisted voters. A report can die in the backlog of a starved lab.
	excused := notSpread + int64(n.Counters["drop_vote_unlisted_voter"]+n.Counters["drop_vote_unread_by_lab"])
	if silent+max(countable-told, 0) > excused {
		b.violate(VoteUntold, "%v never got %d votes whose time no report covers, and was told of %d of %d others", n, silent, told, countable)
	}
}

// checkAccounted holds that a stream which changes its groups has had each accepted vote or a report of its time, whatever became
// of the vote. That is owed if neither process has ended since, and they are in touch in the end. A run without faults has no report.
func (b *ballot) checkAccounted(n *node) {
	end, silent, first := b.plan.End, 0, plan.Vote{}
	if n.spec.Regroups == nil || n.cheats || n.wrongClock() {
		return
	}
	if i := slices.IndexFunc(n.Votes.Missed, func(m record.Missed) bool { return m.From >= 0 }); i >= 0 && len(b.plan.Faults) == 0 {
		b.violate(VoteMisreported, "%v was told of a loss in a run without faults: %+v", n, n.Votes.Missed[i])
	}
	inTouch := make([]bool, len(b.nodes))
	for i, voter := range b.nodes {
		inTouch[i] = !voter.cheats && !voter.wrongClock() && b.connected(voter, n, end-tellTime, end) && together(voter, n).covers(end-tellTime, end)
	}
	for id := range b.accepted.all {
		v := b.schedule.Vote(id)
		owed := inTouch[v.Voter] && v.At+tellTime <= end && n.running.covers(v.At-settling, end) && b.nodes[v.Voter].running.covers(v.At, end)
		if owed && !n.Votes.Got.Has(id) && b.reads(n, id) && !slices.ContainsFunc(n.Votes.Missed, func(m record.Missed) bool { return b.covers(n, m, v) }) {
			silent, first = silent+1, cmp.Or(first, v)
		}
	}
	if silent > 0 {
		b.violate(VoteUntold, "%v had neither the vote nor a report of %d accepted votes, the first cast by %v at %s", n, silent, b.nodes[first.Voter], stamp(first.At))
	}
}
