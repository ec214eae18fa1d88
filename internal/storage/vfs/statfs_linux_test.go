package vfs

import (
	"syscall"
	"testing"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	virtiofs := syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096}
	if got := blockUnit(&virtiofs); got != 4096 {
		t.Errorf("a block has %d bytes", got)
	}
}
