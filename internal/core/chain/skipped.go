package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A base moves on the word of the peers that answer. Their own may lie that high because they began at a checkpoint,
// while the holders are out of reach. So for one window a node fetches what it has skipped, if a peer has it in its window.

// skip is the blocks of one producer that the node has given up on.
type skip struct {
	store.Skip
	name wire.Producer
	// sought is when the node last began to seek some of them, and soughtFrom the first of those.
	sought     env.Time
	soughtFrom uint64
	probe      probe
}

// probe is how a node behind sentries seeks a skip's blocks, from the number first up.
type probe struct {
	first uint64 // zero until it has begun
	asker store.Asker
	// After a search that has not found the first, the next is due a pause later, which doubles up to longestProbePause.
	pause time.Duration
	due   env.Time
	done  bool
}

// longestProbePause is how late a holder may be noticed. Shorter makes a sentry ask all its contacts more often.
const longestProbePause = time.Minute

// skips has the last of each producer.
type skips struct {
	byKey map[ident.Key]*skip
	// inTurn has those with blocks to seek. The node asks about the first maxListed, and moves those to the end each tick.
	inTurn []*skip
}

func (c *Chain) loadSkips() {
	c.skips.byKey = map[ident.Key]*skip{}
	for _, stored := range c.Store.Skips(c.Env.Now()) {
		c.skips.add(stored)
	}
}

func (all *skips) add(blocks store.Skip) {
	s := &skip{Skip: blocks, name: wire.ProducerOf(blocks.Producer)}
	all.byKey[s.Producer] = s
	if s.First <= s.Last {
		all.inTurn = append(all.inTurn, s)
	}
}

// skipOf returns a producer's skip if its deadline has not passed, or nil.
func (c *Chain) skipOf(key ident.Key) *skip {
	if s := c.skips.byKey[key]; s != nil && c.Env.Now() < s.Deadline {
		return s
	}
	return nil
}

// skippedTo reports whether a history has lately been made to begin at a number, by something else than expiry.
func (c *Chain) skippedTo(l *log, first uint64) bool {
	s := c.skipOf(l.key)
	return s != nil && s.Last+1 == first
}

// noteSkip runs before a log's base moves, on peers' word, over the blocks up to a number. The skip is written with
// that base. A new store passes over history as a rule, so it notes one only if all who agree have skipped too.
func (c *Chain) noteSkip(l *log, last uint64) {
	expired := func(cl *claim) bool { return cl.row.hasSay() && c.first(cl) > last && !cl.Skipped }
	if !c.Store.Begun() && slices.ContainsFunc(l.claims, expired) {
		return
	}
	first := l.through + 1
	if earlier := c.skipOf(l.key); earlier != nil && earlier.First <= earlier.Last {
		first = earlier.First
	} else if l.proposal != nil && !l.proposal.stored {
		first = max(first, l.proposal.Seq+1) // the operator wants no earlier block
	}
	c.skips.add(store.Skip{Producer: l.key, First: first, Last: last, Deadline: c.Env.Now() + c.Store.Window()})
}

// noteCheckpointed is noteSkip for the node's own checkpoint. That skip has no blocks to seek.
func (c *Chain) noteCheckpointed(l *log, last uint64) {
	c.skips.add(store.Skip{Producer: l.key, First: last + 1, Last: last, Deadline: c.Env.Now() + c.Store.Window()})
}

// reclaimFrom has the skipped blocks above a fork sought, though a checkpoint spared them. Only their headers
// show which side of it a reader has had.
func (c *Chain) reclaimFrom(l *log, fork uint64) {
	if s := c.skipOf(l.key); s != nil && fork < s.First {
		c.skips.add(store.Skip{Producer: l.key, First: fork, Last: l.base - 1, Deadline: s.Deadline})
	}
}

// turnSkips runs each tick.
func (c *Chain) turnSkips() {
	all := &c.skips
	asked := min(len(all.inTurn), maxListed)
	for _, s := range all.inTurn[:asked] {
		if c.skipOf(s.Producer) == s && s.First <= s.Last {
			all.inTurn = append(all.inTurn, s)
			c.seekThroughSentries(s)
		}
	}
	all.inTurn = all.inTurn[asked:]
}

// withSkips spoils the sums of the parts that have a skip whose turn it is, or a key with an overdue block.
// A peer then tells its heads there, though only its base may differ.
func (c *Chain) withSkips(names ident.Subtree, sums [wire.Parts]uint32) [wire.Parts]uint32 {
	due := c.overdueKeys()
	for _, s := range c.skips.inTurn[:min(len(c.skips.inTurn), maxListed)] {
		due = append(due, s.name)
	}
	for i := range sums {
		within := part(names, i)
		if slices.ContainsFunc(due, func(name wire.Producer) bool { return within.Bits <= uint64(name) && uint64(name) <= within.Last() }) {
			sums[i]++
		}
	}
	return sums
}

// reclaim seeks the skipped blocks that a chosen peer has inside its window, as it would for a stream.
func (c *Chain) reclaim(l *log, r *row, h wire.Head) {
	s, now := c.skipOf(l.key), c.Env.Now()
	if s == nil || !r.chosen {
		return
	}
	first := max(s.First, h.Start)
	lacking := first
	if held, found := c.Store.RangeFrom(l.key, first); found && held.First <= first {
		lacking = held.Last + 1
	}
	switch {
	case first > s.Last:
	case lacking > s.Last:
		s.Last = first - 1 // once they are pruned, they must not be fetched again
	case lacking == s.soughtFrom && now-s.sought < goneAfter:
	case lacking <= h.Through && c.Store.FetchedOnRequest(l.key, lacking):
		s.sought, s.soughtFrom = now, lacking
		c.Store.Want(c.Store.NewAsker(), l.key, lacking)
	}
}

// seekThroughSentries has sentries fetch skipped blocks, since their heads cannot show what lies below their own base.
// It goes down from the last in steps that double, and ends at a block that is past the window.
func (c *Chain) seekThroughSentries(s *skip) {
	l, p, now := c.log(s.Producer), &s.probe, c.Env.Now()
	if !c.Table.BehindSentries() || p.done || now < p.due || l == nil || !c.Store.FetchedOnRequest(s.Producer, s.Last) {
		return
	}
	p.first = cmp.Or(p.first, s.Last)
	if p.asker == 0 {
		p.asker = c.Store.NewAsker()
	}
	for seq := p.first; seq <= s.Last; {
		if held, found := c.Store.RangeFrom(s.Producer, seq); found && held.First <= seq {
			seq = held.Last + 1
			continue
		}
		last, gone := c.Store.Want(p.asker, s.Producer, seq)
		if !gone {
			return
		}
		seq = last + 1
	}
	held, found := c.Store.RangeFrom(s.Producer, p.first)
	switch {
	case found && held.First <= s.Last && !c.inWindow(l, max(held.First, p.first)):
		p.done = true
	case !found || held.First > p.first: // its holders may be out of reach
		p.pause = min(max(2*p.pause, answerWait), longestProbePause)
		p.due, p.asker = now+p.pause, 0
	case p.first <= s.First:
		p.done = true
	default:
		p.first -= min(p.first-s.First, max(nextInLine, s.Last+1-p.first))
	}
}
