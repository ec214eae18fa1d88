package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Beginning returns, sorted by producer, the position after which each history begins, for those that
// do not begin with their first block. One of which no block is held begins after what the peers have evicted.
func (s *Store) Beginning() (positions []Position) {
	s.mu.RLock()
	for _, h := range s.index.inOrder {
		p := s.index.beginning(h)
		if h.entries.empty() && h.evictedElsewhere > p.Seq {
			p = Position{Producer: p.Producer, Seq: h.evictedElsewhere}
		}
		if p.Seq > 0 {
			positions = append(positions, p)
		}
	}
	s.mu.RUnlock()
	slices.SortFunc(positions, func(a, b Position) int { return a.Producer.Compare(b.Producer) })
	return positions
}

// Awaits reports whether a number is skipped, and is not known to have left the window.
func (s *Store) Awaits(p Position) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(p.Producer)
	return s.index.skipped(h, p.Seq) && (p.Seq > s.index.beginning(h).Seq || s.index.skipsUndated(h))
}

// Settled reports whether Beginning is where a stream without a cursor begins.
func (s *Store) Settled() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.begun && s.proposed == nil && !slices.ContainsFunc(s.index.inOrder, s.index.awaitsSkipSearch)
}

// AwaitsSkipSearch reports whether a producer's skip keeps the Beginning from being Settled. The caller then searches for its blocks.
func (s *Store) AwaitsSkipSearch(producer ident.Key) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.awaitsSkipSearch(s.index.of(producer))
}

// NoteSkipSearched says that the search has ended, with or without the blocks. It is not written.
func (s *Store) NoteSkipSearched(producer ident.Key) {
	s.update(func() {
		h := s.index.edit(producer)
		h.searched = h.skip.Last
	})
}

// NoteSkipHeldUp says that a peer offers a block which the node does not take for now. If that is skipped, its search may
// never end. So the Beginning is Settled before it, and only that producer's streams wait. It is not written.
func (s *Store) NoteSkipHeldUp(producer ident.Key, seq uint64) {
	if s.AwaitsSkipSearch(producer) {
		s.update(func() {
			if h := s.index.edit(producer); s.index.skipped(h, seq) && seq > h.skip.Checkpoint {
				h.searched, h.heldUp = h.skip.Last, seq
			}
		})
	}
}

func (x *index) awaitsSkipSearch(h *history) bool {
	return h.searched != h.skip.Last && x.skipsUndated(h)
}

// skipsUndated reports whether skipped blocks lie before the beginning, and nothing shows them to have left the window.
func (x *index) skipsUndated(h *history) bool {
	if h.skip.Expired || !x.skipped(h, h.beginsAfter().Seq) || x.clock+h.skipStop >= h.skip.Deadline {
		return false
	}
	first := x.beginning(h).Seq + 1
	old := func(e *entry) bool { return x.ageWithDowntime(e) >= x.window }
	return first > max(h.skip.First, h.skip.Checkpoint+1) && !slices.ContainsFunc(h.versions(first), old)
}

// beginning is beginsBeforeSkip, but also takes in skipped blocks that have yet to be fetched, if they follow a held one
// that is inside the window. Those cannot have expired, so a stream has to wait for them or name them in a gap.
func (x *index) beginning(h *history) Position {
	p := h.beginsBeforeSkip()
	if h.skip.Expired || !x.skipped(h, h.beginsAfter().Seq) {
		return p
	}
	for e := range h.entries.visit(max(h.skip.First-1, h.skip.Checkpoint+1), p.Seq+1) {
		if x.ageWithDowntime(e) < x.window {
			p = h.beforeRunOf(e.Header.Seq)
			break
		}
	}
	if h.heldUp != 0 && h.heldUp <= p.Seq && x.skipped(h, h.heldUp) {
		return Position{Producer: p.Producer, Seq: h.heldUp - 1}
	}
	return p
}

// beforeRunOf returns the position before the unbroken run of blocks that a held number is in, down to a checkpoint.
func (h *history) beforeRunOf(seq uint64) Position {
	first := h.versions(max(h.ranges[h.rangeFrom(seq)].First, h.skip.Checkpoint+1))[0].Header
	return Position{Producer: first.Producer, Seq: first.Seq - 1, Hash: first.Prev}
}
