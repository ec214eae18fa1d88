package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// linkAt returns the body and the lineage that a key's block after seq names: those of the last replacement, or else
// of the first version saved. Any would do, since streams hand over them all.
func (ks *Keys) linkAt(p *publisher, l *log.Log, seq uint64) (ident.Hash, block.LongLineage) {
	if h := ks.node.Store.Preferred(l.Key, seq); h != nil && seq >= l.Base {
		return h.Hash, h.LongLineage()
	}
	hash := ks.unheldLink(p, l, seq)
	fits := func(other ident.Hash) bool { return hash == ident.Hash{} || hash == other }
	for _, h := range ks.knownAt(p, l, seq) {
		if fits(h.Hash) {
			return h.Hash, h.LongLineage()
		}
	}
	for _, next := range ks.node.Store.Headers(l.Key, seq+1) { // the block that is being replaced knows its predecessor
		if fits(next.Prev) {
			return next.Prev, next.ParentLineage()
		}
	}
	return hash, block.LongLineage{}
}

// heldLink returns the block that linkAt names, or nil if it is not held.
func (ks *Keys) heldLink(p *publisher, l *log.Log, seq uint64) *block.Header {
	hash, lineage := ks.linkAt(p, l, seq)
	for _, h := range slices.Insert(ks.node.Store.Headers(l.Key, seq), 0, ks.node.Store.Preferred(l.Key, seq)) {
		if h != nil && h.Hash == hash && h.Lineage() == lineage.Short {
			return h
		}
	}
	return nil
}

// knownAt returns the headers that a key is known to have signed for a number, held or not. One may come twice.
func (ks *Keys) knownAt(p *publisher, l *log.Log, seq uint64) []*block.Header {
	known := slices.Concat(ks.node.Store.Headers(l.Key, seq), []*block.Header{p.last, ks.logs.Latest(l)}, p.damaged, p.shown)
	for _, b := range p.pending {
		known = append(known, b.header)
	}
	wants, _ := ks.wants.Between(l, seq, seq)
	for _, w := range wants {
		known = append(known, w.Header)
	}
	return slices.DeleteFunc(known, func(h *block.Header) bool { return h == nil || h.Seq != seq })
}

// unheldLink returns the body to name for a number that the history lacks, by the best evidence that is left.
func (ks *Keys) unheldLink(p *publisher, l *log.Log, seq uint64) ident.Hash {
	evidence := append([]store.Position{p.confirmed, ks.confirmedEarlier[p.Key], log.PositionOf(p.last)}, ks.logs.KeptAt(l)...)
	if ks.bases.ProposalOf(l) != nil {
		evidence = append(evidence, ks.bases.ProposalOf(l).Position)
	}
	return hashAt(seq, evidence...)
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
