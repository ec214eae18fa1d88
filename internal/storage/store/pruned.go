package store

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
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
		h.prunedAt[e.ref] = now
	}
}

func (h *history) forgetPruned(before time.Duration) {
	maps.DeleteFunc(h.prunedAt, func(_ block.Ref, at time.Duration) bool { return at < before })
}

// maxClearings bounds those of a producer. To forget one can only bring blocks back until the next pruning.
const maxClearings = 4

// clearing says that a pruning below the base has left no block up to a number that had expired by then. A base that does
// not move cannot tell that, and the blocks stay in their segments until all others there have gone.
type clearing struct {
	Through uint64        `json:"through"`
	At      time.Duration `json:"at_ns"` // on the store's clock
}

func (x *index) noteCleared(h *history, through uint64) {
	higher := slices.DeleteFunc(slices.Clone(h.cleared), func(c clearing) bool { return c.Through <= through })
	h.cleared = env.AppendLatest(higher, maxClearings, clearing{through, x.clock})
	x.markUnwritten(h)
}

// wasPruned reports whether a block that is found on disk had been dropped, as far as the journal tells.
func (x *index) wasPruned(h *history, e *entry) bool {
	covers := func(c clearing) bool {
		return e.Header.Seq <= c.Through && e.Saved < c.At && e.AgeAt(c.At) >= x.retention
	}
	return covers(clearing{h.archivedThrough(), h.prunedBefore}) || slices.ContainsFunc(h.cleared, covers)
}
