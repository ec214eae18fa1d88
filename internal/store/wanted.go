package store

import "github.com/larkcast/larkcast/internal/ident"

// Want tells the store that a follower waits for a block. If the block is established to be gone,
// it returns the last number of the missing range. Otherwise a block below the floor, which would
// not be fetched unasked, shows up in Wanted.
func (s *Store) Want(producer ident.Key, seq uint64) (last uint64, gone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.of(producer)
	switch {
	case h.firstLacking(seq) != seq:
	case seq < h.goneBelow:
		last = h.goneBelow - 1
		if i := h.rangeFrom(seq); i < len(h.ranges) {
			last = min(last, h.ranges[i].First-1)
		}
		return last, true
	case seq <= h.floor.Seq && (h.wanted == 0 || seq < h.wanted):
		h.wanted = seq
	}
	return 0, false
}

// Wanted returns, for each producer that has one, the lowest block below the floor that followers
// need: Seq is that block. The caller fetches from there to the floor, or answers with SetGone.
func (s *Store) Wanted() (wanted []Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, producer := range s.producers {
		h := s.histories[producer]
		if h.wanted == 0 {
			continue
		}
		if h.wanted = h.firstLacking(h.wanted); h.wanted > h.floor.Seq {
			h.wanted = 0
			continue
		}
		wanted = append(wanted, Position{Producer: producer, Seq: h.wanted})
	}
	return wanted
}

// SetGone records that nobody has the blocks that this node lacks below a sequence number. It is
// the only cause of a gap. The finding is forgotten at a restart and, below the floor, by the second
// Prune after it, so that later followers make the node ask again.
func (s *Store) SetGone(producer ident.Key, below uint64) {
	s.update(func() {
		h := s.edit(producer)
		h.goneBelow, h.goneStale = below, false
		if h.wanted < below {
			h.wanted = 0 // followers further on wake up and ask again
		}
	})
}

// ageGone is called by each Prune.
func (h *history) ageGone() {
	if h.goneStale && h.goneBelow <= h.floor.Seq+1 {
		h.goneBelow = 0
	}
	h.goneStale = true
}
