package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/env"
)

// MaxUnspread bounds the blocks that NoteUnspread keeps. A forgotten one can give a needless gap.
const MaxUnspread = 256

// NoteUnspread notes that no peer has saved a block which a held one names. The next Prune writes that.
func (s *Store) NoteUnspread(p Position) {
	s.update(func() { s.unspread = env.AppendLatest(slices.Clone(s.unspread), MaxUnspread, p) })
}

// Unspread reports whether NoteUnspread was given a block.
func (s *Store) Unspread(p Position) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Contains(s.unspread, p)
}

// ForgetSpread drops those blocks that have come after all, and those that no held block can name any more.
func (s *Store) ForgetSpread() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unspread = slices.DeleteFunc(slices.Clone(s.unspread), func(p Position) bool {
		h := s.index.of(p.Producer)
		return h.withHash(p.Seq, p.Hash) != nil || len(h.versions(p.Seq+1)) == 0
	})
}
