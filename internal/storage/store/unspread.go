package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// MaxMissingParents bounds the notes that NoteMissingParent keeps.
const MaxMissingParents = 256

// missingParent is what peers have shown of a block that a held one names, and that the store has never had.
type missingParent struct {
	Position
	// Spread says that a peer may have saved it.
	Spread bool `json:"spread,omitempty"`
}

// NoteMissingParent notes whether a peer may have saved such a block. The next Prune writes that.
func (s *Store) NoteMissingParent(p Position, spread bool) {
	s.update(func() {
		s.missingParents = env.AppendLatest(slices.Clone(s.missingParents), MaxMissingParents, missingParent{p, spread})
	})
}

// Unspread reports whether a block is known never to have been saved by a peer.
func (s *Store) Unspread(p Position) bool {
	_, unspread := s.MissingParent(p)
	return unspread
}

// MissingParent reports what the notes say of a block, or with a zero hash of all blocks of its number.
// One that came from a peer and was found damaged has spread too.
func (s *Store) MissingParent(p Position) (spread, unspread bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, note := range s.missingParents {
		if note.Position == p || p == (Position{Producer: note.Producer, Seq: note.Seq}) {
			spread, unspread = spread || note.Spread, unspread || !note.Spread
		}
	}
	for _, a := range s.index.of(p.Producer).aside[p.Seq] {
		spread = spread || a.Age != 0 && (p.Hash == ident.Hash{} || p.Hash == a.Header.Hash)
	}
	return spread, unspread && !spread
}

// ForgetMissingParents drops the notes of the blocks that have come after all, and of those that no held block can name any more.
func (s *Store) ForgetMissingParents() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.missingParents = slices.DeleteFunc(slices.Clone(s.missingParents), func(note missingParent) bool {
		h := s.index.of(note.Producer)
		return h.withHash(note.Seq, note.Hash) != nil || len(h.versions(note.Seq+1)) == 0
	})
}
