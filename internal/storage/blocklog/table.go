package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// A segment's table repeats each record once its sync has returned. So every header has a copy elsewhere,
// and a body that does not match a listed record has been damaged: its save did end.
//
// Invariant: a saved block's record that is durable in a table stays so. Tables are appended to, cut back after
// a failed save, or replaced atomically.

var errNoTable = errors.New("the segment's table cannot be written")

// encodeTable lists a segment's records without their bodies.
func encodeTable(entries []*Record) []byte {
	table := make([]byte, 0, len(entries)*recordSize+vfs.SumSize)
	for _, e := range entries {
		table = e.append(table)
	}
	// Records end with their own checksums, so the count is what shows that none is missing.
	return binary.BigEndian.AppendUint32(table, ^uint32(len(entries)))
}

// parseTable returns a table's leading records that are intact, and whether they are all of a sealed segment's.
func parseTable(table []byte) (records []*Record, sealed bool) {
	for {
		r, ok := parseRecord(table)
		if !ok {
			return records, len(table) == vfs.SumSize && binary.BigEndian.Uint32(table) == ^uint32(len(records))
		}
		records, table = append(records, &r), table[r.Size():]
	}
}

// salvageTable returns every intact record of a table, also those behind a damaged one. A label could hold
// a record's likeness, so there it believes only those with the store's secret.
func (l *Log) salvageTable(table []byte) (records []*Record) {
	damaged := false
	for len(table) > 0 {
		r, ok := parseRecord(table)
		if !ok || damaged && (r.secret == 0 || r.secret != l.secret) {
			damaged, table = true, table[1:]
			continue
		}
		records, table = append(records, &r), table[r.Size():]
	}
	return records
}

// extendTable lists records whose sync has returned. Load does without a table, so a failure counts only
// if the records must be durable. After an error the table may or may not have them.
func (l *Log) extendTable(entries []*Record, durable bool) error {
	err := errNoTable
	if l.table != nil {
		table := encodeTable(entries)
		_, err = l.table.Write(table[:len(table)-vfs.SumSize])
	}
	if err == nil && durable {
		err = l.table.Sync()
	}
	if err != nil && !durable {
		l.closeTable()
		return nil
	}
	return err
}

func (l *Log) closeTable() {
	if l.table != nil {
		_ = l.table.Close() // Load does without it
		l.table = nil
	}
}

// sealTable finishes the table of the last segment, which saves Load the reading of that segment.
// It may fail, because Load does without a table that is missing or torn.
func (l *Log) sealTable(g *Segment) {
	table := encodeTable(g.entries)
	g.entries = nil
	if l.table == nil {
		_ = vfs.Replace(l.fs, g.file(tableSuffix), table)
		return
	}
	_, _ = l.table.Write(table[len(table)-vfs.SumSize:])
	l.closeTable()
}

// mendTable is sealTable for a table that an earlier run left unfinished, with the content found.
// Records that it adds are synced, since the blocks may now leave the node.
func (l *Log) mendTable(g *Segment, entries []*Record, found []byte) {
	name, table := g.file(tableSuffix), encodeTable(entries)
	rest, intact := bytes.CutPrefix(table, found)
	if !intact {
		_ = vfs.Replace(l.fs, name, table)
		return
	}
	f, err := l.fs.Append(name)
	if err != nil {
		return
	}
	if _, err := f.Write(rest); err == nil {
		_ = f.Sync()
	}
	_ = f.Close()
}
