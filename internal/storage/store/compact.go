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

// compact writes the emptiest segments again without their dropped blocks, while those take much of the room.
func (s *Store) compact() error {
	s.mu.RLock()
	sparse := s.space.sparseSegments(s.log)
	s.mu.RUnlock()
	if len(sparse) == 0 {
		return nil
	}
	err := s.writeHeads(s.heads())
	kept := map[*blocklog.Segment][]*entry{}
	for _, e := range s.entriesWhere(func(e *entry) bool { return slices.Contains(sparse, e.Segment) }) {
		kept[e.Segment] = append(kept[e.Segment], e)
	}
	for _, g := range sparse {
		if diskTakes(s.fs, kept[g]) && !s.index.hasOnlyLatest(g) {
			if err := s.rewrite(g, kept[g]); err != nil {
				return vfs.WriteError(err)
			}
		}
	}
	return err
}

// rewrite leaves only some entries in a segment, unless one of its blocks does not read back.
func (s *Store) rewrite(g *blocklog.Segment, kept []*entry) (err error) {
	w, err := s.log.Rewrite(g)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	slices.SortFunc(kept, func(a, b *entry) int { return cmp.Compare(a.Offset, b.Offset) })
	copies := make([]*entry, len(kept))
	for i, e := range kept {
		body, err := s.log.ReadBody(&e.Record)
		if err != nil && !vfs.Unreadable(err) {
			return err
		} else if body == nil {
			s.setAside(e, unread)
			return nil
		}
		copies[i] = &entry{Record: e.Record, checksum: e.checksum, old: e.old, unasked: e.unasked}
		if err := w.Append(&copies[i].Record, body); err != nil {
			return err
		}
	}
	if err := w.Sync(); err != nil {
		return err
	}
	s.moving.Lock()
	defer s.moving.Unlock()
	if g.Aside > 0 { // by a read meanwhile
		return nil
	}
	if err := w.Place(); err != nil {
		return err
	}
	s.update(func() {
		for _, e := range copies {
			s.index.add(e)
		}
	})
	return nil
}

// inPlace reports whether what has been read by an entry came from its block, which a rewrite may have moved meanwhile.
func (s *Store) inPlace(e *entry) bool {
	s.moving.RLock()
	defer s.moving.RUnlock()
	return e.sameRecord(s.lookup(e.Header))
}

// diskTakes reports whether the disk has room for copies of some blocks, with their records in a table.
// If the disk does not say, writes will.
func diskTakes(disk FS, entries []*entry) bool {
	free, err := disk.Free()
	for _, e := range entries {
		free -= e.Footprint() + int64(e.Size())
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
