package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
)

// ReadFile returns the whole of a file that List has named.
func ReadFile(disk FS, files map[string]int64, name string) ([]byte, error) {
	size, exists := files[name]
	if !exists {
		return nil, nil
	}
	if size == UnknownSize {
		return nil, fmt.Errorf("%w %q: its size cannot be told", ErrUnread, name)
	}
	data, err := disk.Read(name, 0, int(size))
	if err != nil {
		return nil, fmt.Errorf("%w %q: %w", ErrUnread, name, err)
	}
	return data, nil
}

// Replace gives a file new content durably. After an error it has the old content or the new.
func Replace(disk FS, name string, content []byte) error {
	if err := Place(disk, name, content); err != nil {
		return err
	}
	return WriteError(disk.Sync())
}

// Place is Replace without the sync of the directory. After an error the file has the old content.
func Place(disk FS, name string, content []byte) error {
	err := WriteFile(disk, name+TempSuffix, content, true)
	if err == nil {
		err = disk.Rename(name+TempSuffix, name)
	}
	if err != nil {
		_ = disk.Remove(name + TempSuffix) // it only takes room
	}
	return WriteError(err)
}

// WriteFile gives a file new content, and syncs it if asked to.
func WriteFile(disk FS, name string, data []byte, sync bool) error {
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

// SyncFile syncs a file, and creates it if need be.
func SyncFile(disk FS, name string) error {
	f, err := disk.Append(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// RemoveFile succeeds if the file is not there afterwards.
func RemoveFile(disk FS, name string) error {
	if err := disk.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Unreadable tells a read that the disk failed, so that the block is better fetched again, from one that failed
// because the process is short of something. Neither shows that the bytes are lost.
func Unreadable(err error) bool {
	shortages := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	return err != nil && !slices.ContainsFunc(shortages, func(shortage error) bool { return errors.Is(err, shortage) })
}

// CutFile shortens a file durably, wherever it has been moved to.
func CutFile(f File, size int64) error {
	if err := f.Truncate(size); err != nil {
		return err
	}
	if err := f.Sync(); !errors.Is(err, ErrRemoved) {
		return err
	}
	return nil
}

// WriteError marks the errors of a full disk.
func WriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
