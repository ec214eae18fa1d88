package blocklog

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// pieceBytes is the unit in which a Stage is written: whole pages, so that none goes to the disk twice. Smaller pieces
// are whole more often while shreds are missing, and make more requests of the disk.
const pieceBytes = 32 << 10

// Pieces is a run of the pieces of a staged body.
type Pieces struct{ First, End int }

// Cut says how a staged body is cut into pieces.
type Cut struct{ bodyAt, size int }

// CutOf returns the Cut for a header, of which only the version, the label and the size matter.
func CutOf(like *block.Header) Cut { return Cut{copiesOf(like) * sizeOfRecord(like), int(like.Size)} }

// Count returns the number of pieces.
func (c Cut) Count() int { return (c.bodyAt + c.size + pieceBytes - 1) / pieceBytes }

// Bytes returns the part of the body that some pieces are.
func (c Cut) Bytes(p Pieces) (from, to int) {
	return max(0, p.First*pieceBytes-c.bodyAt), min(c.size, p.End*pieceBytes-c.bodyAt)
}

// Stage is a segment that takes its first body in any order, before the record. Until then it is no part of the log: a crash
// leaves a segment without blocks, which every release deletes. Any failure drops it, and the block is then appended as usual.
// It belongs to the log's writer.
type Stage struct {
	segmentFiles // zero unless it is open
	log          *Log
	cut          Cut
	body         []byte
	written      []bool // by piece
}

// Stage opens a Stage for a body of which any part may still be missing. It returns nil if it cannot.
func (l *Log) Stage(cut Cut, body []byte) *Stage {
	if len(l.dropped) > 0 {
		return nil
	}
	files, err := l.create()
	if err != nil {
		return nil
	}
	s := &Stage{segmentFiles: files, log: l, cut: cut, body: body, written: make([]bool, cut.Count())}
	l.stages = append(l.stages, s)
	if files.table == nil || l.fs.Sync() != nil {
		s.Drop()
		return nil
	}
	return s
}

// Open reports whether the stage is neither dropped nor appended. It may be nil.
func (s *Stage) Open() bool { return s != nil && s.file != nil }

// Write writes pieces whose bytes in the body will not change any more.
func (s *Stage) Write(p Pieces) {
	if s.Open() && s.write(p) != nil {
		s.Drop()
	}
}

func (s *Stage) write(p Pieces) error {
	for i := p.First; i < p.End; i++ {
		s.written[i] = true
	}
	from, to := s.cut.Bytes(p)
	_, err := s.file.WriteAt(s.body[from:to], int64(s.cut.bodyAt+from))
	return err
}

// Holds reports whether the stage is open, and is for this very memory behind a record of this header's length.
func (s *Stage) Holds(h *block.Header, body []byte) bool {
	return s.Open() && s.cut == CutOf(h) && len(body) == len(s.body) && &body[0] == &s.body[0]
}

// Append is Rotate and Append for the block that the stage Holds. Pass its error to Commit.
func (s *Stage) Append(r *Record, clock time.Duration) error {
	l := s.log
	l.Seal()
	if err := l.Undo(); err != nil {
		return err
	}
	defer s.forget()
	l.begin(s.segmentFiles, clock)
	l.enter(r)
	for first := slices.Index(s.written, false); first >= 0; first = slices.Index(s.written, false) {
		end := first + 1
		for end < len(s.written) && !s.written[end] {
			end++
		}
		if err := s.write(Pieces{first, end}); err != nil {
			return err
		}
	}
	_, err := s.file.WriteAt(r.copies(), 0)
	return err
}

// Drop deletes the stage, if it is open.
func (s *Stage) Drop() {
	if !s.Open() {
		return
	}
	_ = s.file.Close() // nothing in it counts
	if s.table != nil {
		_ = s.table.Close()
	}
	s.log.dropped = append(s.log.dropped, s.segment)
	s.log.DeleteDropped()
	s.forget()
}

func (s *Stage) forget() {
	s.log.stages = slices.DeleteFunc(s.log.stages, func(other *Stage) bool { return other == s })
	s.segmentFiles, s.body = segmentFiles{}, nil
}

// Staged returns the most bytes that the stages can come to take.
func (l *Log) Staged() (bytes int64) {
	for _, s := range l.stages {
		bytes += int64(s.cut.bodyAt + s.cut.size)
	}
	return bytes
}

// StagedSoFar returns the bytes that the stages have written.
func (l *Log) StagedSoFar() (bytes int64) {
	for _, s := range l.stages {
		for i, written := range s.written {
			if from, to := s.cut.Bytes(Pieces{i, i + 1}); written {
				bytes += int64(to - from)
			}
		}
	}
	return bytes
}

// DropStages drops them all.
func (l *Log) DropStages() {
	for len(l.stages) > 0 {
		l.stages[0].Drop()
	}
}

// DeleteDropped deletes the files of the stages that were dropped. No stage opens while one of them is left.
func (l *Log) DeleteDropped() {
	l.dropped = slices.DeleteFunc(l.dropped, func(g *Segment) bool {
		return vfs.RemoveFile(l.fs, g.file(segmentSuffix)) == nil && vfs.RemoveFile(l.fs, g.file(tableSuffix)) == nil
	})
}
