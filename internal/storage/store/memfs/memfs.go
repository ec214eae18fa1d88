// Package memfs is a disk in memory for tests and simulations. It keeps what is written by
// reference, so any number of disks share one copy of a body, and it fails as real disks do.
package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"sync"
	"syscall"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// ErrOff is the error of every operation after the power was cut, and of files opened before.
var ErrOff = errors.New("memfs: the power is off")

// FS implements store.FS.
type FS struct {
	mu      sync.Mutex
	names   map[string]*inode
	durable map[string]*inode // the names as of the last sync of the directory
	pending []rename          // the changes to them since
	boot    int               // counts power losses

	capacity  int64 // or negative
	opsLeft   int   // until the power is cut, or negative
	off       bool
	failSyncs int
	syncs     int
}

// rename is a change to the directory. from is empty for a creation, and to for a removal.
type rename struct {
	from, to string
	node     *inode
}

func (r rename) apply(names map[string]*inode) {
	if names[r.from] == r.node {
		delete(names, r.from)
	}
	if r.to != "" {
		names[r.to] = r.node
	}
}

// New returns an empty disk without a limit.
func New() *FS { return holding(map[string]*inode{}) }

func holding(names map[string]*inode) *FS {
	return &FS{names: names, durable: maps.Clone(names), capacity: -1, opsLeft: -1}
}

// change runs an operation that changes the disk.
func (d *FS) change(op func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.off = d.off || d.opsLeft == 0; d.off {
		return ErrOff
	}
	if d.opsLeft > 0 {
		d.opsLeft--
	}
	return op()
}

func (d *FS) record(r rename) {
	r.apply(d.names)
	d.pending = append(d.pending, r)
}

// sync counts a sync and decides its outcome.
func (d *FS) sync() error {
	d.syncs++
	if d.failSyncs > 0 {
		d.failSyncs--
		return syscall.EIO
	}
	return nil
}

func (d *FS) used() (bytes int64) {
	for _, node := range d.names {
		bytes += node.data.size()
	}
	return bytes
}

// List implements store.FS.
func (d *FS) List() (map[string]int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.off {
		return nil, ErrOff
	}
	sizes := make(map[string]int64, len(d.names))
	for name, node := range d.names {
		sizes[name] = node.data.size()
	}
	return sizes, nil
}

// Read implements store.FS. Reading what was written from one slice returns that very slice.
func (d *FS) Read(name string, offset int64, n int) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch node := d.names[name]; {
	case d.off:
		return nil, ErrOff
	case node == nil:
		return nil, fs.ErrNotExist
	default:
		return node.data.read(offset, n)
	}
}

// ReadInto implements store.FS.
func (d *FS) ReadInto(name string, offset int64, p []byte) error {
	data, err := d.Read(name, offset, len(p))
	copy(p, data)
	return err
}

// Append implements store.FS.
func (d *FS) Append(name string) (f store.File, err error) {
	err = d.change(func() error {
		if d.names[name] == nil {
			d.record(rename{to: name, node: new(inode)})
		}
		f = &file{d, name, d.names[name], d.boot}
		return nil
	})
	return f, err
}

// Overwrite implements store.FS. It needs no room.
func (d *FS) Overwrite(name string, offset int64, data []byte) error {
	return d.change(func() error {
		if d.names[name] == nil {
			return fs.ErrNotExist
		}
		d.names[name].redirty(offset, offset+int64(len(data)))
		return nil
	})
}

// Free implements store.FS.
func (d *FS) Free() (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.capacity < 0 {
		return math.MaxInt64 / 16, nil
	}
	return max(0, d.capacity-d.used()), nil
}

// Rename implements store.FS.
func (d *FS) Rename(from, to string) error {
	return d.change(func() error {
		if d.names[from] == nil {
			return fs.ErrNotExist
		}
		d.record(rename{from, to, d.names[from]})
		return nil
	})
}

// Remove implements store.FS.
func (d *FS) Remove(name string) error { return d.Rename(name, "") }

// Sync implements store.FS.
func (d *FS) Sync() error {
	return d.change(func() error {
		err := d.sync()
		if err == nil {
			d.durable, d.pending = maps.Clone(d.names), nil
		}
		return err
	})
}

type file struct {
	disk *FS
	name string
	node *inode
	boot int
}

func (f *file) change(op func() error) error {
	return f.disk.change(func() error {
		if f.boot != f.disk.boot {
			return ErrOff
		}
		return op()
	})
}

func (f *file) Write(p []byte) (n int, err error) {
	err = f.change(func() error {
		if n = len(p); f.disk.capacity >= 0 {
			n = int(min(int64(n), max(0, f.disk.capacity-f.disk.used())))
		}
		f.node.data = f.node.data.append(p[:n])
		if n < len(p) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.change(func() error {
		if growth := offset + int64(len(p)) - f.node.data.size(); f.disk.capacity >= 0 && growth > max(0, f.disk.capacity-f.disk.used()) {
			return syscall.ENOSPC
		}
		n, f.node.data, f.node.clean = len(p), f.node.data.place(p, offset), min(f.node.clean, offset)
		return nil
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.change(func() error {
		f.node.truncate(size)
		return nil
	})
}

func (f *file) Sync() error {
	return f.change(func() error {
		err := f.disk.sync()
		f.node.sync(err == nil)
		if err == nil && f.disk.names[f.name] != f.node {
			return vfs.ErrRemoved
		}
		return err
	})
}

func (*file) Close() error { return nil }
