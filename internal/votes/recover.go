package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// ripeAfter is how long after a slot's end the push is taken to have done all it will. Asking
	// sooner fetches votes that are still on their way.
	ripeAfter = 540 * time.Millisecond
	// pushLags is how often a pushed vote waits for a busy node, on the whole.
	pushLags = 3
	// maxFetch is about the most votes asked for in one round. It keeps recovery, on top of a full
	// load, from looking like an overload.
	maxFetch = 1500
	// fetchShare is the most of the downlink that recovery asks for.
	fetchShare = 0.3
	// answerWait is how long the answer to a want may wait in queues.
	answerWait = 300 * time.Millisecond
	// manyVotes is more than one lost packet is likely to explain.
	manyVotes = 20
	// wantsWhileShedding is how often a slot is asked for while tallies cannot be expected to agree.
	wantsWhileShedding = 2
)

// recovery finds and fetches the votes that the push missed.
type recovery struct {
	*Votes
	polls
	debts  []debt
	budget env.Bucket // bytes served to all peers
	effort env.Bucket // votes looked at for them
}

// debt is a peer that was asked for votes which, by its own tally, it has and this node lacks. This is
// how a node learns which of its contacts swallow votes, before it hands them any.
type debt struct {
	peer  *peer.Peer
	votes int
	due   env.Time
}

func (r *recovery) init(v *Votes) {
	r.Votes, r.timer = v, v.Env.NewTimer(r.poll)
	r.timer.Reset(time.Duration(v.Env.Rand.Int64N(int64(calmPoll))))
}

// ripe returns the slots in [first, end) that are worth comparing with a node of the given uptime.
// first is where that node started, since the slot before holds votes that it must not have.
func (v *Votes) ripe(uptime time.Duration) (first, end uint64) {
	now := v.window.now()
	return before(now, min(uptime, Window))>>slotBits + 1, before(now, ripeAfter) >> slotBits
}

// compare asks a polled peer for the slots in which it may have more, oldest first.
func (r *recovery) compare(from *peer.Peer, tally *wire.VoteTally) {
	if !r.tallied(from, tally) {
		r.Env.Count("drop_vote_tally_unasked")
		return
	}
	r.hearing.testify(from, tally)
	allowance, owed, differs := r.allowance(), 0, false
	first, end := r.ripe(min(r.window.uptime(), Window-answerWait))
	first = max(first, r.window.open().first>>slotBits)
	// Votes that a late push has yet to bring, or that wait here to be checked, are not missing.
	unchecked := r.patient.overdue()
	end -= min(end, micros(pushLags*r.lag.value()+unchecked)>>slotBits)
	for i, theirs := range tally.Slots {
		index := tally.First + uint64(i)
		if index < first || index >= end || theirs.Count == 0 {
			continue
		}
		s := r.window.ensure(index)
		if s.sum == theirs {
			s.agreed = true
			continue
		}
		if s.agreed && theirs.Count < s.sum.Count || r.load.shedding() && s.wants >= wantsWhileShedding {
			continue
		}
		if differs = true; owed < allowance && r.Env.Now()-unchecked >= s.quietUntil && r.mayFetch(from) {
			owed += max(0, int(theirs.Count)-s.count)
			r.want(from, s)
		}
	}
	differs = r.offer(from, tally, first, end) || differs
	if owed > 0 {
		r.debts = append(r.debts, debt{from, owed, r.Env.Now() + min(roundTrip(from), calmPoll) + answerWait + 2*r.lag.value()})
	}
	if !differs && !r.cutOff() {
		r.timer.Reset(calmPoll + r.lag.value()/2)
	}
}

// mayFetch reports whether a peer's answer to a want would be heard.
func (r *recovery) mayFetch(from *peer.Peer) bool {
	return !from.Shunned(r.Env.Now()) || r.parole.grant(from, r.Env.Now())
}

// answered notes that a peer sent votes.
func (r *recovery) answered(from *peer.Peer) {
	if i := slices.IndexFunc(r.debts, func(d debt) bool { return d.peer == from }); i >= 0 {
		r.debts = slices.Delete(r.debts, i, i+1)
		r.relay.acquit(from)
	}
}

// collect holds the debts that are overdue against their peers.
func (r *recovery) collect() {
	r.debts = slices.DeleteFunc(r.debts, func(d debt) bool {
		if r.Env.Now() < d.due {
			return false
		}
		r.relay.strike(d.peer, uint8(min(benchAt, 1+d.votes/manyVotes)))
		return true
	})
}

// allowance returns about how many votes may be asked for in this round.
func (r *recovery) allowance() int {
	_, down := r.Uplink.Rates()
	if r.patient.shedding() || r.relay.congested() || r.load.bytesPerSecond > down*downlinkShare {
		return 0
	}
	size := float64(r.window.bytes+MaxSize) / float64(r.window.count+1)
	return int(min(maxFetch, 1+down*fetchShare*eagerPoll.Seconds()/size))
}

func (r *recovery) want(from *peer.Peer, s *slot) {
	s.wants++
	s.quietUntil = r.Env.Now() + min(roundTrip(from), calmPoll) + patientWait*3/2 + r.lag.value()
	for _, w := range wantsFor(s, r.Env.Rand.Uint32(), r.load.ceiling) {
		r.sendControl(from, w)
	}
}
