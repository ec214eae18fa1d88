package store

import "github.com/larkcast/larkcast/internal/proto/block"

// Each record says whether the application rejected its block.
//
// Invariant: a block's verdict never changes while the store has a record of it, even a record whose body is damaged.

// recordOf returns the entry of a block that is held or set aside, or nil.
func (s *Store) recordOf(header *block.Header) *entry {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.of(header.Producer).recordOf(header)
}

func (h *history) recordOf(header *block.Header) *entry {
	for _, a := range h.aside[header.Seq] {
		if a.Header.SameBlock(header) {
			return a.entry
		}
	}
	return h.find(header)
}

// Rejected reports whether a block was saved as one that the application rejects.
func (s *Store) Rejected(h *block.Header) bool {
	e := s.recordOf(h)
	return e != nil && e.Rejected
}

// Judged reports whether the store has a verdict on a block: it is held, or was until it was found damaged.
func (s *Store) Judged(h *block.Header) bool { return s.recordOf(h) != nil }
