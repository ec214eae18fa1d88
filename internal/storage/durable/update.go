package durable

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// maxBackoff bounds the wait of an update that another has overtaken.
const maxBackoff = time.Second

var errOvertaken = errors.New("another update came first")

// Update is Change for a file that several processes edit, any of which may be frozen at any time. It takes no lock.
// edit reads the file and returns its new content. It is called again if the file may have changed since it was.
func Update(path string, edit func() ([]byte, error)) error {
	var old []byte
	placed, err := swap(path, func() (content []byte, err error) {
		if content, err = edit(); err == nil {
			old, err = os.ReadFile(path)
		}
		return content, err
	})
	if err != nil {
		return err
	}
	defer placed.Close()
	if err = SyncDir(filepath.Dir(path)); err != nil && takeBack(path, placed, old) != nil {
		return fmt.Errorf("%w; %w", err, ErrUnknown)
	}
	return err
}

// takeBack gives path its old content, unless another update has built on the file that was placed.
func takeBack(path string, placed *os.File, old []byte) error {
	restored, err := swap(path, func() ([]byte, error) {
		ours, err := placed.Stat()
		if named, _ := os.Stat(path); err != nil || !os.SameFile(ours, named) {
			return nil, ErrUnknown
		}
		return old, nil
	})
	if err != nil {
		return err
	}
	defer restored.Close()
	return SyncDir(filepath.Dir(path))
}

// swap repeats trySwap, after random waits that grow, until it is not overtaken. It returns the new file, still open.
func swap(path string, edit func() ([]byte, error)) (*os.File, error) {
	prefix := fmt.Sprintf("%s%08x-", tempPrefix, crc32.ChecksumIEEE([]byte(filepath.Base(path))))
	for began := time.Now(); ; time.Sleep(rand.N(min(2*time.Since(began), maxBackoff) + 1)) {
		f, err := os.CreateTemp(filepath.Dir(path), prefix)
		if err != nil {
			return nil, err
		}
		if err = trySwap(path, f, prefix, edit); err == nil {
			return f, nil
		}
		_, _ = f.Close(), os.Remove(f.Name()) // or else the next update removes it
		if !errors.Is(err, errOvertaken) {
			return nil, err
		}
	}
}

// trySwap deletes the files of all other updates once its own exists, and only then reads. So of two that overlap,
// one finds the other's file, which has either been renamed before the read or can never be.
func trySwap(path string, own *os.File, prefix string, edit func() ([]byte, error)) error {
	dir := filepath.Dir(path)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, prefix) && name != filepath.Base(own.Name()) {
			err = errors.Join(err, removeFile(filepath.Join(dir, name)))
		}
	}
	if err != nil {
		return err
	}
	content, err := edit()
	if err != nil {
		return err
	}
	if err := errors.Join(writing(content)(own), own.Sync()); err != nil {
		return err
	}
	if err := os.Rename(own.Name(), path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errOvertaken
}
