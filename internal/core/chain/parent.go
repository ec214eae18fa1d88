package chain

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// linkAt returns the body and the lineage that a key's block after seq names: those of the last replacement, or else
// of the first version saved. Any would do, since streams hand over them all.
func (c *Chain) linkAt(p *publisher, l *log, seq uint64) (ident.Hash, block.Ref) {
	if h := c.Store.Preferred(l.key, seq); h != nil && seq >= l.base {
		return h.Hash, h.Lineage()
	}
	hash := c.unheldLink(p, l, seq)
	fits := func(other ident.Hash) bool { return hash == ident.Hash{} || hash == other }
	for _, h := range c.knownAt(p, l, seq) {
		if fits(h.Hash) {
			return h.Hash, h.Lineage()
		}
	}
	for _, next := range c.Store.Versions(l.key, seq+1) { // the block that is being replaced knows its predecessor
		if fits(next.Prev) {
			return next.Prev, next.Parent
		}
	}
	return hash, 0
}

// knownAt returns the headers that a key is known to have signed for a number, held or not. One may come twice.
func (c *Chain) knownAt(p *publisher, l *log, seq uint64) []*block.Header {
	known := slices.Concat(c.Store.Versions(l.key, seq), []*block.Header{p.last, c.latest(l)}, p.damaged, p.shown)
	for _, b := range p.pending {
		known = append(known, b.header)
	}
	wants, _ := l.wantsOf(seq, seq)
	for _, w := range wants {
		known = append(known, w.Header)
	}
	return slices.DeleteFunc(known, func(h *block.Header) bool { return h == nil || h.Seq != seq })
}

// unheldLink returns the body to name for a number that the history lacks, by the best evidence that is left.
func (c *Chain) unheldLink(p *publisher, l *log, seq uint64) ident.Hash {
	evidence := append([]store.Position{p.confirmed, c.Confirmed[p.Key], positionOf(p.last)}, c.keptAt(l)...)
	if l.proposal != nil {
		evidence = append(evidence, l.proposal.Position)
	}
	return hashAt(seq, evidence...)
}

// positionOf returns where a block stands, or for nil nowhere.
func positionOf(h *block.Header) store.Position {
	if h == nil {
		return store.Position{}
	}
	return store.Position{Producer: h.Producer, Seq: h.Seq, Hash: h.Hash}
}

// hashAt returns the first hash that some positions give a number, or zero.
func hashAt(seq uint64, positions ...store.Position) ident.Hash {
	for _, known := range positions {
		if known.Seq == seq && known.Hash != (ident.Hash{}) {
			return known.Hash
		}
	}
	return ident.Hash{}
}

// keptAt returns what the node keeps of blocks that have expired, the best evidence first.
func (c *Chain) keptAt(l *log) []store.Position {
	latest, base := c.latest(l), *cmp.Or(l.newBase, new(c.Store.BeginsAfter(l.key)))
	if latest != nil && latest.Replaces {
		return []store.Position{positionOf(latest), base}
	}
	return []store.Position{base, positionOf(latest)}
}
