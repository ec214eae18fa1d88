package votes

import (
	"math"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// mostUnacked returns how many bytes of accepted votes may be without an ack. A fall of the uplink shows only after
// a round trip, so that much may be left to cross the fallen link.
//
// Invariant: they exceed by one vote at most what an uplink that falls by fallDepth carries in fallenTime beside its members'
// upkeep, or ackAllowance if that is more.
// Once it has fallen, no vote is added beyond what it still carries in a round trip and congestedBacklog.
func (o *outbox) mostUnacked() float64 {
	fallen := o.out.up()/fallDepth - float64(o.credit.copies-1)*memberUpkeep
	available := fallenTime - o.credit.roundTrip // the last try needs its ack
	if o.out.uplink.Backlog(wire.Live) > 0 {
		available -= blockInModem
	}
	most := max(fallen*available.Seconds(), ackAllowance)
	if !o.goodput.congested() {
		return most
	}
	nearest := Window // the round trips of the carriers take in the modem's queue
	for _, p := range o.members() {
		nearest = min(nearest, p.RTT)
	}
	carried := o.goodput.mean * (nearest + congestedBacklog + o.env.Lag()).Seconds()
	return min(most, max(carried, 1)) // one vote always fits, whose ack shows whether the link is back
}

// unackedRoom returns how many more bytes of votes mostUnacked admits, beside the drafts. It can be negative.
func (o *outbox) unackedRoom(t Terms) float64 {
	if t.Awaited && !o.goodput.congested() {
		return math.Inf(1)
	}
	o.credit.age()
	return (o.mostUnacked()-float64(o.unackedCopies()))/float64(o.credit.copies) - float64(o.credit.drafts.bytes)
}

// unackedCopies returns the bytes that have yet to be acked. Where no peer can carry a vote, each member's copy counts.
func (o *outbox) unackedCopies() (bytes int) {
	if o.credit.copies == 1 {
		return o.credit.unacked.bytes
	}
	bytes = o.credit.untried.bytes * o.credit.copies
	for vote, c := range o.votes {
		bytes += packedSize(vote) * len(c.awaited)
	}
	return bytes
}

// inArrears reports whether the uplink is recovering, and votes that were accepted before that showed have yet to cross it.
// No credit has allowed for that, so they may need all of the link. So may a later one that has had no ack for stuckAfter.
func (o *outbox) inArrears() bool {
	return o.goodput.recovering() && o.credit.awaitsAckSince(max(o.goodput.congestedAt, o.env.Now()-stuckAfter))
}

// nearness is 1 for a carrier whose acks come soon enough for the voter to keep up some bytes a second within mostUnacked.
// Beyond that it falls steeply, because far peers outnumber near ones.
func (o *outbox) nearness(p *peer.Peer, rate float64) float64 {
	const steepness = 8
	unacked, planned := rate*p.RTT.Seconds(), plannedUnacked*o.mostUnacked()
	return math.Pow(planned/max(unacked, planned), steepness)
}
