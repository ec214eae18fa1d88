package durable

import (
	"bytes"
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
		err = errors.Join(sync(f), f.Close())
		if err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) && writeAgain(path, sync) != nil {
			return err
		}
	}
	return nil
}

// writeAgain writes a file over itself, and syncs it. A sync can report the failed write-back of an earlier process,
// and no later one writes those pages unless they are written again. It leaves zeros out, so that holes take no room.
func writeAgain(path string, sync func(*os.File) error) error {
	const page = 4096
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for at := 0; at < len(content) && err == nil; at += page {
		if piece := content[at:min(at+page, len(content))]; bytes.Count(piece, []byte{0}) < len(piece) {
			_, err = f.WriteAt(piece, int64(at))
		}
	}
	return errors.Join(err, sync(f), f.Close())
}
