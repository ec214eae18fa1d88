// Package vfs is the store's view of a disk: one flat directory, real or simulated, and safe ways to write a file in it.
//
// Invariant: a sync succeeds only if the bytes are durable under the name that they were written to.
package vfs

import (
	"errors"
)

// The errors that callers tell apart.
var (
	ErrFull    = errors.New("no room to save")
	ErrRemoved = errors.New("removed, replaced or cut short while in use")
	ErrDamaged = errors.New("damaged on disk")
	// ErrUnread says nothing about a file's content, unlike ErrDamaged.
	ErrUnread = errors.New("cannot read the file")
)

// FS is one flat directory. It is safe for concurrent use. A full disk is reported as
// syscall.ENOSPC or EDQUOT, a missing file as fs.ErrNotExist.
type FS interface {
	// List returns the size of every file by name, or UnknownSize. It fails with ErrRemoved if the directory is gone.
	List() (map[string]int64, error)
	// Append opens a file for writing at its end, and creates it if need be.
	Append(name string) (File, error)
	// Read returns n bytes, which the caller must not change, or io.EOF if the file ends first.
	Read(name string, offset int64, n int) ([]byte, error)
	// ReadInto is Read into the caller's memory.
	ReadInto(name string, offset int64, p []byte) error
	// Overwrite writes again, unsynced, bytes that a file already has at an offset.
	Overwrite(name string, offset int64, data []byte) error
	// Free returns how many more bytes the disk takes.
	Free() (int64, error)
	// Rename replaces a file atomically.
	Rename(from, to string) error
	Remove(name string) error
	// Sync makes the creations, renames and removals so far durable.
	Sync() error
}

// File is a file open for appending.
type File interface {
	// Write may keep p, unlike an io.Writer, so the caller never changes p afterwards.
	Write(p []byte) (int, error)
	// WriteAt is Write at an offset from which on nothing has been synced. What lies before it and was never written reads as zeros.
	WriteAt(p []byte, offset int64) (int, error)
	Truncate(size int64) error
	// Sync fails with ErrRemoved unless the name still leads to this file, with all that was written.
	Sync() error
	Close() error
}

// TempSuffix marks a file that counts for nothing.
const TempSuffix = ".tmp"

// UnknownSize stands for the size of a file that exists, but cannot be looked at.
const UnknownSize = -1

// Unlimited is more room than any disk has.
const Unlimited = 1 << 60
