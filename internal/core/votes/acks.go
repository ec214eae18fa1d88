package votes

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxAcks is how many handoffs one VoteAck names.
const maxAcks = 256

// acks answers handoffs. One VoteAck names all that came from a peer while the most urgent of them could wait.
type acks struct {
	out   *sender
	relay *relay
	owed  map[*peer.Peer]*wire.VoteAck
	// urgent are the peers that are answered at the end of the turn.
	urgent []*peer.Peer
}

func newAcks(out *sender, r *relay) *acks {
	return &acks{out: out, relay: r, owed: map[*peer.Peer]*wire.VoteAck{}}
}

// answer queues the ack or the decline of a handoff. A pass needs no ack.
func (a *acks) answer(to *peer.Peer, m *wire.VoteHandoff, taken bool) {
	if taken && m.Passes > 0 {
		return
	}
	ack, begun := a.owed[to]
	if !begun {
		ack = new(wire.VoteAck)
		if !a.relay.interest.holds(to) {
			ack.Rate = a.relay.load.tell().Votes
		}
		a.owed[to] = ack
	}
	if taken {
		ack.Seqs = append(ack.Seqs, m.Seq)
	} else {
		ack.Declined = append(ack.Declined, m.Seq)
	}
	switch {
	case len(ack.Seqs)+len(ack.Declined) == maxAcks:
		a.send(to)
	case !taken || !m.Patient:
		a.hurry(to)
	case !begun:
		a.out.uplink.Piggyback(to, ackHold, func() wire.Message { return a.take(to) })
	}
}

func (a *acks) hurry(to *peer.Peer) {
	if len(a.urgent) == 0 {
		a.out.env.After(0, a.sendUrgent)
	}
	if !slices.Contains(a.urgent, to) {
		a.urgent = append(a.urgent, to)
	}
}

func (a *acks) sendUrgent() {
	for _, to := range a.urgent {
		a.send(to)
	}
	a.urgent = nil
}

func (a *acks) send(to *peer.Peer) {
	ack := a.take(to)
	if ack != nil {
		a.out.send(to, rankControl, ack)
	}
}

// take returns the answer that a peer is owed, or nil. It is then owed no more.
func (a *acks) take(to *peer.Peer) wire.Message {
	ack, owed := a.owed[to]
	if !owed {
		return nil
	}
	delete(a.owed, to)
	return ack
}
