package check

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// An uplink can carry one copy of its node's votes in castShare of its rate, after a wait of up to castQueue.
const (
	castShare = 0.75
	castQueue = time.Second
)

// checkCasts judges what a voter's node took. While it has no cause to refuse, a vote that the driver
// never offered counts as refused.
//
// Its votes are run through a model of its uplink. For each that does not fit there, the node may refuse
// one, at about that time.
func (b *ballot) checkCasts(n *node) {
	var limit, uplink env.Bucket
	var allowed int                // refusals that the present overload still excuses
	var overloadEnds time.Duration // when that allowance lapses
	var refused []time.Duration
	healthy := 0
	size, publishing := b.voteOnWire(), b.publishing(n)
	for v := range b.schedule.Of(n.Index) {
		if v.At > overloadEnds {
			allowed = 0
		}
		if !uplink.Take(v.At+b.plan.Warmup, size/b.castRate(n, v.At, publishing), 1, castQueue.Seconds()) {
			allowed, overloadEnds = allowed+1, v.At+voteLag
		}
		accepted, spared := n.Votes.Accepted.Has(v.Nth), !n.mayWait.meets(v.At, v.At+voteLag)
		if !accepted && allowed > 0 {
			allowed, spared = allowed-1, false
		}
		if !accepted && spared && (b.outOfTime(n, v.At) || b.outOfTime(n, v.At-voteLag)) {
			spared = false
		}
		if v.At < 0 {
			continue
		}
		if accepted {
			b.accepted.add(v.ID)
		}
		switch answered := min(n.Votes.SignedBy(v), v.At+castWait); {
		case n.Votes.Refused.Has(v.Nth) && n.mayWait.meets(v.At, answered+1) && !n.ready.covers(v.At, answered+b.record.StatusLag):
			b.result.Votes.Unready++
		case accepted || spared || n.Votes.Refused.Has(v.Nth):
			b.result.Votes.Offered++
		}
		rate := network.DefaultLimits.VotesPerSecond
		// An event that raises the rate beyond the promised one hits every voter.
		flooded := !b.promised.has(v.ID) && b.plan.Votes.Phases[0].Rate <= promisedVoteRate
		if limit.Take(v.At, 1, rate, rate) && spared && !flooded {
			if healthy++; !accepted {
				refused = append(refused, v.At)
			}
		}
	}
	if len(refused)*refusedOneIn > healthy {
		b.violate(VotesRefused, "%v refused %d of the %d votes that it had no cause to, from %s to %s",
			n, len(refused), healthy, stamp(refused[0]), stamp(refused[len(refused)-1]))
	}
}

// outOfTime reports whether clocks keep a node's votes from spreading: every node in its reach has to drop them
// as outside its window, or most do and the node's own clock is the wrong one.
func (b *ballot) outOfTime(n *node, at time.Duration) bool {
	own := n.clockOffset(at)
	taking, dropping := 0, 0
	for _, other := range b.nodes {
		if other == n || !together(n, other).contains(at) {
			continue
		}
		if (other.clockOffset(at) - own).Abs() > voteWindow {
			dropping++
		} else {
			taking++
		}
	}
	return dropping > taking && (taking == 0 || own.Abs() > voteWindow)
}

// clockOffset returns how wrong a node's clock is at a time.
func (n *node) clockOffset(at time.Duration) (offset time.Duration) {
	for _, a := range n.History {
		if a.At <= at {
			offset = a.State.ClockOffset
		}
	}
	return offset
}

// voteOnWire returns the bytes that one vote takes in a datagram which is full of them.
func (b *ballot) voteOnWire() float64 {
	const headers = wire.MaxDatagram - wire.VoteRoom + wire.IPOverhead
	size := (&wire.Vote{Data: make([]byte, b.plan.Votes.Size)}).Size()
	return float64(size) + headers/float64(wire.VoteRoom/size)
}

// castRate returns the bytes a second of its own votes that a node has to take at a time. A rate that a
// fault has lowered counts until 10 s after the fault. It owes half as much while its own blocks share
// the uplink, and in the 10 s after a fall, which it is not told of.
func (b *ballot) castRate(n *node, at time.Duration, publishing spans) float64 {
	up := b.usableUplink(n, at-deadline, at)
	if publishing.contains(at) || up < b.usableUplink(n, at-deadline, at-deadline) {
		up /= 2
	}
	return castShare * up
}

// usableUplink returns the slowest that a node's uplink is between two times, or what it is told if that is less.
func (b *ballot) usableUplink(n *node, first, last time.Duration) float64 {
	up, _ := b.rates(n, first, last)
	if n.spec.UpMbit > 0 {
		return min(up, n.spec.UpMbit*wire.Mbit)
	}
	return up
}

// publishing returns when a node may be sending beta copies of its own blocks with half of its uplink.
func (b *ballot) publishing(n *node) (times spans) {
	var free time.Duration
	for _, slot := range b.plan.Slots {
		if slot.Producer != n.Index {
			continue
		}
		from := slot.At
		if len(times) > 0 {
			from = max(from, free)
		}
		sending := 2 * float64(b.plan.Beta*slot.Size) / b.usableUplink(n, slot.At-deadline, slot.At+deadline)
		free = from + time.Duration(sending*float64(time.Second))
		times.extend(span{from, free})
	}
	return times
}
