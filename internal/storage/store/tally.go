package store

import "errors"

// tally is a file that gains a byte for each change in a journal, once that change is durable. Changes that are
// cut off a journal look like appends that never happened, and only a tally that is longer tells them apart.
//
// It is emptied durably before the journal is replaced, so no crash leaves it too long. It is not synced
// as it grows, so a power loss may leave it too short.
type tally struct {
	name string // empty if the journal has no tally
	used bool   // the file may have bytes, on the disk at least
}

// add counts a change that is durable.
func (t *tally) add(disk FS) {
	if t.name == "" {
		return
	}
	t.used = true
	f, err := disk.Append(t.name)
	if err == nil {
		_, _ = f.Write([]byte{'\n'}) // the change stands, counted or not
		_ = f.Close()
	}
}

// reset empties the file durably.
func (t *tally) reset(disk FS) error {
	if !t.used {
		return nil
	}
	f, err := disk.Append(t.name)
	if err == nil {
		err = errors.Join(cutFile(f, 0), f.Close())
	}
	if err != nil {
		return writeError(err)
	}
	t.used = false
	return nil
}
