package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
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
	// Step is how far the wall clock was set forward during the run.
	Step time.Duration `json:"step_ns,omitempty"`
	// InTouch and Outlived are what SetInTouch has recorded during the run, and SetOutlived after it.
	InTouch  bool                 `json:"in_touch,omitempty"`
	Outlived map[ident.Key]uint64 `json:"outlived,omitempty"`
}

// stopBefore returns the time between a run and a later one, which is negative if the wall clock went back. Nothing shows
// whether that was right before a step or after it, so the shorter stop counts.
func (r run) stopBefore(next run) time.Duration {
	return min(next.Wall.Add(min(0, next.Step)).Sub(r.Wall.Add(max(0, r.Step))), blocklog.MaxAge) - (next.Clock - r.Clock)
}

// noteStep writes down that the wall clock has been set, if it has. The caller holds writing.
func (s *Store) noteStep() {
	if s.opts.Stepped == nil {
		return
	}
	last, step := len(s.index.runs)-1, s.opts.Stepped()
	if (step - s.index.runs[last].Step).Abs() <= clockSlack {
		return
	}
	s.mu.Lock()
	s.index.runs = slices.Clone(s.index.runs)
	s.index.runs[last].Step, s.index.runUnwritten = step, true
	s.mu.Unlock()
	_ = s.writeHeads(s.heads()) // the next change of the heads tries again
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
		for e := range h.entries.visit(0, noEnd) {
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
		x.stoppedInTouch = last.InTouch
		x.lastStop = max(0, last.stopBefore(run{Clock: x.clock, Wall: wall}))
		if last.Window > 0 {
			reach = min(reach, min(last.Window, last.Reach+x.clock-last.Clock)+x.lastStop)
		}
	}
	x.runs = env.AppendLatest(kept, maxRuns, run{Clock: x.clock, Wall: wall.UTC(), Window: x.window, Reach: reach})
	x.runUnwritten = true
}

// LastStop returns for how long the store was closed before this run, by the wall clock, or zero if it cannot tell.
func (s *Store) LastStop() time.Duration { return s.index.lastStop }

// downtime returns how long the store was closed before a reading of its clock.
func (x *index) downtime(clock time.Duration) (total time.Duration) {
	for i := 1; i < len(x.runs) && x.runs[i].Clock < clock; i++ {
		total += max(0, x.runs[i-1].stopBefore(x.runs[i]))
	}
	return total
}

func (x *index) downtimeOf(e *entry) time.Duration {
	return max(e.Downtime+x.downtime(env.Never)-x.downtime(e.Saved), x.leastDowntime(e))
}

// ageWithDowntime returns a block's age by the wall clock.
func (x *index) ageWithDowntime(e *entry) time.Duration { return e.AgeAt(x.clock) + x.downtimeOf(e) }

// Downtime returns the time since a held block was published that its Age leaves out: that for which this
// store, or one that the block came through, was closed. Only wall clocks have measured it.
func (s *Store) Downtime(h *block.Header) time.Duration {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if e := s.index.of(h.Producer).find(h); e != nil {
		return s.index.downtimeOf(e)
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
		if s.index.runs[i-1].stopBefore(s.index.runs[i]) < -clockSlack {
			return false
		}
	}
	return true
}

// boundDowntime keeps a new block from being older than its parent, since its holders' wall clocks may have been wrong.
// The same goes for a rival, unless that is a replacement. The block may truly be older, but readers then only get one sibling more.
func (s *Store) boundDowntime(e *entry) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h, seq := s.index.of(e.Header.Producer), e.Header.Seq
	for _, other := range slices.Concat(h.versions(seq-1), h.versions(seq)) {
		parent := other.Header.Seq < seq && e.Header.Follows(other.Header)
		rival := other.Header.Seq == seq && other.Header.Hash != e.Header.Hash && !other.Header.Replaces
		if early := s.index.published(other) - s.index.published(e); early > 0 && (parent || rival) {
			e.Downtime = max(0, e.Downtime-early)
		}
	}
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
