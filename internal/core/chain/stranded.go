package chain

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// No node fetches a block from below its base unasked. So a block whose number has left the peers' retention is
// stranded, however new it is: a late replacement, or one that a restored node signed before its peers had called.

// peerBases has where a key's history begins at the peers in the table whose heads have differed from this node's.
type peerBases map[*row]uint64

func (b peerBases) note(r *row, base uint64) {
	if _, known := b[r]; !known {
		maps.DeleteFunc(b, func(r *row, _ uint64) bool { return r.state == dropped })
	}
	b[r] = max(b[r], base) // a head's falls while its node holds expired blocks for a stream, which it does not vouch for
}

// overdueKeys returns the keys with an overdue block below their head. Their peers' bases tell whether it is stranded.
func (c *Chain) overdueKeys() (names []wire.Producer) {
	for _, p := range c.publishing.keys {
		if len(p.pending) > 0 && p.pending[0].overdue(c.Env.Now()) && p.pending[0].header.Seq < c.Store.Head(p.Key) {
			names = append(names, wire.ProducerOf(p.Key))
		}
	}
	return names
}

// strandedBelow returns the number below which most peers keep none of a key's blocks, and too few to confirm one do.
func (c *Chain) strandedBelow(p *publisher) uint64 {
	var bases []uint64
	respondents := c.respondents()
	for r, base := range p.peerBases {
		if respondents.has(r) {
			bases = append(bases, base)
		}
	}
	enough := max(respondents.count/2, respondents.count-max(1, c.Network.Confirmations)) + 1
	if len(bases) < enough || !c.informed() {
		return 1
	}
	slices.Sort(bases)
	return bases[len(bases)-enough]
}

// stranded returns the lowest block that a key has lately signed here, or still awaits, and that cannot spread. It may be nil.
func (c *Chain) stranded(p *publisher) *block.Header {
	below, now := c.strandedBelow(p), c.Env.Now()
	beforeBase := c.Store.Between(p.Key, 1, min(below, c.Store.Base(p.Key))-1)
	inWindow := c.Store.Between(p.Key, min(below, c.Store.WindowStart(p.Key, now)), below-1)
	for _, h := range slices.Concat(beforeBase, inWindow) {
		age, _ := c.Store.Age(h, now)
		replicated := c.Network.Confirmations > 0 && h.Seq <= c.confirmedThrough(p) && len(c.Store.Versions(p.Key, h.Seq)) == 1
		if c.Store.MadeHere(h) && age+c.Store.Downtime(h) <= c.Store.Window() && !replicated {
			return h
		}
	}
	if len(p.pending) > 0 && p.pending[0].header.Seq < below && p.pending[0].header.Seq > c.confirmedThrough(p) {
		return p.pending[0].header
	}
	return nil
}

// giveUpStranded ends the waits for the blocks that can no longer be confirmed. Those that the node still holds stay
// pending, in case peers with a longer history turn up.
func (c *Chain) giveUpStranded(p *publisher) {
	base, below := c.Store.Base(p.Key), c.strandedBelow(p)
	p.pending = slices.DeleteFunc(p.pending, func(b *pending) bool {
		pruned := b.header.Seq < base && !c.Store.Has(b.header)
		passed := b.header.Seq < max(base, below) && b.overdue(c.Env.Now()) // a sentry's head shows what it has fetched for this node
		if len(b.reports) > 0 && (pruned || passed) {
			outcome := c.progress(p, b.header, false)
			outcome.Err = ErrExpired
			b.tell(outcome)
		}
		if pruned {
			c.Env.Count("drop_publish_expired")
		}
		return pruned
	})
}
