package store

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// ExpiredEnd is the last block of a branch of a fork, once it is pruned. No later header names it, so only this record
// can tell a reader that was away of it.
type ExpiredEnd struct {
	Position
	Lineage block.Ref `json:"lineage"`
	// Top is the highest number that was saved before it. A stream hands a sibling over before any later number.
	Top uint64 `json:"top"`
}

// ExpiredEnds returns a producer's latest, as many as a position can name.
func (s *Store) ExpiredEnds(producer ident.Key) []ExpiredEnd {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.index.of(producer).expiredEnds)
}

func (h *history) addExpiredEnd(end ExpiredEnd) {
	if !slices.ContainsFunc(h.expiredEnds, func(known ExpiredEnd) bool { return known.Position == end.Position }) {
		h.expiredEnds = env.AppendLatest(h.expiredEnds, position.MaxEnds, end)
	}
}

// recordEnds notes the ends among blocks that are about to be dropped. One that came old is left out: it was
// fetched for a stream, and its successors may not have been.
func (r *retention) recordEnds(h *history, dropped []*entry) {
	ends := slices.DeleteFunc(slices.Clone(dropped), func(e *entry) bool {
		seq := e.Header.Seq
		names := func(next *entry) bool { return next.Header.Prev == e.Header.Hash }
		return e.Age > r.window || !h.contested(seq) || slices.ContainsFunc(h.versions(seq+1), names)
	})
	slices.SortStableFunc(ends, func(a, b *entry) int { return cmp.Compare(a.Saved, b.Saved) })
	for _, e := range ends[max(0, len(ends)-position.MaxEnds):] {
		top := h.beforeBase.Seq
		for _, earlier := range h.entries {
			if earlier.Saved <= e.Saved {
				top = max(top, earlier.Header.Seq)
			}
		}
		h.addExpiredEnd(ExpiredEnd{Position{Producer: e.Header.Producer, Seq: e.Header.Seq, Hash: e.Header.Hash}, e.lineage, top})
		r.index.markUnwritten(h)
	}
}
