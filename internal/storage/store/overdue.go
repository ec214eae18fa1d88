package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Overdue reports whether peers may have pruned a number: it is fetched only on request, or a held version is past the window by the wall clock.
func (q *Leases) Overdue(producer ident.Key, seq uint64) bool {
	q.mu.RLock()
	defer q.mu.RUnlock()
	x, h := q.index, q.index.of(producer)
	return seq <= h.unasked() || slices.ContainsFunc(h.versions(seq), func(e *entry) bool { return x.ageWithDowntime(e) > x.window })
}
