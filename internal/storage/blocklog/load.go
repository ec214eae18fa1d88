package blocklog

import (
	"errors"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// unread is what is known of a segment that could not be read to its end. Such a segment is neither
// written nor deleted, and each Prune reads it again.
type unread struct {
	loaded map[int64]bool // the offsets of the records that have been found
	// blind says that its table was no help either, so it may hold blocks that this node has signed.
	blind bool
}

// Found is what a Load has found, and no earlier one had, apart from the records.
type Found struct {
	// Torn are the headers at the ends of segments whose bodies are not whole, and whose saves may never have ended.
	Torn    []*block.Header
	Dropped int64 // bytes that belong to no record that counts
	// Unread names the segments that are still unread. Blind says that one's table was no help either.
	Unread []string
	Blind  bool
	// Absent says that some segment's file is shorter than it was.
	Absent bool
}

// loaded is the records of one segment that no earlier Load had found.
type loaded struct {
	records []*Record
	damaged []*Record // those of them whose bodies do not read back
}

// Load reads the segments that are unread, and notes the sizes that their files have now. It gives take the new records of
// one segment at a time, so that they are never all in memory.
func (l *Log) Load(files map[string]int64, take func(records, damaged []*Record)) (found Found, err error) {
	for _, g := range l.segments {
		var got loaded
		if g.unread != nil && files != nil {
			err = errors.Join(err, l.loadSegment(g, files, &found, &got))
		}
		if g.unread != nil {
			found.Unread, found.Blind = append(found.Unread, g.file(segmentSuffix)), found.Blind || g.unread.blind
		}
		l.resize(g, g.Size, files[g.file(segmentSuffix)])
		found.Absent = found.Absent || g.absent > 0
		if len(got.records) > 0 {
			take(got.records, got.damaged)
		}
	}
	return found, err
}

func (l *Log) loadSegment(g *Segment, files map[string]int64, found *Found, got *loaded) (err error) {
	size, exists := files[g.file(segmentSuffix)]
	table, tableErr := vfs.ReadFile(l.fs, files, g.file(tableSuffix))
	records, sealed := parseTable(table)
	_, hasTable := files[g.file(tableSuffix)]
	tableSize := len(table)
	trusted := hasTable && tableErr == nil && (sealed || len(table) == tableBytes(records))

	r := recovery{log: l, segment: g, size: max(0, size), failed: size == vfs.UnknownSize}
	if !r.describes(records) {
		records, sealed, trusted, tableSize = nil, false, false, 0
	}
	if _, left := files[g.file(rewriteSuffix)]; left {
		_ = l.fs.Remove(g.file(rewriteSuffix)) // it only takes room
	}
	refused := func(rec *Record) bool { return g.refused(rec.Offset) }
	records = slices.DeleteFunc(records, refused)
	if g.refused(r.size) {
		r.size = *g.endsAt
	}
	if len(records) > 0 {
		r.checkStaged(records[0])
	}
	switch {
	case !exists:
		// Pruning was interrupted, or somebody removed the file. Its numbers have been used either way.
		records = slices.DeleteFunc(l.salvageTable(table), refused)
	case !sealed:
		if records, err = r.recover(records, tableSize); err != nil {
			return err
		}
	}
	// Without the table, only a segment that is whole shows that nothing is missing.
	incomplete := r.failed || tableErr != nil && (!exists || r.dropped > 0)

	for _, rec := range records {
		if rec.Segment = g; !g.unread.loaded[rec.Offset] {
			g.unread.loaded[rec.Offset] = true
			got.records = append(got.records, rec)
		}
	}
	got.damaged = r.damaged
	l.resize(g, max(g.Size, size, endOf(records)), size)
	g.unread.blind, g.Vanished = !trusted, size == 0
	if incomplete {
		return nil
	}
	g.unread, found.Torn, found.Dropped = nil, append(found.Torn, r.torn...), found.Dropped+r.dropped
	if exists && !sealed && tableErr == nil {
		l.mendTable(g, records, table)
	}
	return nil
}

// tableBytes returns how much of a table some records take.
func tableBytes(records []*Record) (bytes int) {
	for _, r := range records {
		bytes += r.Size()
	}
	return bytes
}

// endOf returns where the last of a segment's records ends.
func endOf(records []*Record) (end int64) {
	for _, r := range records {
		end = max(end, r.end())
	}
	return end
}
