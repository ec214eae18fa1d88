package blocklog

import (
	"errors"

	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// failedAppend is a segment that may still hold blocks whose save has failed. While there is one no
// save succeeds, since a producer may be about to save other bytes under the same number.
type failedAppend struct {
	*Segment
	tail, table vfs.File // table is nil if it cannot list those blocks
}

// abandonTail ends the last segment after a failed append, and takes that back. After a failed sync
// the kernel may show bytes that will never reach the disk, so the file takes no more.
func (l *Log) abandonTail(inTable bool) {
	if l.tail == nil {
		return
	}
	g := l.last()
	l.tainted = &failedAppend{Segment: g, tail: l.tail}
	l.tail = nil
	if inTable {
		l.tainted.table, l.table = l.table, nil
	}
	l.closeTable()
	if l.Undo() == nil && g.Size == 0 {
		_ = l.Remove(g) // Prune tries again
	}
}

// Tainted reports whether a failed append has yet to be undone.
func (l *Log) Tainted() bool { return l.tainted != nil }

func (l *Log) taints(g *Segment) bool { return l.tainted != nil && l.tainted.Segment == g }

// Undo returns nil once no later Load can find a block whose save has failed.
func (l *Log) Undo() error {
	f := l.tainted
	if f == nil {
		return nil
	}
	if f.cut() != nil {
		if err := l.markEnd(f.Segment); err != nil {
			return err
		}
	}
	f.close()
	_ = vfs.Replace(l.fs, f.file(tableSuffix), encodeTable(f.entries)) // else the next Load finishes the table
	f.entries, l.tainted = nil, nil
	return nil
}

// markEnd makes an empty file whose name says where a segment's saved blocks end. It needs no help from the files that have failed.
func (l *Log) markEnd(g *Segment) error {
	g.endsAt = new(g.Size)
	f, err := l.fs.Append(g.endFile())
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), l.fs.Sync())
}

// cut shortens the table first: a record there without its body would count as a damaged block, and keep its number.
func (f *failedAppend) cut() error {
	if f.table != nil {
		if err := vfs.CutFile(f.table, int64(len(encodeTable(f.entries))-vfs.SumSize)); err != nil {
			return err
		}
	}
	return vfs.CutFile(f.tail, f.Size)
}

func (f *failedAppend) close() {
	_ = f.tail.Close() // all that counts was synced
	if f.table != nil {
		_ = f.table.Close()
	}
}
