package votes

import (
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// offerAfter is how long after it is ripe a slot is left to the peers' own wants.
	offerAfter = calmPoll
	// maxOffers is to how many peers the node offers its votes of one slot.
	maxOffers = 6
)

// offer sends the node's own votes to a peer whose tally shows fewer than the node has, in the slots from
// first up to end. Wants find only votes that the peers in favour hold. One that the push lost at its first
// step is held by its voter alone, which on a slow or distant link may not be polled before the vote expires.
func (r *recovery) offer(to *peer.Peer, tally *wire.VoteTally, first, end uint64) (offered bool) {
	if r.relay.strained() || r.relay.congested() || !r.inStep(tally) {
		return false
	}
	var votes []*wire.Vote
	for index := first; index+micros(offerAfter)>>slotBits < end; index++ {
		s := r.window.slot(index)
		if s == nil || len(s.own) == 0 || s.offers == maxOffers {
			continue
		}
		if i := index - tally.First; i >= uint64(len(tally.Slots)) || tally.Slots[i].Count < s.sum.Count {
			s.offers++
			votes = append(votes, s.own...)
		}
	}
	r.serve(to, votes, "votes_offered")
	return len(votes) > 0
}
