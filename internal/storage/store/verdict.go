package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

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

// ProducersWithRejected returns those of which a rejected block is held.
func (s *Store) ProducersWithRejected() []ident.Key {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return producersOf(s.index.withRejected)
}

// OnlyRejected looks at so many rejected blocks from a number on, and returns the numbers of those whose bytes no accepted version has.
// next is where to go on, or zero after the last.
func (s *Store) OnlyRejected(producer ident.Key, first uint64, most int) (numbers []uint64, next uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	rest := h.rejected[h.rejected.search(first):]
	if len(rest) > most {
		rest, next = rest[:most], rest[most-1].Header.Seq+1
	}
	for _, e := range rest {
		corrects := func(other *entry) bool { return !other.Rejected && other.Header.Hash == e.Header.Hash }
		if !slices.ContainsFunc(h.versions(e.Header.Seq), corrects) {
			numbers = append(numbers, e.Header.Seq)
		}
	}
	return slices.Compact(numbers), next
}
