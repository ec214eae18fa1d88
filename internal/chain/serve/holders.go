package serve

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
)

const (
	// commonHolders is how many other nodes that anyone can reach must hold a block for it to be common.
	commonHolders = 4
	maxHolders    = 16
	watchFor      = 2 * time.Minute
	maxWatched    = 256
)

// watch is who has announced a block that was lately saved live.
type watch struct {
	ref     block.Ref
	since   env.Time
	holders []*peer.Peer
}

func (s *Server) watch(ref block.Ref) *watch {
	for i := range slices.Backward(s.watched) {
		if s.watched[i].ref == ref {
			return &s.watched[i]
		}
	}
	return nil
}

// Announced notes that a peer says it has saved a block, so that others can be sent its way.
func (s *Server) Announced(by *peer.Peer, ref block.Ref) {
	if w := s.watch(ref); w != nil && by.Reachable && len(w.holders) < maxHolders && !slices.Contains(w.holders, by) {
		w.holders = append(w.holders, by)
	}
}

// rare reports whether a block of the given age is known to have few holders, or is so young that
// it may have. An asker is no holder: it has lost the block, as a whole network may after a mishap.
func (s *Server) rare(ref block.Ref, age time.Duration, asker *peer.Peer) bool {
	w := s.watch(ref)
	if w == nil {
		return age < keepRecent
	}
	w.holders = slices.DeleteFunc(w.holders, func(h *peer.Peer) bool { return h == asker || !h.Usable(s.Env.Now()) })
	return len(w.holders) < commonHolders
}
