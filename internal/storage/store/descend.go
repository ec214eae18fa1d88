package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Descend skips the ancestors of a header that need no look: each is the only version of its number, replaces none,
// and is named with its history. It returns the lowest of those from the number floor on, or else the header.
// Its cost does not grow with their count.
func (s *Store) Descend(header *block.Header, floor uint64) *block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(header.Producer)
	if header.Seq <= floor || h.find(header) == nil {
		return header
	}
	floor = max(floor, h.ranges[h.rangeFrom(header.Seq)].First)
	if below, _ := slices.BinarySearch(h.knots, header.Seq); below > 0 {
		floor = max(floor, h.knots[below-1]+1)
	}
	if floor == header.Seq {
		return header
	}
	return h.entries.firstFrom(floor).Header
}

// DescendsFrom reports whether held headers lead down from one held header to the history of another, which may be the same.
// A lineage bridges one missing header. The cost grows only with the numbers at which Descend stops.
func (s *Store) DescendsFrom(top, ancestor *block.Header) bool {
	for top = s.Descend(top, ancestor.Seq); top.Seq > ancestor.Seq; top = s.Descend(top, ancestor.Seq) {
		below := s.Between(top.Producer, max(top.Seq, 2)-2, top.Seq-1)
		i := slices.IndexFunc(below, func(h *block.Header) bool {
			return h.Seq == top.Seq-1 && top.Follows(h) || h.Seq == top.Seq-2 && h.Seq >= ancestor.Seq && h.IsParentOf(top.Prev, top.ParentLineage())
		})
		if i < 0 {
			return false
		}
		top = below[i]
	}
	return top.Seq == ancestor.Seq && top.LongLineage() == ancestor.LongLineage()
}

// LastBelow returns the last version of the highest held number below seq, or nil.
func (s *Store) LastBelow(producer ident.Key, seq uint64) *block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if e := s.index.of(producer).entries.lastBelow(seq); e != nil {
		return e.Header
	}
	return nil
}

// knotted reports whether a number that is not unlinked still stops Descend.
func (h *history) knotted(seq uint64) bool {
	versions := h.versions(seq)
	unlike := func(next *entry) bool {
		return next.Header.Parent == 0 || next.old != versions[0].old || next.unasked != versions[0].unasked || next.expired != versions[0].expired
	}
	return len(versions) > 1 || len(versions) == 1 && (versions[0].Header.Replaces || slices.ContainsFunc(h.versions(seq+1), unlike))
}
