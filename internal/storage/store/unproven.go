package store

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A position that comes from outside, in a checkpoint or an acknowledgement, is only somebody's word. This file
// keeps it from costing a block until a signed header has borne it out.

// Propose says that some histories may turn out to begin after the given positions. Streams without a
// cursor wait until a call with none withdraws that. Nothing of it is written.
func (s *Store) Propose(positions []Position) {
	s.update(func() { s.proposed = positions })
}

// Proposed returns the positions of the last call of Propose.
func (s *Store) Proposed() []Position {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.proposed
}

// WithdrawUnproven lowers each base that lies beyond every header of its producer, and returns the positions
// after which those histories began. Such a base may be a false checkpoint, which format 2 stored unchecked. The
// history then begins with the lowest block that is held, or with block 1. The next change of the heads writes that.
func (s *Store) WithdrawUnproven() (withdrawn []Position) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.update(func() {
		for _, h := range s.inOrder {
			if h.reaches(h.beforeBase.Seq) {
				continue
			}
			withdrawn = append(withdrawn, h.beforeBase)
			h.beforeBase, h.window = Position{Producer: h.beforeBase.Producer}, 0
			if len(h.entries) > 0 {
				lowest := h.entries[0].header
				h.beforeBase.Seq, h.beforeBase.Hash = lowest.Seq-1, lowest.Prev
			}
			h.lowered = true
			s.markUnwritten(h)
			s.touch(h)
		}
	})
	slices.SortFunc(withdrawn, func(a, b Position) int { return a.Producer.Compare(b.Producer) })
	return withdrawn
}

// reaches reports whether a header shows that the producer has come as far as a number.
func (h *history) reaches(seq uint64) bool {
	return seq == 0 || h.latest != nil && h.latest.Seq >= seq
}

// Ahead reports whether a position lies beyond every header that the store has of its producer.
func (s *Store) Ahead(p Position) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !s.of(p.Producer).reaches(p.Seq)
}

// astray reports whether a reader's position lies ahead, or at a number that is held only with other hashes or lineages.
// It may then be of another network or branch, and does not show that the reader has seen any block of this one.
func (h *history) astray(m Mark) bool {
	versions := h.versions(m.Seq)
	taken := func(e *entry) bool {
		return e.header.Hash == m.Hash && (m.Lineage() == 0 || m.Lineage().Ref().Names(e.header))
	}
	otherBlock := m.Hash != (ident.Hash{}) && len(versions) > 0 && !slices.ContainsFunc(versions, taken)
	return otherBlock || !h.reaches(m.Seq)
}

// proven returns a consumer's last mark that is not astray, or the zero one.
// A gap's mark names no block, and so yields to the one before it if that releases more.
func (h *history) proven(c *consumer) Mark {
	last, before := c.marks[h.beforeBase.Producer], c.proven[h.beforeBase.Producer]
	if h.astray(before) {
		before = Mark{}
	}
	if h.astray(last) || last.Hash == (ident.Hash{}) && h.releasedBy(before) > h.releasedBy(last) {
		return before
	}
	return last
}

// moves returns the marks of an acknowledgement that move a consumer on, and the proven marks to keep for those that are astray or have no hash.
func (s *Store) moves(c *consumer, through []Mark) (to, proven []Mark) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, m := range through {
		if m.Seq <= c.marks[m.Producer].Seq {
			continue
		}
		to = append(to, m)
		h := s.of(m.Producer)
		if m.Hash != (ident.Hash{}) && !h.astray(m) {
			continue
		}
		if last := h.proven(c); last.Seq > 0 {
			last.Trail = "" // only a stream needs it
			proven = append(proven, last)
		}
	}
	return to, proven
}

// acknowledged returns the number up to which a consumer has released the history's blocks.
func (h *history) acknowledged(c *consumer) uint64 { return h.releasedBy(h.proven(c)) }

// releasedBy returns the number up to which a mark that is not astray releases blocks. A stream names a rival
// before any block that was saved later, so one that was saved after the consumer's block may be news to it, and stays.
func (h *history) releasedBy(at Mark) uint64 {
	taken := h.withHash(at.Seq, at.Hash)
	if versions := h.versions(at.Seq); taken == nil && len(versions) > 0 {
		taken = versions[0]
	}
	for _, e := range h.entries[:h.search(at.Seq+1)] {
		seq := e.header.Seq
		if (taken == nil || e.savedAfter(taken)) && (seq <= at.Unheard() || h.contested(seq)) {
			return seq - 1
		}
	}
	return at.Seq
}

func (e *entry) savedAfter(other *entry) bool {
	return e.saved > other.saved || e.saved == other.saved && e.serial > other.serial
}

// corrected returns a copy of a consumer without the marks that are astray and for which an acknowledgement names
// a block that is held, or the proven one. It returns nil if there are none.
func (s *Store) corrected(c *consumer, through []Mark) (kept *consumer) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, m := range through {
		h, old := s.of(m.Producer), c.marks[m.Producer]
		known := h.withHash(m.Seq, m.Hash) != nil || m.Hash != (ident.Hash{}) && m.Position == c.proven[m.Producer].Position
		if m.Seq <= old.Seq && h.astray(old) && known && !h.astray(m) {
			if kept == nil {
				kept = &consumer{marks: maps.Clone(c.marks), proven: maps.Clone(c.proven)}
			}
			delete(kept.marks, m.Producer)
			delete(kept.proven, m.Producer)
		}
	}
	return kept
}
