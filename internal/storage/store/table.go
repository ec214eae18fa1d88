package store

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// A segment's table repeats each record once its sync has returned. So every header has a copy elsewhere,
// and a body that does not match a listed record has been damaged: its save did end.
//
// Invariant: a saved block's record that is durable in a table stays so. Tables are appended to, cut back after
// a failed save, or replaced atomically.

var errNoTable = errors.New("the segment's table cannot be written")

// encodeTable lists a segment's records without their bodies.
func encodeTable(entries []*entry) []byte {
	table := make([]byte, 0, len(entries)*recordSize+sumSize)
	for _, e := range entries {
		table = e.append(table)
	}
	// Records end with their own checksums, so the count is what shows that none is missing.
	return binary.BigEndian.AppendUint32(table, ^uint32(len(entries)))
}

// parseTable returns a table's leading records that are intact, and whether they are all of a sealed segment's.
func parseTable(table []byte) (records []record, sealed bool) {
	for {
		r, ok := parseRecord(table)
		if !ok {
			return records, len(table) == sumSize && binary.BigEndian.Uint32(table) == ^uint32(len(records))
		}
		records, table = append(records, r), table[r.size():]
	}
}

// salvageTable returns every intact record of a table, also those behind a damaged one. A label could hold
// a record's likeness, so there it believes only those with the store's secret.
func (s *Store) salvageTable(table []byte) (records []record) {
	damaged := false
	for len(table) > 0 {
		r, ok := parseRecord(table)
		if !ok || damaged && (r.secret == 0 || r.secret != s.opts.Secret) {
			damaged, table = true, table[1:]
			continue
		}
		records, table = append(records, r), table[r.size():]
	}
	return records
}

// extendTable lists records whose sync has returned. Open does without a table, so a failure counts only
// if the records must be durable. After an error the table may or may not have them.
func (s *Store) extendTable(entries []*entry, durable bool) error {
	err := errNoTable
	if s.table != nil {
		table := encodeTable(entries)
		_, err = s.table.Write(table[:len(table)-sumSize])
	}
	if err == nil && durable {
		err = s.table.Sync()
	}
	if err != nil && !durable {
		s.closeTable()
		return nil
	}
	return err
}

func (s *Store) closeTable() {
	if s.table != nil {
		_ = s.table.Close() // Open does without it
		s.table = nil
	}
}

// sealTable finishes the table of the last segment, which saves Open the reading of that segment.
// It may fail, because Open does without a table that is missing or torn.
func (s *Store) sealTable(g *segment) {
	table := encodeTable(g.entries)
	g.entries = nil
	if s.table == nil {
		_ = s.replace(g.file(tableSuffix), table)
		return
	}
	_, _ = s.table.Write(table[len(table)-sumSize:])
	s.closeTable()
}

// mendTable is sealTable for a table that an earlier run left unfinished, with the content found.
// Records that it adds are synced, since the blocks may now leave the node.
func (s *Store) mendTable(g *segment, entries []*entry, found []byte) {
	name, table := g.file(tableSuffix), encodeTable(entries)
	rest, intact := bytes.CutPrefix(table, found)
	if !intact {
		_ = s.replace(name, table)
		return
	}
	f, err := s.fs.Append(name)
	if err != nil {
		return
	}
	if _, err := f.Write(rest); err == nil {
		_ = f.Sync()
	}
	_ = f.Close()
}
