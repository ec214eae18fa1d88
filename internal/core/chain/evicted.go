package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// evictions is what the node has yet to settle about blocks that were dropped early, because their key had left the list.
// Heads show those as a hole and not as a higher base, so the search for a base never gives them up.
type evictions struct {
	reported []*log // those with evictionReports
	relisted []*log // those with an evictedAsker
}

// noteEviction keeps a head that shows more of a closed history than this node knows of.
func (c *Chain) noteEviction(l *log, r *row, h wire.Head) {
	e := &c.table.evictions
	if !r.chosen || !h.Closed || h.Top <= max(h.Through, l.through) || c.Store.FetchedOnRequest(l.key, h.Top) {
		return
	}
	if l.evictionReports == nil {
		l.evictionReports = map[*row]uint64{}
		e.reported = append(e.reported, l)
	}
	l.evictionReports[r] = h.Top
}

// reviewEvictions runs each tick.
func (c *Chain) reviewEvictions() {
	e := &c.table.evictions
	e.reported = slices.DeleteFunc(e.reported, c.weighReports)
	e.relisted = slices.DeleteFunc(e.relisted, c.seekEvicted)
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
		c.Store.SetEvictedElsewhere(l.key, tops[len(tops)-most])
		clear(l.evictionReports)
	}
	if len(l.evictionReports) == 0 {
		l.evictionReports = nil
	}
	return l.evictionReports == nil
}

// noteRelisted has the blocks sought that the node evicted, if their key may publish again.
func (c *Chain) noteRelisted(l *log) {
	if l.evictedAsker == 0 && !l.closed() && c.Store.LastEvicted(l.key).Seq > l.through {
		l.evictedAsker = c.Store.NewAsker()
		c.table.evictions.relisted = append(c.table.evictions.relisted, l)
	}
}

// seekEvicted moves a base over the evicted blocks that nobody has, or no later block could be confirmed.
// It reports whether none is lacking any more.
func (c *Chain) seekEvicted(l *log) (done bool) {
	evicted := c.Store.LastEvicted(l.key)
	if l.closed() || evicted.Seq <= l.through {
		l.evictedAsker = 0
		return true
	}
	last, gone := c.Store.Want(l.evictedAsker, l.key, l.through+1)
	if !gone {
		return false
	}
	l.newBase = &evicted
	if last < evicted.Seq {
		l.newBase = &store.Position{Producer: l.key, Seq: last}
	}
	c.refresh(l)
	c.saveSoon(l)
	return false
}
