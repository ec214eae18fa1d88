package store

import (
	"errors"
	"fmt"

	"github.com/larkcast/larkcast/internal/proto/block"
)

const probeFile = "probe" + tempSuffix

// Probe returns the error that the save of a block like this one would get from the disk or its limit, and saves nothing.
// A block that is larger than the whole store says nothing about the disk, so Probe then tries a small one.
func (s *Store) Probe(like block.Header) error {
	return s.write(func() error {
		s.measure()
		s.mu.Lock()
		if footprint(&like) > s.capacity() {
			like.Size = 1
		}
		err := s.fits(&like, 0, 0)
		s.mu.Unlock()
		if err != nil && !errors.Is(err, ErrShare) {
			return err
		}
		if err := s.undoAppend(); err != nil {
			return err
		}
		err = writeFile(s.fs, probeFile, make([]byte, footprint(&like)), true)
		if err := errors.Join(err, removeFile(s.fs, probeFile), s.fs.Sync()); err != nil {
			return fmt.Errorf("try the disk: %w", writeError(err))
		}
		return nil
	})
}
