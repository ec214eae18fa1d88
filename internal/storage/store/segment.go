package store

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// A segment takes no more blocks once it reaches one of these. Space is freed a segment at a time.
const (
	segmentBytes   = 64 << 20
	segmentRecords = 4096 // bounds the reads with which Open recovers the last segment
	segmentSpan    = 10 * time.Minute
	minSegments    = 8 // into which the room is cut

	segmentSuffix = ".seg"
	tableSuffix   = ".idx"
	endSuffix     = ".end"
)

// segment is a file of records, each followed by its body. It is appended to in one run only, and
// never after a failed write or sync, so nothing that counts lies behind bytes that may be torn.
type segment struct {
	id      uint64
	size    int64
	entries []*entry      // until it is sealed
	begun   time.Duration // on the store's clock
	live    int64         // bytes of the blocks in the index; guarded by mu
	aside   int           // how many of its blocks are set aside; guarded by mu
	absent  int64         // how many of its bytes the file lacked at the last look
	unread  *unread       // nil once all of it is known
	endsAt  *int64        // if set, the records from there on were refused; see markEnd
	// damaged ends the appending, since the disk may be failing just there.
	damaged atomic.Bool
}

func (g *segment) file(suffix string) string { return fmt.Sprintf("%016x%s", g.id, suffix) }

func (g *segment) endFile() string { return g.file(fmt.Sprintf(".%d%s", *g.endsAt, endSuffix)) }

// refused reports whether the bytes at an offset belong to a save that has failed.
func (g *segment) refused(offset int64) bool { return g.endsAt != nil && offset >= *g.endsAt }

// present returns how many of its bytes the file had at the last look.
func (g *segment) present() int64 { return g.size - g.absent }

// needed reports whether a segment holds, or may hold, a block that has not been released. The caller holds mu.
func (g *segment) needed() bool { return g.live > 0 || g.aside > 0 || g.unread != nil }

// resize notes how long a segment is, and how long its file. The caller holds writing and mu.
func (s *Store) resize(g *segment, size, fileSize int64) {
	s.stats.Bytes -= g.present()
	g.size, g.absent = size, max(0, size-max(0, fileSize))
	s.stats.Bytes += g.present()
	if g.absent > 0 {
		g.damaged.Store(true)
	}
}

// parseName returns the segment to which a file belongs, with what the name tells of it, or nil.
func parseName(name string) *segment {
	digits, rest, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(digits, 16, 63)
	if err != nil {
		return nil
	}
	g := &segment{id: id}
	if name == g.file(segmentSuffix) || name == g.file(tableSuffix) {
		return g
	}
	end, err := strconv.ParseUint(strings.TrimSuffix(rest, endSuffix), 10, 63)
	g.endsAt = new(int64(end))
	if err != nil || name != g.endFile() {
		return nil
	}
	return g
}

func (s *Store) lastSegment() *segment { return s.segments[len(s.segments)-1] }

// seal ends the appending to the last segment.
func (s *Store) seal() {
	if s.tail != nil {
		_ = s.tail.Close() // all that counts was synced
		s.tail = nil
		s.sealTable(s.lastSegment())
	}
}

// room returns how many more bytes and records the last segment may begin to take.
func (s *Store) room() (bytes int64, records int) {
	s.mu.RLock()
	// Compaction must be able to copy a segment into the margin of a full disk.
	bytes = min(segmentBytes, s.capacity()/minSegments+1, s.space.margin+1)
	s.mu.RUnlock()
	g := s.lastSegment()
	return bytes - g.size, segmentRecords - len(g.entries)
}

// openTail sees to it that the last segment has room for a block.
func (s *Store) openTail() error {
	if s.tail != nil {
		bytes, records := s.room()
		g := s.lastSegment()
		if bytes > 0 && records > 0 && s.clock-g.begun < segmentSpan && !g.damaged.Load() {
			return nil
		}
		s.seal()
	}
	if err := s.undoAppend(); err != nil {
		return err
	}
	if !s.upgraded.Load() {
		s.journaling.Lock()
		err := s.upgrade()
		if s.journaling.Unlock(); err != nil {
			return err
		}
	}
	s.lastID++
	g := &segment{id: s.lastID, begun: s.clock}
	f, err := s.fs.Append(g.file(segmentSuffix))
	if err != nil {
		return err
	}
	s.tail, s.segments = f, append(s.segments, g)
	if table, err := s.fs.Append(g.file(tableSuffix)); err == nil {
		s.table = table
	}
	return s.fs.Sync()
}

// removeSegment deletes a sealed segment that holds nothing of use.
func (s *Store) removeSegment(g *segment) error {
	// The table goes last: while the segment is there, it may be what hides a failed append.
	if err := removeFile(s.fs, g.file(segmentSuffix)); err != nil {
		return err
	}
	s.segments = slices.DeleteFunc(s.segments, func(other *segment) bool { return other == g })
	s.mu.Lock()
	s.stats.Bytes -= g.present()
	s.mu.Unlock()
	_ = s.fs.Remove(g.file(tableSuffix + tempSuffix)) // which a crash may have left
	if err := removeFile(s.fs, g.file(tableSuffix)); err != nil || g.endsAt == nil {
		return err
	}
	// The mark of its end must outlast the records that it hides.
	if err := s.fs.Sync(); err != nil {
		return err
	}
	return removeFile(s.fs, g.endFile())
}
