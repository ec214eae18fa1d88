package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Blocks that were dropped early, because their key had left the list, show in heads as a hole. No base moves over
// them: they have not expired, so a receipt must not pass them over, and a node that is away may still have them.

// noteEviction keeps a head that shows more of a closed history than this node knows of.
func (c *Chain) noteEviction(l *log, r *row, h wire.Head) {
	if !r.chosen || !h.Closed || h.Through >= h.Base || h.Top <= max(h.Through, l.through) || c.Store.FetchedOnRequest(l.key, h.Top) {
		return
	}
	if l.evictionReports == nil {
		l.evictionReports = map[*row]uint64{}
		c.table.evicted = append(c.table.evicted, l)
	}
	l.evictionReports[r] = h.Top
}

// reviewEvictions comes before a new store's bases are settled, since its streams start with those.
func (c *Chain) reviewEvictions() {
	c.table.evicted = slices.DeleteFunc(c.table.evicted, c.weighReports)
}

// weighReports lets streams ask for the blocks that most peers know of and lack. It reports whether no report is left.
func (c *Chain) weighReports(l *log) (done bool) {
	var tops []uint64
	for r, top := range l.evictionReports {
		if r.state == dropped {
			delete(l.evictionReports, r)
		} else if r.hasSay() {
			tops = append(tops, top)
		}
	}
	most := max(c.table.count((*row).hasSay), min(several, len(c.contacts())))/2 + 1
	if len(tops) >= most && c.informed() {
		slices.Sort(tops)
		top := tops[len(tops)-most]
		c.Store.SetEvictedElsewhere(l.key, top)
		if l.former && top > l.end { // a peer that has kept those blocks may serve them
			l.end, l.endTip = top, 0
			c.saveEnding(l)
		}
		clear(l.evictionReports)
	}
	if len(l.evictionReports) == 0 {
		l.evictionReports = nil
	}
	return l.evictionReports == nil
}
