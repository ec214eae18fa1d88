package durable

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// SyncFound makes durable the files that a folder holds, and their names. Whoever put them there, as a restore
// does, may have left them in the page cache. It follows links, and does not enter other folders.
// sync is (*os.File).Sync, except in tests.
func SyncFound(dir string, sync func(*os.File) error) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	paths := map[string]bool{dir: true}
	for _, entry := range entries {
		path, err := filepath.EvalSymlinks(filepath.Join(dir, entry.Name()))
		if err != nil {
			continue
		}
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			paths[path], paths[filepath.Dir(path)] = true, true
		}
	}
	for path := range paths {
		f, err := os.Open(path)
		if err != nil {
			continue // nothing rests on what cannot be read, and whoever needs it says so
		}
		// A disk that is read-only, or knows no sync, has nothing left to write.
		if err := errors.Join(sync(f), f.Close()); err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}
