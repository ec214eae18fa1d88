// Package durable writes whole files, for their owner only, that survive a power loss once the call
// has returned and are never seen half written.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// Replace gives path the content, whether or not it exists.
func Replace(path string, content []byte) error { return write(path, content, os.Rename) }

// Create is Replace for a file that must not exist. If it does, the error wraps fs.ErrExist.
func Create(path string, content []byte) error { return write(path, content, os.Link) }

// MakeDir creates a folder and any missing parents.
func MakeDir(path string) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

func write(path string, content []byte, place func(from, to string) error) error {
	dir := filepath.Dir(path)
	f, err := os.CreateTemp(dir, ".writing-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(content)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := place(f.Name(), path); err != nil {
		return err
	}
	return syncDir(dir)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
