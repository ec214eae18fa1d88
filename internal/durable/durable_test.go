package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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
