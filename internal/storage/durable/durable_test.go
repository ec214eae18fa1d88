package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFileIsWholeOrUnchanged(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	if err := errors.Join(Create(path, []byte("first")), Replace(path, []byte("second"))); err != nil {
		t.Fatal(err)
	}
	if err := Create(path, []byte("third")); !errors.Is(err, fs.ErrExist) {
		t.Fatal(err)
	}
	if err := ReplaceFrom(path, func(w io.Writer) error {
		_, err := io.WriteString(w, "half of the fou")
		return errors.Join(err, io.ErrUnexpectedEOF)
	}); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(path)
	if left, _ := os.ReadDir(dir); string(content) != "second" || len(left) != 1 {
		t.Fatalf("the file holds %q, and the folder %v", content, left)
	}
}

func TestTheNameOfEveryNewFolderIsSynced(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "a", "b", "c")
	// Each attempt gets one sync further before its disk fails, as a process that is killed might.
	durable := map[string]bool{}
	for allowed := 0; ; allowed++ {
		left := allowed
		err := makeDir(path, func(dir string) error {
			if left--; left < 0 {
				return syscall.EIO
			}
			entries, err := os.ReadDir(dir)
			for _, entry := range entries {
				durable[filepath.Join(dir, entry.Name())] = true
			}
			return err
		})
		if err == nil {
			break
		} else if !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
	}
	for ; path != root; path = filepath.Dir(path) {
		if !durable[path] {
			t.Errorf("the name of %s was not synced", path)
		}
	}
}

func TestAChangeWhoseSyncFailsIsTakenBackOrCalledUnknown(t *testing.T) {
	for _, old := range []string{"", "old"} {
		for failures := 1; failures <= 2; failures++ {
			dir := t.TempDir()
			path, fresh := filepath.Join(dir, "file"), filepath.Join(dir, "fresh")
			err := os.WriteFile(fresh, []byte("new"), 0o600)
			if old != "" {
				err = errors.Join(err, Change(path, []byte(old)))
			}
			if err != nil {
				t.Fatal(err)
			}
			syncs := 0
			err = undoable(path, func() error { return os.Rename(fresh, path) }, func(string) error {
				if syncs++; syncs <= failures {
					return fs.ErrInvalid
				}
				return nil
			})
			if !errors.Is(err, fs.ErrInvalid) || errors.Is(err, ErrUnknown) != (failures == 2) {
				t.Errorf("%d failed syncs give %v", failures, err)
			}
			if content, _ := os.ReadFile(path); string(content) != old {
				t.Errorf("the file holds %q, and held %q", content, old)
			}
		}
	}
}
