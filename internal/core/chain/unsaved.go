package chain

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// shownTo is how many peers are told of unsaved blocks after each failed write. More reaches
// a given one sooner, and costs a datagram each.
const shownTo = 8

// showUnsaved sends the headers of a few blocks that wait for a failing disk to neighbours behind NAT, which can then pull them.
// No head names such a block. But two nodes behind NAT may have no peer in common whose disk works.
func (c *Chain) showUnsaved() {
	now := c.Env.Now()
	// A header of a closed history would count as a witness that the block is held.
	waiting := slices.DeleteFunc(slices.Clone(c.saver.queue), func(w *want) bool { return w.log.closed() })
	if len(waiting) == 0 {
		return
	}
	shown := map[block.Ref]env.Time{}
	for _, w := range waiting {
		shown[w.Ref] = c.saver.shown[w.Ref]
	}
	c.saver.shown = shown
	slices.SortStableFunc(waiting, func(a, b *want) int { return cmp.Compare(shown[a.Ref], shown[b.Ref]) })
	l := waiting[0].log
	m := &wire.Headers{Producer: l.name}
	for _, w := range waiting {
		if w.log == l && len(m.Entries) < entriesPerDatagram {
			shown[w.Ref] = now
			m.Entries = append(m.Entries, wire.Entry{Header: *w.Header, AgeMs: inMs(now - w.Born), DownMs: inMs(w.Downtime)})
		}
	}
	for _, p := range c.sample(c.neighbours(), shownTo, func(p *peer.Peer) bool { return p.Reachable }) {
		c.Uplink.Send(p, wire.Control, m)
	}
}
