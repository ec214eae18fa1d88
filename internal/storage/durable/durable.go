// Package durable writes whole files, for their owner only, that survive a power loss once the call
// has returned and are never seen half written.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const tempPrefix = ".writing-"

// Replace gives path the content, whether or not it exists. After an error it has the old content or the new.
func Replace(path string, content []byte) error { return ReplaceFrom(path, writing(content)) }

// ReplaceFrom is Replace for content that fill writes. If fill fails, nothing changes.
func ReplaceFrom(path string, fill func(io.Writer) error) error {
	return withTemp(path, fill, func(temp string) error {
		if err := os.Rename(temp, path); err != nil {
			return err
		}
		return SyncDir(filepath.Dir(path))
	})
}

// Create is Change for a file that must not exist. If it does, the error wraps fs.ErrExist.
func Create(path string, content []byte) error {
	return withTemp(path, writing(content), func(temp string) error {
		return undoable(path, func() error { return os.Link(temp, path) }, SyncDir)
	})
}

// MakeDir creates a folder and any missing parents, and makes the name of each durable. It syncs the
// name of a folder that exists too, which a killed process may just have made.
func MakeDir(path string) error { return makeDir(path, SyncDir) }

func makeDir(path string, sync func(dir string) error) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	parent := filepath.Dir(path)
	info, err := os.Stat(path)
	switch {
	case err == nil && info.IsDir():
		// A parent that may only be searched, or is on a read-only disk, was not written by this program.
		if err := sync(parent); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
		return nil
	case errors.Is(err, fs.ErrNotExist):
		if err := makeDir(parent, sync); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return sync(parent)
}

func writing(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

// withTemp passes to place a synced file beside path.
func withTemp(path string, fill func(io.Writer) error, place func(temp string) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), tempPrefix)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(fill(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	return place(f.Name())
}

// SyncDir makes the creations, renames and removals in a folder durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
