package blocklog

import (
	"errors"
	"slices"

	"github.com/larkcast/larkcast/internal/storage/vfs"
)

const rewriteSuffix = segmentSuffix + vfs.TempSuffix

// Rewrite is a copy of some of a segment's blocks that is to take its place. It takes its name too: a backup lists the
// folder first, so it would miss blocks that moved to a new file.
type Rewrite struct {
	log      *Log
	old, new *Segment
	file     vfs.File
	records  []*Record
}

// Rewrite begins a copy of one of the Sparse segments. The caller must Close it.
func (l *Log) Rewrite(g *Segment) (*Rewrite, error) {
	if g == l.last() {
		l.Seal()
	}
	if err := vfs.RemoveFile(l.fs, g.file(rewriteSuffix)); err != nil {
		return nil, err
	}
	f, err := l.fs.Append(g.file(rewriteSuffix))
	if err != nil {
		return nil, err
	}
	return &Rewrite{log: l, old: g, new: &Segment{ID: g.ID, endsAt: g.endsAt}, file: f}, nil
}

// Append copies a block, and changes its record to the copy's. Blocks must keep their order: see describes.
func (w *Rewrite) Append(r *Record, body []byte) error {
	r.Segment, r.Offset, r.synced, r.secret = w.new, w.new.Size, uint32(w.new.Size), w.log.secret
	w.records, w.new.Size = append(w.records, r), r.end()
	return r.write(w.file, body)
}

// Sync comes after the last Append.
func (w *Rewrite) Sync() error { return w.file.Sync() }

// Place comes after Sync. Once it has succeeded only the new records can be read.
func (w *Rewrite) Place() error {
	l := w.log
	if err := l.fs.Rename(w.old.file(rewriteSuffix), w.old.file(segmentSuffix)); err != nil {
		return err
	}
	l.segments[slices.Index(l.segments, w.old)] = w.new
	l.bytes.Add(w.new.Size - w.old.present())
	w.old = nil
	return nil
}

// Close gives a copy that was placed its table, and deletes any other. Load does without either step.
func (w *Rewrite) Close() error {
	disk := w.log.fs
	_ = w.file.Close() // all that counts was synced
	if w.old != nil {
		return vfs.RemoveFile(disk, w.old.file(rewriteSuffix))
	}
	return errors.Join(disk.Sync(), vfs.Replace(disk, w.new.file(tableSuffix), encodeTable(w.records)))
}

// describes reports whether a table's records may be those of the segment. A crash or a backup can pair one from
// before a Rewrite with the other from after it. Only an intact record that the table contradicts proves that.
func (v recovery) describes(table []*Record) bool {
	if len(table) == 0 {
		return true
	}
	same := func(a, b *Record) bool { return a.Offset == b.Offset && a.Saved == b.Saved && *a.Header == *b.Header }
	// A Rewrite only leaves blocks out. So if one is in its place, all before it are.
	last := table[len(table)-1]
	if last.Offset < v.size {
		if r, ok := parseRecord(v.read(last.Offset, MaxRecord)); ok && same(&r, last) {
			return true
		}
	}
	listed := map[int64]*Record{}
	for _, r := range table {
		listed[r.Offset] = r
	}
	end := endOf(table)
	return !slices.ContainsFunc(v.scan(0), func(r *Record) bool {
		return r.Offset < end && (listed[r.Offset] == nil || !same(r, listed[r.Offset]))
	})
}
