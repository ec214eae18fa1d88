package store

import (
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
	return s.index.of(header.Producer).prunings.has(header)
}

// prunings has when this run pruned each of a producer's blocks, until a window later.
type prunings struct {
	batches []prunedBatch // oldest first
	highest uint64        // of their numbers
	since   time.Duration // earlier ones are forgotten
}

// prunedBatch is the blocks that were pruned within batchSpan. They are forgotten together, so that takes no walk.
type prunedBatch struct {
	began time.Duration
	at    map[block.Ref]time.Duration
}

const batchSpan = 10 * time.Minute

func (p *prunings) has(header *block.Header) bool {
	if header.Seq > p.highest {
		return false
	}
	ref := header.Ref()
	return slices.ContainsFunc(p.batches, func(b prunedBatch) bool {
		at, found := b.at[ref]
		return found && at >= p.since
	})
}

func (p *prunings) note(dropped []*entry, now time.Duration) {
	if n := len(p.batches); n == 0 || now-p.batches[n-1].began >= batchSpan {
		p.batches = append(p.batches, prunedBatch{now, map[block.Ref]time.Duration{}})
	}
	for _, e := range dropped {
		p.batches[len(p.batches)-1].at[e.ref], p.highest = now, max(p.highest, e.Header.Seq)
	}
}

func (p *prunings) forget(before time.Duration) {
	p.since, p.batches = before, slices.DeleteFunc(p.batches, func(b prunedBatch) bool { return b.began+batchSpan <= before })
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
