package store

import (
	"errors"
	"fmt"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// maxDamaged bounds the lists of damaged blocks. The holes in Ranges tell of the rest.
const maxDamaged = 4096

// Read returns a held block's body, which has the header's hash. A block that does not read back
// is set aside and reported by TakeDamaged. It returns when it is saved again, or a Prune can read it.
func (s *Store) Read(h *block.Header) ([]byte, error) {
	for {
		e := s.lookup(h)
		if e == nil {
			return nil, ErrNotFound
		} else if e.Passed {
			return nil, ErrPassed
		}
		body, err := s.log.ReadBody(&e.Record)
		if body != nil || err != nil && !vfs.Unreadable(err) {
			return body, err
		}
		if s.setAside(e, faultOf(err)) {
			_ = s.write(func() error { return s.writeHeads(s.heads()) }) // else the next change of the heads records it
			// If its file is gone, so are its neighbours, and they are fetched together. Prune tries again.
			_ = s.write(s.checkFiles)
			return nil, fmt.Errorf("block %d of %s is %w", h.Seq, h.Producer, ErrDamaged)
		}
		// The record was pruned or replaced while it was being read.
	}
}

// checkFiles finds the files that were removed or cut short under the store, or are back. Blocks that are
// absent are set aside, and what the small files said is written again. The caller holds writing.
func (s *Store) checkFiles() error {
	files, err := s.fs.List()
	if err != nil && !errors.Is(err, vfs.ErrRemoved) {
		return err
	}
	blocksLost, failed := s.loadBlocks(files)
	if err != nil {
		return err
	}
	s.small.Lock()
	s.small.Check(files)
	err = errors.Join(failed, s.Consumers.Mend(files))
	headsLost := s.headLog.Lost(files)
	s.small.Unlock()
	if blocksLost || headsLost {
		err = errors.Join(err, s.writeHeads(s.heads()))
	}
	return err
}

// entriesWhere returns the entries that match. It takes the lock for one producer at a time.
func (s *Store) entriesWhere(match func(*entry) bool) (found []*entry) {
	for _, h := range s.all() {
		s.mu.RLock()
		for e := range h.entries.visit(0, noEnd) {
			if match(e) {
				found = append(found, h.find(e.Header)) // which may be kept
			}
		}
		s.mu.RUnlock()
	}
	return found
}
