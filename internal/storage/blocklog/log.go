// Package blocklog appends blocks to segment files, reads them back, and finds them again after a crash. It knows
// nothing of chains or retention. docs/store.md describes the format.
//
// Invariants:
//   - A segment is appended to in one run only, and never after a failed write or sync, so nothing that counts lies behind torn bytes.
//   - Load finds every block whose Commit succeeded. It finds one whose Commit failed only if the log stayed Tainted.
//   - A Stage has no record until all of its body is written and checked, so Load finds nothing in it.
//   - No file is deleted or rewritten because a read failed.
package blocklog

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// A segment takes no more blocks once it reaches one of these. Space is freed a segment at a time.
const (
	SegmentBytes   = 64 << 20
	segmentRecords = 4096 // bounds the reads with which Load recovers the last segment
	segmentSpan    = 10 * time.Minute
)

// MaxAge keeps a false age from overflowing.
const MaxAge = 365 * 24 * time.Hour

// Log is a store's segments. It has one writer. Others may only read bodies and ask for Bytes.
type Log struct {
	fs     vfs.FS
	suite  suite.Suite
	secret uint64
	bytes  atomic.Int64

	segments    []*Segment
	lastID      uint64
	tail, table vfs.File  // the last segment and its table, while it takes more blocks; table may be nil
	run         []*Record // appended since the last Commit
	tainted     *failedAppend
	stages      []*Stage   // those that have a file, by its ID
	dropped     []*Segment // stages whose files are still there
}

// New returns the log of the segments among some files. They are unread until Load.
func New(disk vfs.FS, files map[string]int64, hasher suite.Suite, secret uint64) *Log {
	l := &Log{fs: disk, suite: hasher, secret: secret, segments: segmentsIn(files)}
	for _, g := range l.segments {
		l.lastID, g.unread = g.ID, &unread{loaded: map[int64]bool{}}
	}
	return l
}

// Among reports whether any of some files belongs to a segment.
func Among(files map[string]int64) bool { return len(segmentsIn(files)) > 0 }

// Bytes returns what the segments take.
func (l *Log) Bytes() int64 { return l.bytes.Load() }

// ReadBody returns nil and no error if it has read other bytes than the body. That of a Passed record is empty.
func (l *Log) ReadBody(r *Record) ([]byte, error) {
	if r.Passed {
		return []byte{}, nil
	}
	body, err := l.fs.Read(r.Segment.file(segmentSuffix), r.bodyOffset(), int(r.Header.Size))
	if err != nil || l.suite.Sum(body) != r.Header.Hash {
		return nil, err
	}
	return body, nil
}

// ReadPart reads part of a body, unchecked.
func (l *Log) ReadPart(r *Record, at int64, p []byte) error {
	return l.fs.ReadInto(r.Segment.file(segmentSuffix), r.bodyOffset()+at, p)
}

func (l *Log) last() *Segment { return l.segments[len(l.segments)-1] }

// end returns where the next record goes in the last segment.
func (l *Log) end() int64 {
	if len(l.run) > 0 {
		return l.run[len(l.run)-1].end()
	}
	return l.last().Size
}

// Takes reports whether the last segment takes another block, if segments are to have at most a size.
// An own block needs the table too, which the segment may have lost in an earlier fault.
func (l *Log) Takes(clock time.Duration, size int64, own bool) bool {
	if l.tail == nil || own && l.table == nil {
		return false
	}
	g := l.last()
	return l.end() < min(size, SegmentBytes) && len(g.entries)+len(l.run) < segmentRecords &&
		clock-g.begun < segmentSpan && !g.Damaged.Load()
}

// Seal ends the appending to the last segment.
func (l *Log) Seal() {
	if l.tail != nil {
		_ = l.tail.Close() // all that counts was synced
		l.tail = nil
		l.sealTable(l.last())
	}
}

// Rotate begins a new segment. Pass its error to Commit.
func (l *Log) Rotate(clock time.Duration) error {
	l.Seal()
	if err := l.Undo(); err != nil {
		return err
	}
	files, err := l.create()
	if err != nil {
		return err
	}
	l.begin(files, clock)
	return l.fs.Sync()
}

// segmentFiles is a segment that is open for writing. table may be nil.
type segmentFiles struct {
	segment     *Segment
	file, table vfs.File
}

// create makes the files of the next segment. Their names are not durable yet.
func (l *Log) create() (files segmentFiles, err error) {
	l.lastID++
	files.segment = &Segment{ID: l.lastID}
	if files.file, err = l.fs.Append(files.segment.file(segmentSuffix)); err != nil {
		return segmentFiles{}, err
	}
	if table, err := l.fs.Append(files.segment.file(tableSuffix)); err == nil {
		files.table = table
	}
	return files, nil
}

// begin makes a segment the last. Segments are filled in the order of their IDs, so earlier stages come too late.
func (l *Log) begin(files segmentFiles, clock time.Duration) {
	files.segment.begun = clock
	l.tail, l.table, l.segments = files.file, files.table, append(l.segments, files.segment)
	for len(l.stages) > 0 && l.stages[0].segment.ID < files.segment.ID {
		l.stages[0].Drop()
	}
}

// Append writes a block to the last segment, and completes its record. Pass its error to Commit.
func (l *Log) Append(r *Record, body []byte) error {
	l.enter(r)
	return r.write(l.tail, body)
}

// enter completes a record, as the next of the run.
func (l *Log) enter(r *Record) {
	r.Segment, r.Offset, r.synced, r.secret = l.last(), l.end(), uint32(l.last().Size), l.secret
	r.Age, r.Downtime = min(max(r.Age, 0), MaxAge), min(max(r.Downtime, 0), maxDowntime).Truncate(time.Millisecond)
	if r.Header.Version == block.V1 {
		r.Downtime = 0
	}
	l.run = append(l.run, r)
}

// write makes the body a write of its own, so that a disk in memory can keep it by reference.
func (r *Record) write(f vfs.File, body []byte) error {
	_, err := f.Write(r.copies())
	if err == nil && !r.Passed {
		_, err = f.Write(body)
	}
	return err
}

// Commit syncs the blocks that were appended with the outcome err, or else takes them back.
// With own it syncs the table too.
func (l *Log) Commit(own bool, err error) error {
	if err == nil {
		err = l.tail.Sync()
	}
	listed, inTable := l.run, err == nil
	if l.run = nil; own {
		listed = slices.Repeat(listed, 2) // the table may be all that is left, and be damaged too
	}
	if inTable {
		err = l.extendTable(listed, own)
	}
	if err != nil {
		l.abandonTail(inTable)
		return err
	}
	g, end := l.last(), endOf(listed)
	g.entries = append(g.entries, listed...)
	l.resize(g, end, end)
	return nil
}

// Close ends all writing.
func (l *Log) Close() error {
	l.DropStages()
	l.Seal()
	err := l.Undo()
	if err != nil {
		l.tainted.close()
	}
	return err
}
