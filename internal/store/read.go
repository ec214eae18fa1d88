package store

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/block"
)

// maxDamaged bounds the list that TakeDamaged returns. The holes in Ranges tell of the rest.
const maxDamaged = 4096

// Read returns a held block's body, which has the header's hash. A block that is found damaged
// leaves the index and is reported by TakeDamaged; saving it again heals it.
func (s *Store) Read(h *block.Header) ([]byte, error) {
	for {
		e := s.lookup(h)
		if e == nil {
			return nil, ErrNotFound
		}
		body, err := s.readBody(e)
		if body != nil || err != nil {
			return body, err
		}
		if s.dropDamaged(e) {
			return nil, fmt.Errorf("block %d of %s is %w", h.Seq, h.Producer, ErrDamaged)
		}
		// The record was pruned or replaced while it was being read.
	}
}

// readBody returns nil and no error if the body is damaged.
func (s *Store) readBody(e *entry) ([]byte, error) {
	body, err := s.fs.Read(e.segment.file(segmentSuffix), e.bodyOffset(), int(e.header.Size))
	if err != nil && !unreadable(err) {
		return nil, err
	}
	if err != nil || s.opts.Suite.Sum(body) != e.header.Hash {
		return nil, nil
	}
	return body, nil
}

// dropDamaged takes an entry out of the index, and reports whether it was still there.
func (s *Store) dropDamaged(e *entry) (dropped bool) {
	s.update(func() {
		h := s.of(e.header.Producer)
		if dropped = h.find(e.header) == e; !dropped {
			return
		}
		h.delete(e)
		s.release(e)
		e.segment.damaged.Store(true)
		s.stats.DamagedBlocks++
		if len(s.damaged) < maxDamaged {
			s.damaged = append(s.damaged, e.header)
		}
	})
	return dropped
}

// TakeDamaged returns the blocks that were found damaged since the last call.
func (s *Store) TakeDamaged() (damaged []*block.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged, s.damaged = s.damaged, nil
	return damaged
}
