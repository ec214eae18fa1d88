package store

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A wall clock that has stood still during a stop makes old blocks look fresh. The node's peers know better: if they had its
// blocks at the stop, and have since pruned the next one too, all of those have expired. See journal/bugs/slow-clock-revives-expired-blocks.md.

// SetInTouch says whether the node is up to date with most of the peers that it remembers. The next change of the heads writes that.
func (s *Store) SetInTouch(inTouch bool) { s.inTouch.Store(inTouch) }

// noteTouch copies that to the run. The caller holds writing.
func (s *Store) noteTouch() {
	last, inTouch := len(s.index.runs)-1, s.inTouch.Load()
	if s.opts.Wall.IsZero() || s.index.runs[last].InTouch == inTouch {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index.runs = slices.Clone(s.index.runs)
	s.index.runs[last].InTouch, s.index.runUnwritten = inTouch, true
}

// Outlives reports whether peers whose histories begin at a base have pruned the block after all that this store had of a
// producer at its last stop, in touch with them, while the last of those counts as inside the window here.
func (s *Store) Outlives(producer ident.Key, base uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	x, h := s.index, s.index.of(producer)
	if !x.stoppedInTouch || len(x.runs) < 2 || base < 2 {
		return false
	}
	earlier := func(e *entry) bool { return e.Saved <= x.runs[len(x.runs)-1].Clock }
	last, next := h.entries.lastBelow(base-1), h.entries.firstFrom(base-1)
	return last != nil && earlier(last) && x.ageWithDowntime(last) <= x.window && (next == nil || !earlier(next))
}

// SetOutlived records, for some producers, a base that Outlives their blocks from before this run.
// Those then have a Downtime of the whole retention at least, which expires nothing here.
func (s *Store) SetOutlived(bases map[ident.Key]uint64) error {
	return s.write(func() error {
		state := s.heads()
		state.Runs = slices.Clone(s.index.runs)
		stopped, all := &state.Runs[len(state.Runs)-2], map[ident.Key]uint64{}
		maps.Copy(all, stopped.Outlived)
		maps.Copy(all, bases)
		stopped.Outlived = all
		return s.writeHeads(state)
	})
}

// leastDowntime returns the downtime that peers have shown a block to have.
func (x *index) leastDowntime(e *entry) time.Duration {
	for i := len(x.runs) - 1; i > 0 && e.Saved <= x.runs[i].Clock; i-- {
		if e.Header.Seq < x.runs[i-1].Outlived[e.Header.Producer] {
			return x.retention
		}
	}
	return 0
}
