package votes

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// ownJob tells the outbox what becomes of one handoff of the node's own votes.
type ownJob struct {
	outbox *outbox
	votes  []*wire.Vote
	parcel *parcel // nil if the handoff is to a cell
	// unacked is what the job has added to the outbox's unackedBytes.
	unacked int
	left    env.Time   // when it last left the node
	to      *peer.Peer // whom it last went to
	// overtaken says that it was found lost before its timeout.
	overtaken bool
}

// queued notes that the handoff waits for the uplink. It returns what the uplink is to call in place of left.
func (j *ownJob) queued(to *peer.Peer, left func(sent bool)) func(sent bool) {
	o, bytes := j.outbox, 0
	if j.parcel != nil {
		bytes = wireSize(j.votes)
	}
	o.credit.sent(j.votes, to)
	j.to, j.unacked = to, bytes
	o.unackedBytes += bytes
	o.unsentBytes += bytes
	return func(sent bool) {
		o.unsentBytes -= bytes
		j.left = o.env.Now()
		if j.parcel != nil {
			o.flights.left(j)
		}
		left(sent)
	}
}

// rank returns the handoff's place on the uplink.
func (j *ownJob) rank() int64 {
	if j.parcel != nil && j.parcel.again {
		return rankSecondTry
	}
	return rankHandoff
}

// missed notes that a peer's ack is overdue.
func (j *ownJob) missed(to *peer.Peer, left env.Time) {
	if !j.overtaken {
		j.outbox.goodput.missed(miss{to, left, j})
		j.outbox.paths.missed(to)
	}
}

// acked takes the first ack, even a late one. Votes that were handed to every cell have then got out.
func (j *ownJob) acked(from *peer.Peer) {
	o, p := j.outbox, j.parcel
	j.settle()
	queueing := o.env.Now() - j.left - from.RTT
	o.goodput.acked(j, queueing)
	o.paths.acked(from)
	o.refusals.acked(j.votes)
	for _, vote := range j.votes {
		o.credit.acked(vote)
		switch c := o.votes[vote]; {
		case c != nil && p != nil && p.lastHop:
			o.reachedMember(vote, from)
		case c == nil || c.parcel != p && p != nil: // it has got out, or has gone to another carrier
		case p == nil || p.spread:
			o.release(vote)
		case !p.swallowed:
			c.where = withCarrier
			o.carriers.await(p)
		}
	}
	if p != nil && p.swallowed {
		j.abandoned()
	}
	for _, lost := range o.flights.overtaken(j, queueing) {
		lost.lost()
	}
}

// lost gives the handoff up before its timeout.
func (j *ownJob) lost() {
	j.missed(j.to, j.left)
	j.overtaken = true
	j.abandoned()
}

// abandoned has the votes sent again, unless another handoff of them has been acked.
func (j *ownJob) abandoned() {
	j.settle()
	p, votes := j.parcel, j.votes
	if p != nil && p.lastHop { // such votes are in several parcels at once
		p, votes = nil, j.outbox.missedMember(p, votes)
	}
	votes = j.outbox.left(votes, handedOff, p)
	for _, vote := range votes {
		j.outbox.votes[vote].left = j.left
	}
	j.outbox.retry(votes)
}

func (j *ownJob) settle() {
	j.outbox.unackedBytes -= j.unacked
	j.unacked = 0
}
