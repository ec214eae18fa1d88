//go:build !linux

package vfs

import "syscall"

// blockUnit returns the bytes in one of the blocks that statfs counts.
func blockUnit(disk *syscall.Statfs_t) int64 { return int64(disk.Bsize) }
