package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
)

// This file says which of the blocks that the node lacks are claimed by the peers that it chose.

// firstClaimed returns the lowest number that the node lacks and a chosen peer may hold, or zero. A claim
// stands while its peer answers, however its requests fare.
func (ws *Wants) firstClaimed(l *log.Log, cl *peers.Claim) uint64 {
	r, next := cl.Row, max(l.Through+1, ws.heads.First(cl))
	for ; ; next++ {
		if held, found := ws.node.Store.RangeFrom(l.Key, next); found && held.First <= next {
			next = held.Last + 1
		}
		if !cl.Passes || !ws.SoughtInVain(l, next, log.GoneAfter) { // the peer has only the header of such a one
			break
		}
	}
	switch {
	case !r.HasSay() && (!r.Chosen || ws.node.Now()-r.Peer.Heard > log.FreshFor):
		return 0
	case next <= cl.Through:
		return next
	case cl.Gapped && !cl.Exhausted():
		return max(next, cl.Through+2)
	}
	return 0
}

// HolderOfHole returns a chosen peer that may hold the next block of a history, or nil.
func (ws *Wants) HolderOfHole(l *log.Log) *peer.Peer {
	for _, cl := range ws.heads.Claims(l) {
		if next := l.Through + 1; ws.firstClaimed(l, cl) == next && next <= cl.Top {
			return cl.Row.Peer
		}
	}
	return nil
}

// UnclaimedThrough returns the number up to which no chosen peer claims a block that the node lacks.
func (ws *Wants) UnclaimedThrough(l *log.Log) uint64 {
	last := l.Top
	for _, cl := range ws.heads.Claims(l) {
		if first := ws.firstClaimed(l, cl); first != 0 {
			last = min(last, first-1)
		}
	}
	return last
}
