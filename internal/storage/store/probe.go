package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

const (
	probeFile = "probe" + vfs.TempSuffix
	// recheckAfter is how long after a refusal no other save is expected to tell whether the disk works again.
	recheckAfter = 10 * time.Second
)

// Probe returns the error that the save of a block like this one would get from the disk or its limit, and saves nothing.
// A block that is larger than the whole store says nothing about the disk, so Probe then tries a small one.
func (s *Store) Probe(like block.Header) error {
	return s.write(func() error { return s.probe(like) })
}

func (s *Store) probe(like block.Header) error {
	s.measure()
	s.mu.Lock()
	if blocklog.Footprint(&like) > s.space.capacity() {
		like.Size = 1
	}
	err := s.space.fits(&like, s.index.clock, 0, 0)
	s.mu.Unlock()
	if err != nil && !errors.Is(err, ErrShare) {
		return err
	}
	if err := s.log.Undo(); err != nil {
		return err
	}
	err = vfs.WriteFile(s.fs, probeFile, make([]byte, blocklog.Footprint(&like)), true)
	if err := errors.Join(err, vfs.RemoveFile(s.fs, probeFile), s.fs.Sync()); err != nil {
		return fmt.Errorf("try the disk: %w", vfs.WriteError(err))
	}
	return nil
}

// recheckRefusal clears the error of the last save if the disk would take that block now. The caller holds writing.
func (s *Store) recheckRefusal() {
	if s.Stats().Err == nil || s.index.clock-s.refusedAt < recheckAfter || s.probe(s.refused) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Err = nil
}
