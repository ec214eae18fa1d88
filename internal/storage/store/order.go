package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

// maxRuns bounds the runs that are remembered, each of which saved a block that is still held. Blocks of
// earlier ones are taken to be of the oldest.
const maxRuns = 1024

// clockSlack is how far the wall clock may lose on the store's in one run before it counts as set back.
const clockSlack = time.Second

// run is a time for which the store was open. The wall clock tells how long it was closed between
// two, which no block's retention depends on.
type run struct {
	Clock time.Duration `json:"clock_ns"` // the store's, at Open
	Wall  time.Time     `json:"wall"`
	// Window is the run's, and Reach is Store.Reach at Open. Earlier releases left both out.
	Window time.Duration `json:"window_ns,omitempty"`
	Reach  time.Duration `json:"reach_ns,omitempty"`
}

// Reach returns the age up to which this store has not let blocks go. That is the window, unless the window has lately
// been made longer: what had left the shorter one stays expired.
func (s *Store) Reach(now env.Time) time.Duration {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.opts.Wall.IsZero() {
		return s.opts.Window
	}
	r := s.index.runs[len(s.index.runs)-1]
	return min(r.Window, r.Reach+max(0, s.epoch+now-r.Clock))
}

// beginRun also forgets the runs that saved no held block. That changes no block's downtime: the time
// between the runs on either side takes in theirs.
func (x *index) beginRun(wall time.Time) {
	saved := make([]bool, len(x.runs))
	for _, h := range x.inOrder {
		for _, e := range h.entries {
			after, _ := slices.BinarySearchFunc(x.runs, e.Saved, func(r run, clock time.Duration) int { return cmp.Compare(r.Clock, clock) })
			if len(saved) > 0 {
				saved[max(0, after-1)] = true
			}
		}
	}
	var kept []run
	for i, r := range x.runs {
		if saved[i] {
			kept = append(kept, r)
		}
	}
	reach := x.window
	if len(x.runs) > 0 {
		last := x.runs[len(x.runs)-1]
		x.lastStop = max(0, min(wall.Sub(last.Wall), blocklog.MaxAge)-(x.clock-last.Clock))
		if last.Window > 0 {
			reach = min(reach, min(last.Window, last.Reach+x.clock-last.Clock)+x.lastStop)
		}
	}
	x.runs = env.AppendLatest(kept, maxRuns, run{x.clock, wall.UTC(), x.window, reach})
	x.runUnwritten = true
}

// LastStop returns for how long the store was closed before this run, by the wall clock, or zero if it cannot tell.
func (s *Store) LastStop() time.Duration { return s.index.lastStop }

// downtime returns how long the store was closed before a reading of its clock.
func (x *index) downtime(clock time.Duration) (total time.Duration) {
	for i := 1; i < len(x.runs) && x.runs[i].Clock < clock; i++ {
		before, r := x.runs[i-1], x.runs[i]
		total += max(0, min(r.Wall.Sub(before.Wall), blocklog.MaxAge)-(r.Clock-before.Clock))
	}
	return total
}

// Downtime returns the time since a held block was published that its Age leaves out: that for which this
// store, or one that the block came through, was closed. Only wall clocks have measured it.
func (s *Store) Downtime(h *block.Header) time.Duration {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if e := s.index.of(h.Producer).find(h); e != nil {
		return e.Downtime + s.index.downtime(env.Never) - s.index.downtime(e.Saved)
	}
	return 0
}

// KnowsDowntime reports whether the wall clock has measured every stop since a held block was saved. It has
// not if the journal was lost meanwhile, or if it went back.
func (s *Store) KnowsDowntime(h *block.Header) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	e := s.index.of(h.Producer).find(h)
	if e == nil || len(s.index.runs) == 0 || e.Saved <= s.index.runs[0].Clock {
		return false
	}
	for i := len(s.index.runs) - 1; i > 0 && s.index.runs[i].Clock >= e.Saved; i-- {
		before, r := s.index.runs[i-1], s.index.runs[i]
		if r.Wall.Sub(before.Wall) < r.Clock-before.Clock-clockSlack {
			return false
		}
	}
	return true
}

// published returns when a block was, on a clock that goes on while the store is closed.
func (x *index) published(e *entry) time.Duration {
	return e.Saved + x.downtime(e.Saved) - e.Age - e.Downtime
}

// Order is a block's place among those of all producers: by the time of its publishing, as far as this
// node knows it, and then by its saving.
type Order struct {
	published time.Duration
	saved     uint64
}

// Compare puts the earlier block first.
func (o Order) Compare(other Order) int {
	return cmp.Or(cmp.Compare(o.published, other.published), cmp.Compare(o.saved, other.saved))
}

// Order returns the place of a held block.
func (s *Store) Order(h *block.Header) Order {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if e := s.index.of(h.Producer).find(h); e != nil {
		return Order{s.index.published(e), e.serial}
	}
	return Order{}
}
