package store

import (
	"cmp"
	"errors"
	"slices"
)

// compactBytes bounds what one Prune copies, for which saves wait.
const compactBytes = segmentBytes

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

func (s *Store) sparseSegments() (sparse []*segment) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var dropped, copied int64
	for _, g := range s.segments {
		if g.live > 0 && g.live <= g.size*3/4 && g.aside == 0 && g.unread == nil {
			sparse, dropped = append(sparse, g), dropped+g.size-g.live
		}
	}
	if dropped <= s.free()/4 {
		return nil
	}
	slices.SortStableFunc(sparse, func(a, b *segment) int { return cmp.Compare(a.live, b.live) })
	for i, g := range sparse {
		if copied += g.live; copied >= compactBytes {
			return sparse[:i+1]
		}
	}
	return sparse
}
