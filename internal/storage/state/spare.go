package state

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// spare is a file that repeats a journal's changes, each once it is durable. Changes that are cut off
// a journal look like appends that never happened, so only another file can bring them back.
//
// It has the form of a journal, with the checksum of the snapshot in place of the snapshot. It is emptied durably before
// the journal is replaced. It lacks a change only if the disk failed it, or if the change was never answered.
type spare struct {
	name string // empty if the journal has no spare
	used bool   // the file may have bytes, on the disk at least
	head []byte // the lines that are still to be written before the first change
}

// begin takes the lines of the journal's new snapshot.
func (p *spare) begin(snapshot []byte) {
	if p.name != "" {
		values, _ := parseLines(snapshot)
		p.head = appendLines(nil, snapshotLine, sumOf(values[0]))
	}
}

func sumOf(value []byte) string { return fmt.Sprintf("%08x", vfs.Sum(value)) }

// add repeats the lines of a change durably.
func (p *spare) add(disk vfs.FS, lines []byte) {
	if p.name == "" {
		return
	}
	p.used = true
	f, err := disk.Append(p.name)
	if err != nil {
		return // the change stands all the same
	}
	if _, err := f.Write(slices.Concat(p.head, lines)); err == nil {
		p.head = nil
		_ = f.Sync()
	}
	_ = f.Close()
}

// reset empties the file durably.
func (p *spare) reset(disk vfs.FS) error {
	if !p.used {
		return nil
	}
	f, err := disk.Append(p.name)
	if err == nil {
		err = errors.Join(vfs.CutFile(f, 0), f.Close())
	}
	if err != nil {
		return vfs.WriteError(err)
	}
	p.used = false
	return nil
}

// mendJournal puts back the changes that only a journal's spare has, and returns the journal's values with them.
func (s *Files) mendJournal(j *Journal, files map[string]int64, values [][]byte) (all [][]byte, mended bool) {
	if _, j.spare.used = files[j.spare.name]; !j.spare.used {
		return values, false
	}
	data, _ := vfs.ReadFile(s.fs, files, j.spare.name) // the journal can do without it
	repeated, _ := parseLines(data)
	var sum string
	if len(repeated) < 2 || json.Unmarshal(repeated[0], &sum) != nil || sum != sumOf(values[0]) {
		return values, false
	}
	last := values[len(values)-1]
	known := max(0, slices.IndexFunc(repeated, func(change []byte) bool { return bytes.Equal(change, last) }))
	if known == 0 && len(values) > 1 || known == len(repeated)-1 {
		return values, false // the spare ends no later than the journal
	}
	all = slices.Concat(values, repeated[known+1:])
	content := appendLines(nil, snapshotLine, json.RawMessage(all[0]))
	for _, change := range all[1:] {
		content = appendLines(content, changeLine, json.RawMessage(change))
	}
	_ = vfs.Replace(s.fs, j.File(), content) // if this fails, the spare serves again at the next start
	return all, true
}
