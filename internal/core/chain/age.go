package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A header carries no time, so a block's age is the word of peers. It is saved with the block and decides when
// the block expires. So a great age is checked with a second peer before the save, and the lower one counts.

const (
	// minorAge is the greatest age that is taken on one peer's word. A liar can shorten the window by this much.
	// Lower makes a node list headers twice after shorter outages.
	minorAge = time.Minute
	// ageTries is how many rounds of questions, listRetry apart, the other peers get. More are safer on a
	// lossy link, and delay catch-up from a sole holder for longer.
	ageTries = 10
	// ageBatching lets the datagrams of one answer arrive, so that one List covers them all.
	ageBatching = 5 * time.Millisecond
)

// ageDoubt is an age that only one peer has given. The block is fetched meanwhile, and is not saved.
type ageDoubt struct {
	source *peer.Peer
	tries  int
	due    env.Time
}

// ageChecks is the producers that have awaited blocks with an ageDoubt.
type ageChecks struct {
	logs  []*log
	timer *env.Timer
}

// noteAge follows a peer's giving the age of an awaited block. first says that the header came with it.
func (c *Chain) noteAge(w *want, from *peer.Peer, first bool) {
	switch {
	case first && w.noted-w.Born > minorAge:
		w.doubt = &ageDoubt{source: from}
		if !w.log.agesInDoubt {
			w.log.agesInDoubt = true
			c.ageChecks.logs = append(c.ageChecks.logs, w.log)
		}
		c.ageChecks.timer.Within(ageBatching)
	case w.doubt != nil && w.doubt.checkedBy(c.table.byPeer[from]):
		w.doubt = nil
	}
}

// checkedBy reports whether a row's peer counts as a second source. The row may be nil.
func (d *ageDoubt) checkedBy(r *row) bool {
	return r != nil && r.chosen && r.peer.Key != d.source.Key
}

// checkAges asks about the ages in doubt, and has the blocks saved for which there is nobody to ask.
func (c *Chain) checkAges() {
	c.ageChecks.logs = slices.DeleteFunc(c.ageChecks.logs, func(l *log) bool {
		l.agesInDoubt = c.checkAgesOf(l)
		return !l.agesInDoubt
	})
	if len(c.ageChecks.logs) > 0 {
		c.ageChecks.timer.Within(reviewEvery)
	}
	c.saveNext()
}

// checkAgesOf reports whether some of a producer's ages are still in doubt.
func (c *Chain) checkAgesOf(l *log) (inDoubt bool) {
	now := c.Env.Now()
	var due []*want
	for _, w := range l.wants {
		if w.doubt != nil && now >= w.doubt.due {
			due = append(due, w)
		}
	}
	for len(due) > 0 {
		first := due[0]
		holder := c.secondHolder(l, first)
		if first.doubt.tries >= ageTries || holder == nil && c.knowsHolders() {
			first.doubt = nil
			due = due[1:]
			continue
		}
		span := wire.Span{First: first.Header.Seq, Last: first.Header.Seq}
		for len(due) > 0 && due[0].doubt.source == first.doubt.source && due[0].Header.Seq < span.First+maxEntries {
			span.Last = due[0].Header.Seq
			due[0].doubt.tries++
			due[0].doubt.due = now + listRetry
			due = due[1:]
		}
		if holder != nil {
			c.requestHeaders(l, holder, 0, []wire.Span{span}, false)
		} else if !c.starting() {
			c.alarm()
		}
	}
	return slices.ContainsFunc(l.wants, func(w *want) bool { return w.doubt != nil })
}

// secondHolder draws a peer that claims a block and can check its age, or returns nil.
func (c *Chain) secondHolder(l *log, w *want) *peer.Peer {
	var holders []*peer.Peer
	for _, cl := range l.claims {
		covers := cl.Base <= w.Header.Seq && w.Header.Seq <= cl.last()
		if covers && cl.row.state < silent && w.doubt.checkedBy(cl.row) {
			holders = append(holders, cl.row.peer)
		}
	}
	return c.pick(holders)
}

// knowsHolders reports whether enough peers have answered for the claims to show who holds a block.
func (c *Chain) knowsHolders() bool {
	if c.starting() {
		return c.informed() || c.Table.Joined() && c.table.count((*row).untried) == 0
	}
	return c.table.count((*row).hasSay) >= min(panel, len(c.contacts()))
}
