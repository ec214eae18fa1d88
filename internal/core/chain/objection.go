package chain

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxObjected is how many blocks one Objection names.
const maxObjected = 32

// object tells a peer that asks for a receipt which of the producer's blocks the application does not take.
func (c *Chain) object(to *peer.Peer, l *log) {
	headers := slices.Clone(c.validation.rejected.ahead(l))
	if next, _ := l.wantsOf(l.through+1, l.through+1); len(next) > 0 && next[0].deferred && c.Env.Now()-next[0].noted >= lateAfter {
		headers = slices.Insert(headers, 0, next[0].Header)
	}
	if len(headers) == 0 {
		return
	}
	m := &wire.Objection{Producer: l.name}
	for _, h := range headers[:min(len(headers), maxObjected)] {
		m.Blocks = append(m.Blocks, h.Ref())
	}
	c.answer(to, m)
}

// onObjection notes which of its own blocks a peer that this node has asked does not take. A relay passes that back.
func (c *Chain) onObjection(from *peer.Peer, m *wire.Objection) {
	l := c.logNamed(m.Producer)
	if l == nil || len(m.Blocks) > maxObjected {
		c.Env.Count("drop_objection_not_awaited")
		return
	}
	p := c.publisher(l.key)
	if p == nil || !slices.ContainsFunc(p.pending, func(b *pending) bool { return slices.Contains(b.asked, from) }) {
		c.passObjection(from, l, m)
		return
	}
	for _, ref := range m.Blocks {
		if h := c.Store.ByRef(ref); h != nil && h.Producer == p.Key && !slices.Contains(p.objected, h) {
			p.objected = env.AppendLatest(p.objected, maxRejected, h)
		}
	}
}

// passObjection hands a contact's objection to the producer that last asked this node to relay. The producer is no
// contact of anybody's, so this goes one hop.
func (c *Chain) passObjection(from *peer.Peer, l *log, m *wire.Objection) {
	for _, a := range slices.Backward(l.asks) {
		if a.confirm.Relay && a.from != from && slices.Contains(c.contacts(), from) && c.charge(from, requestCost) {
			c.answer(a.from, m)
			return
		}
	}
	c.Env.Count("drop_objection_not_awaited")
}

// objections returns a key's blocks that peers do not take, and that are neither replaced nor confirmed, by number.
func (c *Chain) objections(p *publisher) []*block.Header {
	p.objected = slices.DeleteFunc(p.objected, func(h *block.Header) bool {
		return h.Seq <= p.confirmed.Seq || !c.Store.Has(h) || c.replacementOf(h) != nil
	})
	slices.SortFunc(p.objected, func(a, b *block.Header) int { return cmp.Compare(a.Seq, b.Seq) })
	if h := &p.place.hole; h.state == stalled && h.rejected != nil {
		return append([]*block.Header{h.rejected}, p.objected...)
	}
	return p.objected
}

func (c *Chain) isObjected(p *publisher, seq uint64) bool {
	return slices.ContainsFunc(c.objections(p), func(h *block.Header) bool { return h.Seq == seq })
}

// rejectedHole returns the block that a key lacks if this node's own application rejects it, and of all the peers that have just
// answered only the node that signed it has it. It is then as far from being confirmed as one to which peers object.
func (c *Chain) rejectedHole(l *log) *block.Header {
	rejected, next := c.validation.rejected.ahead(l), l.through+1
	if len(rejected) == 0 || rejected[0].Seq != next {
		return nil
	}
	var holders []witness
	for _, cl := range l.claims {
		if c.firstClaimed(l, cl) == next && next <= cl.Top {
			holders = append(holders, witnessOf(l, cl))
		}
	}
	if len(holders) != 1 || !holders[0].signs {
		return nil
	}
	return rejected[0]
}
