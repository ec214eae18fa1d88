package serve

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// pollRate is how many blocks a second a node that is out of budget asks its contacts about. More lets a sole
	// holder send small blocks sooner, and costs more control traffic during a flood.
	pollRate = 8
	// A block is polled from an age of pollGap, and again after each pollGap while it is asked for, since a first
	// copy may be lost, and so may the disks of those who had the block. What was found is remembered for as long as blocks are kept.
	pollGap = 2 * time.Second
	// maxFree bounds the copies of one block that leave outside the budget, whatever the polls say.
	maxFree = 3
)

// Spread is what a poll of the contacts has found of a block.
type Spread struct {
	Whole   bool         // several have all of it; if so, nothing else is set
	Begun   bool         // one has some of it
	Stripes wire.Stripes // those that several have
}

// firstCopies lets each data stripe of a block leave once outside the budget, if it has not spread. The few
// holders of such a block could otherwise spend all that they have on stripes that others have already.
type firstCopies struct {
	blocks map[block.Ref]*polled
	polls  env.Bucket
}

// polled is what the contacts have said of a block.
type polled struct {
	at    env.Time
	free  int  // bytes sent
	moved bool // some were sent since the poll
	whole bool
	out   wire.Stripes // those that had spread by then, or have been sent since
}

// firstCopy returns the part of a request that is for such stripes, or nil. It starts a poll if one is due.
func (s *Server) firstCopy(h *block.Header, m *wire.Pull, age time.Duration) *wire.Pull {
	now, ref := s.Env.Now(), m.Block
	b := s.first.blocks[ref]
	if b != nil && b.free >= maxFree*max(int(h.Size), block.LeastCounted) {
		return nil
	}
	due := b == nil || now-b.at >= pollGap
	if due && age >= pollGap && s.first.polls.Take(now, 1, pollRate, 2*pollRate) {
		s.Poll(h, 1, func(spread Spread) {
			found := &polled{at: s.Env.Now(), whole: spread.Whole, out: spread.Stripes}
			if earlier := s.first.blocks[ref]; earlier != nil {
				// Stripes that count as spread may all lack the same shreds. Then nothing moves until they leave again.
				if found.free = earlier.free; !earlier.moved && !earlier.whole && !found.whole {
					found.out = wire.NewStripes(h.Layout().Stripes())
				}
			}
			s.first.blocks[ref] = found
		})
	}
	if b == nil || b.whole {
		return nil
	}
	fresh := *m
	fresh.Parts = slices.DeleteFunc(slices.Clone(m.Parts), func(p wire.Part) bool {
		// An Offer does not show the gaps in a stripe, so askers take those only from a holder of the whole block.
		gap := !p.Proof && 2*assembly.Mask(p.Shreds).Count() < h.Layout().StripeLen
		return !gap && b.out.Has(int(p.Stripe)) || int(p.Stripe) >= h.Layout().DataStripes()
	})
	if len(fresh.Parts) == 0 {
		return nil
	}
	return &fresh
}

// grantFirst grants as many of a first copy's stripes as there is room for.
func (s *Server) grantFirst(g *grant, l block.Layout, room int) {
	b, parts := s.first.blocks[g.pull.Block], g.pull.Parts
	for ; len(parts) > 0 && (g.bytes == 0 || g.bytes+partCost(l, parts[0]) <= room); parts = parts[1:] {
		g.bytes += partCost(l, parts[0])
		b.out.Add(int(parts[0].Stripe))
	}
	b.free, b.moved = b.free+g.bytes, true
	s.Env.Add("first_copy_bytes", g.bytes)
}

func (s *Server) forgetFirstCopies() {
	maps.DeleteFunc(s.first.blocks, func(_ block.Ref, b *polled) bool { return s.Env.Now()-b.at >= s.Store.Window()+s.Store.Grace() })
}
