package store

import (
	"maps"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// LatelyPruned reports whether this run has pruned a block within the last window. A store's clock stands while it is
// down, so a peer may still list the block as fresh.
func (s *Store) LatelyPruned(header *block.Header) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, pruned := s.index.of(header.Producer).prunedAt[header.Ref()]
	return pruned
}

func (h *history) notePruned(dropped []*entry, now time.Duration) {
	if h.prunedAt == nil {
		h.prunedAt = map[block.Ref]time.Duration{}
	}
	for _, e := range dropped {
		h.prunedAt[e.Header.Ref()] = now
	}
}

func (h *history) forgetPruned(before time.Duration) {
	maps.DeleteFunc(h.prunedAt, func(_ block.Ref, at time.Duration) bool { return at < before })
}
