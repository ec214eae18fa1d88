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
	return h.entries[h.search(floor)].Header
}

// LastBelow returns the last version of the highest held number below seq, or nil.
func (s *Store) LastBelow(producer ident.Key, seq uint64) *block.Header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	if below := h.search(seq); below > 0 {
		return h.entries[below-1].Header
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
