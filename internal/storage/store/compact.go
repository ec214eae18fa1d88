package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

const (
	// compactBytes bounds what one Prune copies, for which saves wait.
	compactBytes = blocklog.SegmentBytes
	// A segment is worth copying once 1/sparseShare of it has been dropped. If the store would
	// otherwise fill up, 1/thinShare is enough: that copies far more for each byte that it frees.
	sparseShare, thinShare = 4, 32
)

// compact saves again the blocks of the emptiest segments, which leaves those with none, while dropped
// blocks take much of the room. The copies may pass the limit until their segment is deleted.
func (s *Store) compact() error {
	s.mu.RLock()
	sparse := s.space.sparseSegments(s.log)
	s.mu.RUnlock()
	if len(sparse) == 0 {
		return nil
	}
	s.log.Seal()
	kept := map[*blocklog.Segment][]*entry{}
	for _, e := range s.entriesWhere(func(e *entry) bool { return slices.Contains(sparse, e.Segment) }) {
		kept[e.Segment] = append(kept[e.Segment], e)
	}
	for _, g := range sparse {
		if !diskTakes(s.fs, kept[g]) {
			continue // a copy of some would free nothing, and take the room that other segments need
		}
		var items []Item
		for _, e := range kept[g] {
			body, err := s.log.ReadBody(&e.Record)
			if err != nil && !vfs.Unreadable(err) {
				return err
			} else if body == nil {
				s.setAside(e, unread)
				continue
			}
			items = append(items, Item{Header: e.Header, Body: body, moved: e})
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
func diskTakes(disk FS, entries []*entry) bool {
	free, err := disk.Free()
	for _, e := range entries {
		free -= blocklog.Footprint(e.Header) + int64(e.Size())
	}
	return err != nil || free >= 0
}

// sparseSegments returns the segments to copy next, the emptiest first.
func (p *space) sparseSegments(log *blocklog.Log) []*blocklog.Segment {
	sparse, dropped := log.Sparse(sparseShare)
	if dropped <= p.free()/4 {
		sparse, dropped = log.Sparse(thinShare)
		if !p.short() || dropped <= p.free() {
			return nil
		}
	}
	var copied int64
	slices.SortStableFunc(sparse, func(a, b *blocklog.Segment) int { return cmp.Compare(a.Live, b.Live) })
	for i, g := range sparse {
		if copied += g.Live; copied >= compactBytes {
			return sparse[:i+1]
		}
	}
	return sparse
}
