package store

import (
	"cmp"
	"errors"
	"slices"
)

const (
	// compactBytes bounds what one Prune copies, for which saves wait.
	compactBytes = segmentBytes
	// A segment is worth copying once 1/sparseShare of it has been dropped. If the store would
	// otherwise fill up, 1/thinShare is enough: that copies far more for each byte that it frees.
	sparseShare, thinShare = 4, 32
)

// compact saves again the blocks of the emptiest segments, which leaves those with none, while dropped
// blocks take much of the room. The copies may pass the limit until their segment is deleted.
func (s *Store) compact() error {
	sparse := s.sparseSegments()
	if len(sparse) == 0 {
		return nil
	}
	s.seal()
	kept := map[*segment][]*entry{}
	for _, h := range s.all() {
		s.mu.RLock()
		for _, e := range h.entries {
			if slices.Contains(sparse, e.segment) {
				kept[e.segment] = append(kept[e.segment], e)
			}
		}
		s.mu.RUnlock()
	}
	for _, g := range sparse {
		if !s.diskTakes(kept[g]) {
			continue // a copy of some would free nothing, and take the room that other segments need
		}
		var items []Item
		for _, e := range kept[g] {
			body, err := s.readBody(e)
			if err != nil && !unreadable(err) {
				return err
			} else if body == nil {
				s.setAside(e, false)
				continue
			}
			items = append(items, Item{Header: e.header, Body: body, moved: e})
		}
		if err := errors.Join(s.saveAll(items)...); err != nil {
			return err
		}
		if err := s.removeEmpty(); err != nil {
			return err
		}
	}
	return nil
}

// diskTakes reports whether the disk has room for copies of some blocks, with their records in a table.
// If the disk does not say, writes will.
func (s *Store) diskTakes(entries []*entry) bool {
	free, err := s.fs.Free()
	for _, e := range entries {
		free -= footprint(e.header) + int64(e.size())
	}
	return err != nil || free >= 0
}

// droppedFrom returns the segments that can be copied and of which 1/share or more has been dropped, and how
// many bytes that is. The caller holds mu.
func (s *Store) droppedFrom(share int64) (sparse []*segment, dropped int64) {
	for _, g := range s.segments {
		if g.live > 0 && g.live <= g.size*(share-1)/share && g.aside == 0 && g.unread == nil {
			sparse = append(sparse, g)
			dropped += g.size - g.live
		}
	}
	return sparse, dropped
}

// sparseSegments returns the segments to copy next, the emptiest first.
func (s *Store) sparseSegments() []*segment {
	s.mu.RLock()
	defer s.mu.RUnlock()
	sparse, dropped := s.droppedFrom(sparseShare)
	if dropped <= s.free()/4 {
		sparse, dropped = s.droppedFrom(thinShare)
		if !s.short() || dropped <= s.free() {
			return nil
		}
	}
	var copied int64
	slices.SortStableFunc(sparse, func(a, b *segment) int { return cmp.Compare(a.live, b.live) })
	for i, g := range sparse {
		if copied += g.live; copied >= compactBytes {
			return sparse[:i+1]
		}
	}
	return sparse
}
