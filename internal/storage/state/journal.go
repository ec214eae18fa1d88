package state

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/larkcast/larkcast/internal/storage/durable"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

const (
	journalSuffix = ".log"
	// journalSlack is how far a journal may outgrow twice its snapshot. More makes rewrites rarer, and Open slower.
	journalSlack = 256 << 10
)

// Journal keeps a state on disk at a cost that follows its changes, not its size. Its file holds a
// snapshot and then changes, each as a line of JSON, twice, so that damage to one copy loses nothing.
//
// A change is appended only behind a write that this run has seen succeed. Otherwise the file is
// replaced. Losing a change must be safe for the journal's user; losing the snapshot is an error.
type Journal struct {
	files      *Files
	name       string   // of the file that format 1 had instead; the journal's adds journalSuffix
	file       vfs.File // nil while the next write has to replace the file
	size       int
	snapshot   int  // the size after the last replacement
	hasChanges bool // the file has lines after its snapshot
	ahead      bool // the file may hold a change that has failed
	spare      spare
	expendable bool // it does without the reserve
}

// Journal returns the journal of a name. If spareName is not empty, that file repeats its changes.
func (s *Files) Journal(name, spareName string) *Journal {
	return &Journal{files: s, name: name, spare: spare{name: spareName}}
}

// Cache returns a journal that its user can do without. A full disk fails its writes, and keeps the reserve for the others.
func (s *Files) Cache(name string) *Journal { return &Journal{files: s, name: name, expendable: true} }

// File returns the name of the journal's file.
func (j *Journal) File() string { return j.name + journalSuffix }

// Lost reports whether the file is shorter than this run has made it.
func (j *Journal) Lost(files map[string]int64) bool {
	return files[j.File()] != vfs.UnknownSize && files[j.File()] < int64(j.size)
}

// Empty reports whether the journal has no bytes in either format.
func (j *Journal) Empty(files map[string]int64) bool {
	return files[j.name] == 0 && files[j.File()] == 0
}

// Among reports whether the journal of a name, or the file that format 1 had instead, is one of files.
func Among(files map[string]int64, name string) bool {
	_, current := files[name+journalSuffix]
	_, old := files[name]
	return current || old
}

func (j *Journal) close() {
	if j.file != nil {
		_ = j.file.Close() // all that counts was synced
		j.file = nil
	}
}

// The kinds of line.
const (
	snapshotLine = 'S'
	changeLine   = 'C'
)

// appendLines appends both copies of a value. Each has its own line breaks, so no one byte joins them.
func appendLines(b []byte, kind byte, value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // the store's own types always encode
	}
	start := len(b)
	b = slices.Grow(b, 2*(len(text)+len("\nS 01234567\n"))) // once, since a snapshot can have many megabytes
	b = append(b, '\n', kind)
	b = append(b, text...)
	b = fmt.Appendf(b, " %08x\n", vfs.Sum(b[start+1:]))
	return append(b, b[start:]...)
}

// parseLines returns the values of a journal, of which the first is its snapshot, or nil if that is
// lost. damaged leaves out a torn end, which a crash explains.
func parseLines(data []byte) (values [][]byte, damaged bool) {
	const sumText = len(" 01234567")
	var (
		last  []byte
		bad   bool
		after int // intact lines since the first that is not; a torn append leaves at most one
	)
	for line := range bytes.FieldsFuncSeq(data, func(r rune) bool { return r == '\n' }) {
		text := line[:max(0, len(line)-sumText)]
		switch {
		case len(text) == 0 || string(line[len(text):]) != fmt.Sprintf(" %08x", vfs.Sum(text)):
			bad = true
		case last == nil && text[0] != snapshotLine:
			return nil, true
		default:
			if !bytes.Equal(text, last) {
				values = append(values, text[1:])
			}
			if last = text; bad {
				after++
			}
		}
	}
	return values, after > 1
}

// Replay passes a journal's snapshot and changes to apply, or else the content of format 1's file.
func Replay[T any](j *Journal, files map[string]int64, apply func(T)) error {
	s, name := j.files, j.File()
	if _, exists := files[name]; !exists {
		var state T
		err := s.readMeta(files, j.name, &state)
		if err == nil {
			apply(state)
		}
		return err
	}
	data, err := vfs.ReadFile(s.fs, files, name)
	if err != nil {
		return err
	}
	values, damaged := parseLines(data)
	if values == nil {
		return fmt.Errorf("%w: both copies in the file %q", vfs.ErrDamaged, name)
	}
	if damaged {
		s.Damaged = append(s.Damaged, name)
	}
	s.DroppedBytes += int64(len(data) - (bytes.LastIndexByte(data, '\n') + 1)) // an unfinished last line
	values, mended := s.mendJournal(j, files, values)
	j.hasChanges = len(values) > 1
	if j.hasChanges && !mended {
		if err := errors.Join(s.fs.Overwrite(name, 0, data), vfs.SyncFile(s.fs, name)); err != nil {
			return err
		}
	}
	for _, text := range values {
		var value T
		if err := json.Unmarshal(text, &value); err != nil {
			return fmt.Errorf("%w: the file %q: %w", vfs.ErrDamaged, name, err)
		}
		apply(value)
	}
	return nil
}

// Close leaves the journal as a snapshot alone. Changes that are cut off a file look like an append that
// a crash tore, but a snapshot is either read whole or reported.
func (j *Journal) Close(snapshot func() any) {
	if j.hasChanges {
		_ = j.Record(nil, snapshot) // a failure leaves the old file, which says the same
	}
	j.close()
}

// Undo returns nil once the file holds no change that has failed.
func (j *Journal) Undo(snapshot func() any) error {
	if !j.ahead {
		return nil
	}
	if err := j.Record(nil, snapshot); err != nil {
		return fmt.Errorf("%w; %w", err, durable.ErrUnknown)
	}
	return nil
}

// Record makes a change durable, on a full disk too. snapshot returns the state before it. With a nil
// change the file is replaced by the snapshot. After an error the disk has the old state, or Undo brings that back.
func (j *Journal) Record(change any, snapshot func() any) error {
	s := j.files
	var lines []byte
	j.hasChanges = change != nil
	if change != nil {
		lines = appendLines(nil, changeLine, change)
	}
	if j.file != nil && change != nil && j.size <= 2*j.snapshot+journalSlack {
		if _, err := j.file.Write(lines); err == nil && j.file.Sync() == nil {
			j.size += len(lines)
			j.spare.add(s.fs, lines)
			return nil
		}
		j.ahead = vfs.CutFile(j.file, int64(j.size)) != nil
	}
	j.close()
	content := append(appendLines(nil, snapshotLine, snapshot()), lines...)
	replace := func() error {
		if err := s.upgrade(); err != nil {
			return err
		}
		if err := j.spare.reset(s.fs); err != nil {
			return err
		}
		if err := vfs.Place(s.fs, j.File(), content); err != nil {
			return err
		}
		err := s.fs.Sync()
		if j.ahead = err != nil; j.ahead {
			return vfs.WriteError(err)
		}
		j.spare.begin(content[:len(content)-len(lines)])
		if change != nil {
			j.spare.add(s.fs, lines)
		}
		_ = vfs.RemoveFile(s.fs, j.name) // Open ignores it from now on
		if file, err := s.fs.Append(j.File()); err == nil {
			j.file, j.size, j.snapshot = file, len(content), len(content)
		}
		return nil
	}
	if j.expendable {
		return replace()
	}
	return s.WithReserve(replace)
}
