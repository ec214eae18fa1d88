package durable

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrUnknown marks the error of a change that could be neither made durable nor taken back.
var ErrUnknown = errors.New("the disk failed too far to take the change back, so a restart may find it made")

// Change is Replace for a file that must have its old content after an error, also after a power loss.
// If that cannot be ensured, the error wraps ErrUnknown. Calls for one path must take turns.
func Change(path string, content []byte) error {
	return withTemp(path, writing(content), func(temp string) error {
		return undoable(path, func() error { return os.Rename(temp, path) }, SyncDir)
	})
}

// Remove is Change to no file at all.
func Remove(path string) error {
	return undoable(path, func() error { return removeFile(path) }, SyncDir)
}

// undoable runs a step that changes atomically what path names, and makes that durable or takes it back.
func undoable(path string, step func() error, sync func(dir string) error) error {
	dir := filepath.Dir(path)
	// A second name keeps the old content, and takes no room.
	old := filepath.Join(dir, tempPrefix+rand.Text())
	undo := func() error { return os.Rename(old, path) }
	if err := os.Link(path, old); errors.Is(err, fs.ErrNotExist) {
		undo = func() error { return removeFile(path) }
	}
	defer os.Remove(old)

	if err := step(); err != nil {
		return err
	}
	err := sync(dir)
	if err != nil && (undo() != nil || sync(dir) != nil) {
		return fmt.Errorf("%w; %w", err, ErrUnknown)
	}
	return err
}

func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
