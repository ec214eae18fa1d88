package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxShown is how many headers of one key are remembered that came from peers. A sibling must stay until it
// is saved, or until the node's own block of that number is.
const maxShown = 256

// Screen looks at the headers in a message before anything can turn it away. Whatever becomes of a block, and
// whoever sent it, a key that signs here must know what it has signed elsewhere. It returns false if one is forged.
func (c *Chain) Screen(from *peer.Peer, m wire.Message) bool {
	c.noteCaller(from)
	switch m := m.(type) {
	case *wire.Shred:
		if c.starting() && c.wants[m.Block] == nil {
			c.noteHolder(from, m.Block, false) // its manifest may never come
		}
	case *wire.Manifest:
		return m.Proof == nil || c.screen(from, &m.Proof.Header)
	case *wire.Record:
		if l := c.log(m.Header.Producer); c.starting() && l != nil && m.Header.Seq > l.top && !m.Bare {
			c.noteHolder(from, m.Header.Ref(), true) // it may have the body too
		}
		return c.screen(from, &m.Header)
	case *wire.Heads:
		for i := range m.Tops {
			if !c.screen(from, &m.Tops[i]) {
				return false
			}
		}
	case *wire.Headers:
		for i := range m.Entries {
			if !c.screen(from, &m.Entries[i].Header) {
				return false
			}
		}
	}
	return true
}

func (c *Chain) screen(from *peer.Peer, h *block.Header) bool {
	if !c.tracks(h.Producer) || h.Seq > maxSeq {
		return true
	}
	p, l := c.publisher(h.Producer), c.log(h.Producer)
	higher := l != nil && h.Seq >= l.top && h.Outranks(c.latest(l))
	unseen := p != nil && !c.Store.Has(h) && !slices.ContainsFunc(p.shown, h.SameBlock)
	if !higher && !unseen {
		return true
	}
	if from.Banned(c.Env.Now()) && !c.charge(from, requestCost) {
		return true // it may have forged many, and each costs a signature check
	}
	if !c.genuine(h) {
		from.Forged(c.Env.Now())
		return false
	}
	h = new(*h) // so that a whole message is not kept alive
	c.raiseTop(h)
	if p != nil {
		p.shown = env.AppendLatest(p.shown, maxShown, h)
	}
	return true
}

// raiseTop keeps a genuine header of a tracked key, if it is the highest. Beyond the end of a closed history
// only the key's own node keeps it, since a stream takes a kept header to be of a block that it is owed.
func (c *Chain) raiseTop(h *block.Header) {
	p, l := c.publisher(h.Producer), c.log(h.Producer)
	if l == nil || h.Seq < l.top || !h.Outranks(c.latest(l)) || p == nil && !l.permits(h) {
		return
	}
	c.keepLatest(l, h)
	if p != nil {
		p.place.elsewhere = true
	}
}
