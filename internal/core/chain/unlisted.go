package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const maxUnlisted = 16

// unlisted is producers that this node's lists lack, and of which peers hold blocks inside the window.
type unlisted []*stranger

type stranger struct {
	name         wire.Producer
	key          ident.Key // zero until a genuine header has shown it
	since, heard env.Time  // its first report and its latest
	reports      []report
}

// report is a peer's head of a stranger.
type report struct {
	row   *row
	head  wire.Head
	heard env.Time
}

func (u unlisted) find(name wire.Producer) *stranger {
	if i := slices.IndexFunc(u, func(s *stranger) bool { return s.name == name }); i >= 0 {
		return u[i]
	}
	return nil
}

// noteUnlisted takes the head of a producer that is not listed here.
func (c *Chain) noteUnlisted(r *row, h wire.Head) {
	c.seekExcluded(r, h)
	s, own := c.unlisted.find(h.Producer), c.producers.byName[h.Producer]
	nothingNew := c.keeps(own) && h.Top <= own.top && h.Through <= own.through && h.Counted <= own.held() && !c.showsSibling(own, &h)
	if !r.chosen && s == nil || h.Closed || nothingNew || h.Start > h.Top || s == nil && len(c.unlisted) == maxUnlisted {
		return
	}
	if s == nil {
		if s = (&stranger{name: h.Producer, since: r.heard}); own != nil {
			s.key = own.key
		}
		c.unlisted = append(c.unlisted, s)
	}
	s.heard = r.heard
	s.reports = append(slices.DeleteFunc(s.reports, func(old report) bool { return old.row == r }), report{r, h, r.heard})
	if s.key == (ident.Key{}) {
		c.Uplink.Send(r.peer, wire.Control, &wire.List{Producer: s.name, Spans: []wire.Span{{First: h.Top, Last: h.Top}}})
	}
	c.reviewer.Within(reviewEvery)
}

// identify takes a peer's headers of an unlisted producer. They show its key, or if that is known, which blocks the node goes without.
func (c *Chain) identify(from *peer.Peer, m *wire.Headers) {
	s, own := c.unlisted.find(m.Producer), c.producers.byName[m.Producer]
	switch {
	case own != nil && c.charge(from, requestCost):
		c.noteExcluded(own, from, m.Entries)
		if s != nil {
			s.key = own.key
		}
	case s != nil && s.key != ident.Key{}:
	case s == nil || len(m.Entries) == 0 || !c.charge(from, requestCost):
		c.Env.Count("drop_headers_unwelcome")
	case wire.ProducerOf(m.Entries[0].Header.Producer) == s.name && c.genuineFrom(from, &m.Entries[0].Header):
		s.key = m.Entries[0].Header.Producer
	}
}

// reviewUnlisted drops the reports that no longer stand.
func (c *Chain) reviewUnlisted() {
	c.unlisted = slices.DeleteFunc(c.unlisted, func(s *stranger) bool {
		s.reports = slices.DeleteFunc(s.reports, func(r report) bool { return r.row.state == dropped || r.heard < r.row.asOf })
		return len(s.reports) == 0 && c.Env.Now()-s.heard > freshFor // since must outlast the emptying of the table
	})
}

// adoptListed turns the reports of producers that have joined the lists into claims.
func (c *Chain) adoptListed() {
	c.reviewUnlisted()
	c.unlisted = slices.DeleteFunc(c.unlisted, func(s *stranger) bool {
		_, listed := c.listed(s.name)
		for _, r := range s.reports {
			if listed {
				c.noteHead(r.row, r.head, true)
			}
		}
		return listed
	})
}

// keeps reports whether the node still has what it saved of a key that it no longer lists. l may be nil.
func (c *Chain) keeps(l *log) bool {
	if l == nil {
		return false
	}
	_, evicted := c.Store.Evicted(l.key)
	return !evicted
}

// settled reports whether a peer has long held a stranger's block that this node lacks.
func (c *Chain) settled(s *stranger, h wire.Head) bool {
	own := c.producers.byName[s.name]
	return h.Start <= h.Counted && (!c.keeps(own) || own.lacksLongHeld(&h) || h.Counted > own.held() ||
		(h.Top > own.top || c.showsSibling(own, &h)) && c.Env.Now()-s.since >= settleTime)
}

// unlistedKeys returns the active producers that the lists lack, on the word of two peers or the only one that answers.
func (c *Chain) unlistedKeys() (keys []ident.Key) {
	c.reviewUnlisted()
	for _, s := range c.unlisted {
		if s.key != (ident.Key{}) && count(s.reports, func(r report) bool { return r.row.chosen }) >= max(1, min(2, c.table.count((*row).hasSay))) {
			keys = append(keys, s.key)
		}
	}
	return keys
}
