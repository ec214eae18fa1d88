package memfs

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/larkcast/larkcast/internal/storage/state"
)

// CutPowerAfter lets n more changes (creations, writes, syncs and so on) succeed. The next one and
// all that follow fail with ErrOff, until PowerLoss or Revive. A Save makes four, of which the
// third is its sync, or more where it begins a segment.
func (d *FS) CutPowerAfter(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.opsLeft = n
}

// Revive undoes CutPowerAfter and loses nothing, as when only the process was killed at that point.
// Files that were open stay unusable.
func (d *FS) Revive() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.revive()
}

func (d *FS) revive() {
	d.boot++
	d.opsLeft, d.off = -1, false
}

// PowerLoss leaves the disk as a restart would find it. Each change to the directory that was not
// synced is kept or lost on its own, and writes that were not synced are kept, lost or torn.
// The store that was open on the disk must not be used again.
func (d *FS) PowerLoss(r *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.names = d.survivors(r)
	d.durable, d.pending = maps.Clone(d.names), nil
	d.revive()
}

// AfterPowerLoss returns a new disk that holds what PowerLoss would leave, and lets this one run on.
func (d *FS) AfterPowerLoss(r *rand.Rand) *FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	return holding(d.survivors(r))
}

func (d *FS) survivors(r *rand.Rand) map[string]*inode {
	names := maps.Clone(d.durable)
	for _, change := range d.pending {
		if r.IntN(2) == 0 {
			change.apply(names)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		names[name] = names[name].afterPowerLoss(r)
	}
	return names
}

// Clone returns a healthy disk with a copy of the files as they read now. It shares their bytes.
func (d *FS) Clone() *FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := make(map[string]*inode, len(d.names))
	for name, node := range d.names {
		names[name] = settled(node.data)
	}
	return holding(names)
}

// SetCapacity makes writes beyond a total of bytes fail with ENOSPC. A negative one is no limit.
func (d *FS) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

// FailSyncs makes the next n syncs fail with EIO. What such a sync should have written can still be
// read, but no later sync saves it from a power loss.
func (d *FS) FailSyncs(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failSyncs = n
}

// Rot inverts one bit, drawn evenly from all files that hold data, on this disk alone.
// It returns the file's name, which is empty if the disk is. A segment that has never been synced holds no data yet.
func (d *FS) Rot(r *rand.Rand) (name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(d.names)), func(name string) bool {
		return name == state.ReserveFile || strings.HasSuffix(name, ".seg") && d.names[name].synced.size() == 0
	})
	var used int64
	for _, name := range names {
		used += d.names[name].data.size()
	}
	offset := r.Int64N(max(1, used))
	for _, name := range names {
		node := d.names[name]
		if offset < node.data.size() {
			node.flip(offset, 1<<r.IntN(8))
			return name
		}
		offset -= node.data.size()
	}
	return ""
}

// Flip inverts the byte at an offset of an existing file, on this disk alone.
func (d *FS) Flip(name string, offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.names[name].flip(offset, 0xff)
}

func (n *inode) flip(offset int64, mask byte) {
	n.data, n.synced = n.data.flip(offset, mask), n.synced.flip(offset, mask)
}

// Syncs counts the syncs of files and of the directory so far.
func (d *FS) Syncs() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.syncs
}

// Used returns the bytes in all files.
func (d *FS) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used()
}
