package vfs

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"
)

func TestAWriteOfSeveralPiecesIsReadBackWhole(t *testing.T) {
	disk, err := Dir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	f, err := disk.Append("blocks")
	if err != nil {
		t.Fatal(err)
	}
	data := make([]byte, 2*writePiece+1)
	rand.Read(data)
	n, err := f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil || n != len(data) {
		t.Fatalf("wrote %d of %d bytes: %v", n, len(data), err)
	}
	if got, err := disk.Read("blocks", 0, n); err != nil || !bytes.Equal(got, data) {
		t.Errorf("read other bytes, with the error %v", err)
	}
}
