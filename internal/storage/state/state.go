// Package state keeps the store's small files: its format, its journals, and a reserve of room for them.
// docs/store.md describes the formats.
//
// Invariants:
//   - The format file has a version that an older release refuses before anything is written that an older release would misread.
//   - Every value is stored twice, so damage to one copy loses nothing.
//   - A journal can be written on a full disk.
package state

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// The versions of the store's layout on disk. Format 3 is format 2 with blocks that releases of that format cannot read,
// so a store stays below it until it gets one, and a node can go back a release until then.
const (
	Format2 = 2
	Format3 = 3
)

// ErrFormat refuses a store of a later release.
var ErrFormat = errors.New("unknown store format")

// Files is the small files of one store. Once they are loaded, callers hold its lock for every method
// of it or its journals, unless the method says that it locks.
type Files struct {
	sync.Mutex
	// Secret is the store's random number.
	Secret uint64
	// Damaged names the files that loading did without, in whole or in part.
	Damaged []string
	// DroppedBytes counts the unfinished lines that loading found.
	DroppedBytes int64

	fs             vfs.FS
	version        atomic.Int64 // that the format file has or is to get
	upgraded       atomic.Bool  // it has
	reserveNeeded  func() int64
	reserved       atomic.Int64 // the size of the reserve
	reserveGivenUp int64        // the most that the reserve has had when it was removed
}

// format is the content of the format file.
type format struct {
	Version int    `json:"larkcast_store"`
	Secret  uint64 `json:"secret,omitempty"`
}

// Open reads the format file among some files, or starts one with a secret. used says that the store is not new.
func Open(disk vfs.FS, files map[string]int64, used bool, secret uint64, reserveNeeded func() int64) (*Files, error) {
	s := &Files{fs: disk, Secret: secret, reserveNeeded: reserveNeeded}
	s.version.Store(Format2)
	s.Check(files)
	if _, exists := files[formatFile]; !exists {
		if used {
			s.Damaged = append(s.Damaged, formatFile)
		}
		return s, s.upgrade()
	}
	var found format
	if err := s.readMeta(files, formatFile, &found); err != nil {
		return nil, fmt.Errorf("%w; if no newer release has used this store, remove that file", err)
	}
	if found.Version < 1 || found.Version > Format3 {
		return nil, fmt.Errorf("%w: it has version %d and this release reads versions 1 to %d", ErrFormat, found.Version, Format3)
	}
	if found.Version >= Format2 {
		s.Secret = found.Secret
		s.version.Store(int64(found.Version))
		s.upgraded.Store(true)
	}
	return s, nil
}

// Check notes whether the format file and the reserve are still among some files.
func (s *Files) Check(files map[string]int64) {
	if size := files[ReserveFile]; size != vfs.UnknownSize {
		s.reserved.Store(size)
	}
	if _, exists := files[formatFile]; !exists {
		s.upgraded.Store(false)
	}
}

// Upgrade marks the store as of this format, so that an older release refuses it. Open leaves that, to work on a full disk.
// It locks, but only the first time.
func (s *Files) Upgrade() error {
	if s.upgraded.Load() {
		return nil
	}
	s.Lock()
	defer s.Unlock()
	return s.upgrade()
}

// UpgradeTo is Upgrade to a format, unless the store has a later one.
func (s *Files) UpgradeTo(version int) error {
	if int64(version) <= s.version.Load() {
		return s.Upgrade()
	}
	s.Lock()
	defer s.Unlock()
	if err := s.writeMeta(formatFile, format{version, s.Secret}); err != nil {
		return err
	}
	s.version.Store(int64(version))
	s.upgraded.Store(true)
	return nil
}

func (s *Files) upgrade() error {
	if s.upgraded.Load() {
		return nil
	}
	if err := s.writeMeta(formatFile, format{int(s.version.Load()), s.Secret}); err != nil {
		return err
	}
	s.upgraded.Store(true)
	return nil
}
