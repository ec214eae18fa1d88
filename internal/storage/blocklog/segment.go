package blocklog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/storage/vfs"
)

const (
	segmentSuffix = ".seg"
	tableSuffix   = ".idx"
	endSuffix     = ".end"
)

// Segment is a file of records, each followed by its body.
type Segment struct {
	ID   uint64
	Size int64
	// Live is the bytes of its blocks that are in the index, and Aside how many are set aside. The index keeps both, under its lock.
	Live  int64
	Aside int
	// Damaged ends the appending, since the disk may be failing just there.
	Damaged atomic.Bool
	// Vanished says that Load found only its table, which an interrupted pruning explains.
	Vanished bool

	entries []*Record     // until it is sealed
	begun   time.Duration // on the store's clock
	absent  int64         // how many of its bytes the file lacked at the last look
	unread  *unread       // nil once all of it is known
	endsAt  *int64        // if set, the records from there on were refused; see markEnd
}

func (g *Segment) file(suffix string) string { return fmt.Sprintf("%016x%s", g.ID, suffix) }

func (g *Segment) endFile() string { return g.file(fmt.Sprintf(".%d%s", *g.endsAt, endSuffix)) }

// refused reports whether the bytes at an offset belong to a save that has failed.
func (g *Segment) refused(offset int64) bool { return g.endsAt != nil && offset >= *g.endsAt }

// present returns how many of its bytes the file had at the last look.
func (g *Segment) present() int64 { return g.Size - g.absent }

// resize notes how long a segment is, and how long its file.
func (l *Log) resize(g *Segment, size, fileSize int64) {
	before := g.present()
	g.Size, g.absent = size, max(0, size-max(0, fileSize))
	l.bytes.Add(g.present() - before)
	if g.absent > 0 {
		g.Damaged.Store(true)
	}
}

// parseName returns the segment to which a file belongs, with what the name tells of it, or nil.
func parseName(name string) *Segment {
	digits, rest, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(digits, 16, 63)
	if err != nil {
		return nil
	}
	g := &Segment{ID: id}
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

// segmentsIn returns, in order, the segments of which a file exists.
func segmentsIn(files map[string]int64) []*Segment {
	byID := map[uint64]*Segment{}
	for name := range files {
		if g := parseName(name); g != nil && (byID[g.ID] == nil || g.endsAt != nil) {
			byID[g.ID] = g
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *Segment) int { return cmp.Compare(a.ID, b.ID) })
}

// Empty returns the segments that hold no block any more, not even one that is set aside or unread.
// The caller holds the index's lock.
func (l *Log) Empty() []*Segment {
	return slices.DeleteFunc(slices.Clone(l.segments), func(g *Segment) bool { return g.Live > 0 || g.Aside > 0 || g.unread != nil })
}

// Sparse returns the segments that can be copied and of which 1/share or more has been dropped, and how
// many bytes that is. The caller holds the index's lock.
func (l *Log) Sparse(share int64) (sparse []*Segment, dropped int64) {
	for _, g := range l.segments {
		if g.Live > 0 && g.Live <= g.Size*(share-1)/share && g.Aside == 0 && g.unread == nil && !l.taints(g) {
			sparse = append(sparse, g)
			dropped += g.Size - g.Live
		}
	}
	return sparse, dropped
}

// Remove deletes an Empty segment, unless a failed append to it has yet to be undone.
func (l *Log) Remove(g *Segment) error {
	if l.taints(g) {
		return nil
	}
	if g == l.last() {
		l.Seal()
	}
	// The table goes last: while the segment is there, it may be what hides a failed append.
	if err := vfs.RemoveFile(l.fs, g.file(segmentSuffix)); err != nil {
		return err
	}
	l.segments = slices.DeleteFunc(l.segments, func(other *Segment) bool { return other == g })
	l.bytes.Add(-g.present())
	_ = l.fs.Remove(g.file(tableSuffix + vfs.TempSuffix)) // which a crash may have left
	if err := vfs.RemoveFile(l.fs, g.file(tableSuffix)); err != nil || g.endsAt == nil {
		return err
	}
	// The mark of its end must outlast the records that it hides.
	if err := l.fs.Sync(); err != nil {
		return err
	}
	return vfs.RemoveFile(l.fs, g.endFile())
}
