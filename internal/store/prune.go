package store

import (
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
)

const (
	// leastHold is how long a block stays that was already old when it came, so that followers
	// see it. A false age from a peer can do no worse.
	leastHold = 5 * time.Minute
	// clockInterval bounds the time that a crash takes off the ages in an idle store.
	clockInterval = 5 * time.Minute
)

// Prune drops each producer's oldest blocks once they are past the window and the grace, raises
// its floor, and deletes the segments that hold nothing any more. Blocks that a consumer has not
// acknowledged stay, and so do those after a position in keep. It frees space on a full disk too.
func (s *Store) Prune(now env.Time, keep ...Position) error {
	return s.write(func() error {
		s.clock = max(s.clock, s.epoch+now)
		var dead []*segment
		s.update(func() {
			for _, producer := range s.producers {
				h := s.histories[producer]
				s.dropThrough(h, min(s.expired(h), s.released(producer, keep)))
				h.ageGone()
			}
			s.conflicts = slices.DeleteFunc(s.conflicts, func(c Conflict) bool {
				return len(s.of(c.Producer).versions(c.Seq)) == 0
			})
			dead = slices.DeleteFunc(slices.Clone(s.segments), func(g *segment) bool { return g.live > 0 })
		})
		var err error
		if len(dead) > 0 || len(s.segments) > 0 && s.clock-s.onDisk >= clockInterval {
			err = s.writeHeads(s.heads())
		}
		for _, g := range dead {
			// If the heads could not be written, a crash may lower floors, but loses no header.
			if s.holdsLatest(g) {
				continue
			}
			if g == s.lastSegment() {
				s.seal()
			}
			err = errors.Join(err, s.removeSegment(g))
		}
		return err
	})
}

// expired returns the number up to which a producer's blocks are past retention.
func (s *Store) expired(h *history) uint64 {
	retention := s.opts.Window + s.opts.Grace
	var through, overdue uint64
	for i, e := range h.entries {
		seq, held := e.header.Seq, s.clock-e.saved
		// Time spent here carries the floor over a hole. An age that a peer told counts only for
		// the block itself, so it never does.
		next := (i == 0 || h.entries[i-1].header.Seq == through) && seq <= max(through, h.floor.Seq)+1
		if held >= retention || next && held >= min(leastHold, retention) && e.ageAt(s.clock) >= retention {
			through = seq
		}
		if held >= 2*retention {
			overdue = seq
		}
	}
	// A number that was used again is younger than those above it. They stay with it, so that history
	// has no hole, but only so long: a producer could otherwise keep all its blocks alive.
	for _, e := range h.entries[h.search(h.floor.Seq+1):] {
		if e.header.Seq > through {
			break
		}
		if e.ageAt(s.clock) < retention {
			return max(e.header.Seq-1, overdue)
		}
	}
	return through
}

// released returns the number up to which nobody has a claim on a producer's blocks.
func (s *Store) released(producer ident.Key, keep []Position) uint64 {
	through := uint64(MaxSeq)
	for _, c := range s.consumers {
		through = min(through, c.Acked.At(producer).Seq)
	}
	for _, p := range keep {
		if p.Producer == producer {
			through = min(through, p.Seq)
		}
	}
	return through
}

func (s *Store) dropThrough(h *history, seq uint64) {
	dropped := h.entries[:h.search(seq+1)]
	if len(dropped) == 0 {
		return
	}
	for _, e := range dropped {
		s.release(e)
	}
	if last := dropped[len(dropped)-1].header; last.Seq > h.floor.Seq {
		h.floor.Seq, h.floor.Hash = last.Seq, last.Hash
		if len(h.versions(last.Seq)) > 1 {
			h.floor.Hash = ident.Hash{}
		}
	}
	h.deleteThrough(seq)
}

func (s *Store) holdsLatest(g *segment) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.producers, func(p ident.Key) bool { return s.histories[p].latestIn == g })
}
