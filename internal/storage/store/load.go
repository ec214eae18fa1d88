package store

import (
	"errors"
	"fmt"
	"slices"
)

// errUnread says nothing about a file's content, unlike ErrDamaged.
var errUnread = errors.New("cannot read the file")

// unread is what is known of a segment that could not be read to its end. Such a segment is neither
// written nor deleted, and each Prune reads it again.
type unread struct {
	loaded map[int64]bool // the offsets of the records that have been found
	// blind says that its table was no help either, so it may hold blocks that this node has signed.
	blind bool
}

// readFile returns the whole of a file that List has named.
func (s *Store) readFile(files map[string]int64, name string) ([]byte, error) {
	size, exists := files[name]
	if !exists {
		return nil, nil
	}
	if size == UnknownSize {
		return nil, fmt.Errorf("%w %q: its size cannot be told", errUnread, name)
	}
	data, err := s.fs.Read(name, 0, int(size))
	if err != nil {
		return nil, fmt.Errorf("%w %q: %w", errUnread, name, err)
	}
	return data, nil
}

// loadSegment lists a segment's blocks, and returns those of them that turned out to be damaged. It leaves
// out the records that an earlier call has found. The caller holds writing.
func (s *Store) loadSegment(g *segment, files map[string]int64) (damaged []*entry, err error) {
	size, exists := files[g.file(segmentSuffix)]
	table, tableErr := s.readFile(files, g.file(tableSuffix))
	records, sealed := parseTable(table)
	_, hasTable := files[g.file(tableSuffix)]
	trusted := hasTable && tableErr == nil && (sealed || len(table) == tableBytes(records))

	r := recovery{store: s, segment: g, size: max(0, size), failed: size == UnknownSize}
	refused := func(rec record) bool { return g.refused(rec.offset) }
	records = slices.DeleteFunc(records, refused)
	if g.refused(r.size) {
		r.size = *g.endsAt
	}
	switch {
	case !exists:
		// Pruning was interrupted, or somebody removed the file. Its numbers have been used either way.
		records = slices.DeleteFunc(s.salvageTable(table), refused)
	case !sealed:
		if records, err = r.recover(records, len(table)); err != nil {
			return nil, err
		}
	}
	// Without the table, only a segment that is whole shows that nothing is missing.
	incomplete := r.failed || tableErr != nil && (!exists || r.dropped > 0)

	var all []*entry
	s.update(func() {
		known := g.unread
		if known == nil {
			known = &unread{loaded: map[int64]bool{}}
		}
		for _, rec := range records {
			e := &entry{record: rec, segment: g}
			all = append(all, e)
			if s.loadEntry(e, known, size) && slices.Contains(r.damaged, rec) {
				damaged = append(damaged, e)
			}
		}
		s.resize(g, max(g.size, size, endOf(records)), size)
		known.blind = !trusted
		g.unread = nil
		if incomplete {
			g.unread = known
			return
		}
		s.torn = append(s.torn, r.torn...)
		s.stats.DroppedBytes += r.dropped
	})
	if exists && !sealed && !incomplete && tableErr == nil {
		s.mendTable(g, all, table)
	}
	return damaged, nil
}

// loadEntry lists a block of a segment whose file has a size, and reports whether it did. The caller holds mu.
func (s *Store) loadEntry(e *entry, known *unread, size int64) bool {
	if known.loaded[e.offset] {
		return false
	}
	known.loaded[e.offset] = true
	s.clock = max(s.clock, e.saved)
	h := s.edit(e.header.Producer)
	absent := e.end() > size
	held := h.find(e.header)
	if held != nil && (absent || held.segment.id > e.segment.id) {
		s.noteLatest(h, e.header, e.segment)
		return false
	}
	// A block below the base has probably been pruned, but a consumer may still need it. Prune decides.
	if absent && e.header.Seq <= h.beginsAfter().Seq {
		s.noteLatest(h, e.header, e.segment)
		h.keepAside(e, true)
		return false
	}
	if size == 0 {
		// An interrupted pruning looks the same, so this is not counted as damage.
		s.noteLatest(h, e.header, e.segment)
		s.reportAside(h, e, true)
		return false
	}
	s.add(e)
	return true
}

// retryUnread reads again the segments that could not be read. The caller holds writing.
func (s *Store) retryUnread(files map[string]int64) (err error) {
	for _, g := range s.segments {
		if g.unread == nil {
			continue
		}
		damaged, failed := s.loadSegment(g, files)
		err = errors.Join(err, failed)
		for _, e := range damaged {
			s.setAside(e, false)
		}
	}
	s.noteUnread()
	return err
}

// noteUnread brings the figures on unread segments up to date. The caller holds writing.
func (s *Store) noteUnread() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Unread, s.stats.Blind = nil, false
	for _, g := range s.segments {
		if g.unread != nil {
			s.stats.Unread = append(s.stats.Unread, g.file(segmentSuffix))
			s.stats.Blind = s.stats.Blind || g.unread.blind
		}
	}
}

// tableBytes returns how much of a table some records take.
func tableBytes(records []record) (bytes int) {
	for _, r := range records {
		bytes += r.size()
	}
	return bytes
}

// endOf returns where the last of a segment's records ends.
func endOf(records []record) (end int64) {
	for _, r := range records {
		end = max(end, r.end())
	}
	return end
}
