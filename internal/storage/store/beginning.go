package store

import "slices"

// Beginning returns, sorted by producer, the position after which each history begins, for those that
// do not begin with their first block. One of which no block is held begins after what the peers have evicted.
func (s *Store) Beginning() (positions []Position) {
	s.mu.RLock()
	for _, h := range s.index.inOrder {
		p := s.index.beginning(h)
		if len(h.entries) == 0 && h.evictedElsewhere > p.Seq {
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

// Awaits reports whether a number is skipped, and yet lies after the Beginning.
func (s *Store) Awaits(p Position) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(p.Producer)
	return s.index.skipped(h, p.Seq) && p.Seq > s.index.beginning(h).Seq
}

// beginning is beginsBeforeSkip, but also takes in skipped blocks that have yet to be fetched, if they follow a held one
// that is inside the window. Those cannot have expired, so a stream has to wait for them or name them in a gap.
func (x *index) beginning(h *history) Position {
	p := h.beginsBeforeSkip()
	if h.skip.Expired || !x.skipped(h, h.beginsAfter().Seq) {
		return p
	}
	for _, e := range h.entries[h.search(max(h.skip.First-1, h.skip.Checkpoint+1)):] {
		if e.Header.Seq > p.Seq {
			break
		}
		if x.ageWithDowntime(e) < x.window {
			return h.beforeRunOf(e.Header.Seq)
		}
	}
	return p
}

// beforeRunOf returns the position before the unbroken run of blocks that a held number is in, down to a checkpoint.
func (h *history) beforeRunOf(seq uint64) Position {
	first := h.versions(max(h.ranges[h.rangeFrom(seq)].First, h.skip.Checkpoint+1))[0].Header
	return Position{Producer: first.Producer, Seq: first.Seq - 1, Hash: first.Prev}
}
