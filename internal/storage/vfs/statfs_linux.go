package vfs

import (
	"cmp"
	"syscall"
)

// blockUnit returns the bytes in one of the blocks that statfs counts. Bsize is only the best size for
// a transfer, which on virtiofs is 256 times as much.
func blockUnit(disk *syscall.Statfs_t) int64 { return int64(cmp.Or(disk.Frsize, disk.Bsize)) } //nolint:unconvert // 32 bits on some processors
