package serve

import (
	"maps"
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
	Whole   bool         // several have all of it; if so, only Few may be set too
	Few     bool         // they are few among all contacts, and not most of them
	Begun   bool         // one has some of it
	Stripes wire.Stripes // those that several have
}

// firstCopies gets a block out that has not spread. Askers cannot know what others have asked for, so its few holders would
// spend their uplinks and budgets on stripes that are out already. Each other data stripe goes first, and outside the budget.
type firstCopies struct {
	blocks map[block.Ref]*polled
	polls  env.Bucket
	// scarceUntil is how long other blocks are taken to be as scarce as the one that was polled last.
	scarceUntil env.Time
	askedUntil  env.Time // see SendsFirstCopies
}

// polled is what the contacts have said of a block.
type polled struct {
	layout block.Layout // since two blocks can share a Ref
	at     env.Time
	free   int  // bytes sent
	moved  bool // some were sent since the poll
	whole  bool // at more than a few
	// rare says that it is not even whole at several. Only then does a first copy go ahead of catch-up, and outside the budget.
	rare  bool
	outAt env.Time     // when a stripe last left for the first time
	out   wire.Stripes // those that had spread by then, or have been sent since
}

// pollIfDue has the contacts asked about a block of which this node cannot send all that it is asked for.
func (s *Server) pollIfDue(h *block.Header, ref block.Ref, age time.Duration) {
	now, b := s.Env.Now(), s.first.blocks[ref]
	if age < pollGap || b != nil && now-b.at < pollGap {
		return
	}
	if b == nil && now < s.first.scarceUntil { // much of it would leave twice while the poll lasts
		s.first.blocks[ref] = &polled{layout: h.Layout(), at: now - pollGap, moved: true, out: wire.NewStripes(h.Layout().Stripes())}
	}
	if s.first.polls.Take(now, 1, pollRate, 2*pollRate) {
		s.Poll(h, 1, func(spread Spread) { s.notePoll(h.Layout(), ref, spread) })
	}
}

func (s *Server) notePoll(l block.Layout, ref block.Ref, spread Spread) {
	found := &polled{layout: l, at: s.Env.Now(), whole: spread.Whole && !spread.Few, rare: !spread.Whole, out: spread.Stripes}
	if found.out == nil {
		found.out = wire.NewStripes(l.Stripes())
	}
	if earlier := s.first.blocks[ref]; earlier != nil {
		found.follow(earlier)
	}
	if s.first.blocks[ref], s.first.scarceUntil = found, found.at+pollGap; found.whole {
		s.first.scarceUntil = 0
	}
}

// follow has a poll take over from the one before it.
func (b *polled) follow(earlier *polled) {
	switch b.free, b.outAt = earlier.free, earlier.outAt; {
	case b.whole || earlier.whole:
	case !earlier.moved: // stripes that count as spread may all lack the same shreds, and then have to leave again
		b.out = wire.NewStripes(b.layout.Stripes())
	case b.layout == earlier.layout && (!earlier.allOut() || b.at-b.outAt < pollGap/2): // none leaves twice before each has left and had time to spread
		for i := range b.out {
			b.out[i] |= earlier.out[i]
		}
	}
}

func (b *polled) allOut() bool {
	for stripe := range b.layout.DataStripes() {
		if !b.out.Has(stripe) {
			return false
		}
	}
	return true
}

// unspread returns what is known of a block that a poll has lately found not to have spread, or nil.
func (s *Server) unspread(h *block.Header, ref block.Ref) *polled {
	b := s.first.blocks[ref]
	if b == nil || b.layout != h.Layout() || b.whole || s.Env.Now()-b.at > 2*pollGap || b.free >= maxFree*max(int(h.Size), block.LeastCounted) {
		return nil
	}
	return b
}

// firstCopy returns the parts of a request that are not out yet. In place of each that is, it has another data stripe
// if the node has the whole block: the asker lacks that too.
func (b *polled) firstCopy(l block.Layout, asked []wire.Part, whole bool) (parts []wire.Part) {
	named := wire.NewStripes(l.Stripes())
	for _, p := range asked {
		named.Add(int(p.Stripe))
	}
	next, spare := 0, wire.MaxPulled-shredsOf(asked)
	for _, p := range asked {
		// An Offer does not show the gaps in a stripe, so askers take those from a holder of the whole block.
		gap := !p.Proof && 2*assembly.Mask(p.Shreds).Count() < l.StripeLen
		if int(p.Stripe) < l.DataStripes() && (gap || !b.out.Has(int(p.Stripe))) {
			parts = append(parts, p)
			continue
		}
		for whole && next < l.DataStripes() && (b.out.Has(next) || named.Has(next)) {
			next++
		}
		if spare += assembly.Mask(p.Shreds).Count(); whole && next < l.DataStripes() && spare >= l.StripeLen {
			parts = append(parts, wire.Part{Stripe: uint16(next), Shreds: 1<<l.StripeLen - 1, Proof: true})
			next, spare = next+1, spare-l.StripeLen
		}
	}
	return parts
}

// sent notes the stripes of an answer of so many bytes.
func (b *polled) sent(now env.Time, l block.Layout, parts []wire.Part, bytes int) {
	for _, p := range parts {
		if bytes -= partCost(l, p); bytes >= 0 && !b.out.Has(int(p.Stripe)) {
			b.out.Add(int(p.Stripe))
			b.outAt = now
		}
	}
}

// unsent takes back what sent has noted for an answer that has not left whole.
func (s *Server) unsent(g *grant) {
	if b := s.first.blocks[g.pull.Block]; b != nil && !b.whole {
		for _, p := range g.parts(b.layout) {
			b.out.Remove(int(p.Stripe))
		}
	}
}

func (s *Server) forgetFirstCopies() {
	maps.DeleteFunc(s.first.blocks, func(_ block.Ref, b *polled) bool { return s.Env.Now()-b.at >= s.Store.Window()+s.Store.Grace() })
}

// SendsFirstCopies reports whether the node has lately been asked for a block that has not spread.
func (s *Server) SendsFirstCopies() bool { return s.Env.Now() < s.first.askedUntil }
