package serve

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
)

// A recent block that other nodes hold too is rationed, so that requests cannot push the relays' mean
// upload over its bound. Amounts are in copies of the block, of at least block.LeastCounted bytes each.
const (
	// freeCopies go to whoever asks first.
	freeCopies = 1.5
	// The reserve is for peers that seldom ask once those are gone. One that asks beyond its credit or
	// the reserve is barred from it for a while, so a flood soon leaves the reserve to others.
	reserveCopies, reserveRate = 1.25, 1.0 / 10
	creditCopies, creditRate   = 2.0, 1.0 / 60
	barFor                     = time.Minute

	// commonHolders is how many other nodes that anyone can reach must hold a block before it is
	// rationed. With fewer, getting it to everyone comes first.
	commonHolders = 4
	maxHolders    = 16
	rationFor     = 2 * time.Minute
	maxRations    = 256
)

// ration is what has been served of one recent block.
type ration struct {
	ref     block.Ref
	since   env.Time
	holders []*peer.Peer
	free    float64 // copies served
	reserve env.Bucket
}

func (s *Server) ration(ref block.Ref) *ration {
	for i := range slices.Backward(s.rations) {
		if s.rations[i].ref == ref {
			return &s.rations[i]
		}
	}
	return nil
}

// Announced notes that a peer says it has saved a block, so that others can be sent its way.
func (s *Server) Announced(by *peer.Peer, ref block.Ref) {
	if r := s.ration(ref); r != nil && by.Reachable && len(r.holders) < maxHolders && !slices.Contains(r.holders, by) {
		r.holders = append(r.holders, by)
	}
}

// common reports whether enough other nodes have announced a recent block.
func (s *Server) common(ref block.Ref) bool {
	r := s.ration(ref)
	return r != nil && len(r.holders) >= commonHolders
}

// withinRation reports whether p may have bytes more of a block of the given size, and counts them.
func (s *Server) withinRation(p *peer.Peer, c *client, ref block.Ref, bytes, size int) bool {
	r, now := s.ration(ref), s.Env.Now()
	if r == nil {
		return true
	}
	// A holder that asks for the block has lost it, as a whole network may after a mishap.
	r.holders = slices.DeleteFunc(r.holders, func(h *peer.Peer) bool { return h == p || !h.Usable(now) })
	copies := float64(bytes) / float64(max(size, block.LeastCounted))
	if r.free+copies <= freeCopies || !s.common(ref) {
		r.free += copies
		return true
	}
	if now < c.barredUntil {
		return false
	}
	if c.credit.Take(now, copies, creditRate, creditCopies) && r.reserve.Take(now, copies, reserveRate, reserveCopies) {
		return true
	}
	c.barredUntil = now + barFor
	return false
}
