package store

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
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
	Truncate(size int64) error
	// Sync fails with ErrRemoved unless the name still leads to this file, with all that was written.
	Sync() error
	Close() error
}

// UnknownSize stands for the size of a file that exists, but cannot be looked at.
const UnknownSize = -1

// unlimited is more room than any disk has.
const unlimited = 1 << 60

// writeFile gives a file new content, and syncs it if asked to.
func writeFile(disk FS, name string, data []byte, sync bool) error {
	f, err := disk.Append(name)
	if err != nil {
		return err
	}
	if err = f.Truncate(0); err == nil {
		_, err = f.Write(data)
	}
	if err == nil && sync {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

func syncFile(disk FS, name string) error {
	f, err := disk.Append(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// removeFile succeeds if the file is not there afterwards.
func removeFile(disk FS, name string) error {
	if err := disk.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// unreadable tells a read that the disk failed, so that the block is better fetched again, from one that failed
// because the process is short of something. Neither shows that the bytes are lost.
func unreadable(err error) bool {
	shortages := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	return err != nil && !slices.ContainsFunc(shortages, func(shortage error) bool { return errors.Is(err, shortage) })
}
