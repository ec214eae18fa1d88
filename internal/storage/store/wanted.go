package store

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// maxFindings is how many ranges of one producer are remembered to be gone.
const maxFindings = 64

// A search ends once so much has arrived beyond the block that was last asked for, since its follower may be gone.
// More lets a follower fall further behind without a pause, and fetches more for nobody.
const (
	readAheadBytes  = 8 << 20
	readAheadBlocks = 1024
)

// Asker numbers those who wait for blocks, in the order in which they came.
type Asker uint64

// finding is a range of blocks that nobody had. It answers only those who had come when the peers were asked,
// because a holder may have returned since.
type finding struct {
	Range
	lastAsker Asker
}

// NewAsker returns the number of a new follower. No earlier search answers it.
func (s *Store) NewAsker() Asker {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastAsker++
	return s.lastAsker
}

// unasked returns the number up to which blocks are sought when a follower waits for them: those below the base,
// those that were evicted, and all that a producer is known to have published if it is no longer listed.
func (h *history) unasked() uint64 {
	last := max(h.beforeBase.Seq, h.evicted.Seq, h.evictedElsewhere)
	if h.unlisted && h.latest != nil {
		last = max(last, h.latest.Seq)
	}
	return last
}

// SetEvictedElsewhere notes that most peers have closed a history at a number, and lack its last blocks.
func (s *Store) SetEvictedElsewhere(producer ident.Key, last uint64) {
	s.update(func() {
		h := s.edit(producer)
		if last > h.evictedElsewhere {
			h.evictedElsewhere = last
			s.touch(h)
		}
	})
}

// EvictedElsewhere returns the highest number that SetEvictedElsewhere has noted in this run, or zero.
func (s *Store) EvictedElsewhere(producer ident.Key) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.of(producer).evictedElsewhere
}

// findingOf returns the latest finding that covers a number, or the zero one.
func (h *history) findingOf(seq uint64) finding {
	for _, f := range slices.Backward(h.gone) {
		if f.First <= seq && seq <= f.Last {
			return f
		}
	}
	return finding{}
}

// lackingThrough returns the last number, up to a limit, of the hole that begins at seq.
func (h *history) lackingThrough(seq, limit uint64) uint64 {
	if i := h.rangeFrom(seq); i < len(h.ranges) {
		return min(limit, h.ranges[i].First-1)
	}
	return limit
}

// advanceWanted moves the wanted number past the blocks that have arrived, or ends the search.
func (h *history) advanceWanted() {
	if h.wanted != 0 {
		h.wanted = h.firstLacking(h.wanted)
	}
	if h.wanted > h.unasked() || h.wanted != 0 && h.farAhead() {
		h.wanted = 0
	}
}

// farAhead reports whether the search has gone too far beyond the block that was last asked for.
func (h *history) farAhead() bool {
	if h.wanted-h.asked >= readAheadBlocks {
		return true
	}
	var bytes int64
	for _, e := range h.entries[h.search(h.asked):h.search(h.wanted)] {
		bytes += footprint(e.header)
	}
	return bytes >= readAheadBytes
}

// goesFirst reports whether one number is to be sought before another: the one that was sought longest ago, and
// then the lower. A client that keeps asking for the same gap must not keep other streams from their turn.
func (h *history) goesFirst(seq, other uint64) bool {
	return cmp.Or(cmp.Compare(h.findingOf(seq).lastAsker, h.findingOf(other).lastAsker), cmp.Compare(seq, other)) < 0
}

// Want tells the store that a follower waits for a block. If the block is established to be gone,
// it returns the last number of the missing range. Otherwise a block that would not be fetched
// unasked shows up in Wanted.
func (s *Store) Want(asker Asker, producer ident.Key, seq uint64) (last uint64, gone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.of(producer)
	if h.firstLacking(seq) != seq {
		return 0, false
	}
	if f := h.findingOf(seq); asker <= f.lastAsker {
		return h.lackingThrough(seq, f.Last), true
	}
	if seq > h.unasked() {
		return 0, false
	}
	h.advanceWanted()
	if h.wanted == 0 || h.wanted == seq || h.goesFirst(seq, h.wanted) {
		h.wanted, h.asked = seq, seq
	}
	if !h.inWanted {
		h.inWanted = true
		s.wanted = append(s.wanted, h)
	}
	return 0, false
}

// FetchedOnRequest reports whether a block that the store lacks is fetched only if a follower waits for it.
func (s *Store) FetchedOnRequest(producer ident.Key, seq uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return seq <= s.of(producer).unasked()
}

// Hole is a range of blocks that the store lacks. A follower waits for the first.
type Hole struct {
	Producer ident.Key
	Range
	// LastAsker is the newest follower that a search for them answers, if it begins now.
	LastAsker Asker
}

// Wanted returns, for each producer that has one, a hole that followers wait at and that would
// not be filled unasked. The caller fetches from there, or answers with SetGone.
func (s *Store) Wanted() (wanted []Hole) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted = slices.DeleteFunc(s.wanted, func(h *history) bool {
		h.advanceWanted()
		h.inWanted = h.wanted != 0
		if h.inWanted {
			lacking := Range{First: h.wanted, Last: h.lackingThrough(h.wanted, h.unasked())}
			wanted = append(wanted, Hole{h.beforeBase.Producer, lacking, s.lastAsker})
		}
		return !h.inWanted
	})
	return wanted
}

// SetGone records that nobody has the blocks of a hole. It is the only cause of a gap.
// The findings are forgotten at a restart, and by the second Prune after the last.
func (s *Store) SetGone(hole Hole) {
	s.update(func() {
		h := s.edit(hole.Producer)
		h.gone = slices.DeleteFunc(h.gone, func(f finding) bool { return f.First == hole.First })
		h.gone = env.AppendLatest(h.gone, maxFindings, finding{hole.Range, hole.LastAsker})
		h.goneStale = false
		if !slices.Contains(h.givenUp, hole.Range) {
			h.givenUp = env.AppendLatest(h.givenUp, maxFindings, hole.Range)
		}
		h.wanted = 0 // the followers that this does not answer wake up and ask again
		s.touch(h)
	})
}

// ageGone is called by each Prune.
func (h *history) ageGone() {
	if h.goneStale {
		h.gone = nil
	}
	h.goneStale = true
}
