package publish

import (
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// No node gives a receipt for a block below its base. So a block whose number has left the peers' retention is
// stranded, however new it is: a late replacement, or one that a restored node signed before its peers had called.

// peerBases has where a key's history begins at the peers in the table whose heads have differed from this node's.
type peerBases map[*peers.Row]uint64

func (b peerBases) note(r *peers.Row, base uint64) {
	if _, known := b[r]; !known {
		maps.DeleteFunc(b, func(r *peers.Row, _ uint64) bool { return r.State == peers.Dropped })
	}
	b[r] = max(b[r], base) // a head's falls while its node holds expired blocks for a stream, which it does not vouch for
}

// reachedBy returns the highest number that the bases of so many respondents reach.
func (b peerBases) reachedBy(count int, respondents peers.Respondents) uint64 {
	var bases []uint64
	for r, base := range b {
		if respondents.Has(r) {
			bases = append(bases, base)
		}
	}
	if base, reached := quorum.Highest(bases, count); reached {
		return base
	}
	return 1
}

// mayHaveExpired is false for a number that the node holds only in versions inside the window. A receipt's base just
// above such a number, or a forked one, says nothing about retention: nodes of 92772d5 also put it above the last fork.
func (ks *Keys) mayHaveExpired(p *publisher, seq uint64) bool {
	versions := ks.node.Store.Headers(p.Key, seq)
	return len(versions) == 0 || slices.ContainsFunc(versions, ks.logs.PastWindow)
}

// OverdueKeys returns the keys with an overdue block below their head or past the window. Their peers' bases tell whether it is stranded.
func (ks *Keys) OverdueKeys() (names []wire.Producer) {
	for _, p := range ks.keys {
		i := slices.IndexFunc(p.pending, func(b *pending) bool { return !b.again || len(b.reports) > 0 })
		if i < 0 || !p.pending[i].overdue(ks.node.Now()) {
			continue
		}
		if h := p.pending[i].header; h.Seq < ks.node.Store.Head(p.Key) || ks.logs.PastWindow(h) {
			names = append(names, wire.ProducerOf(p.Key))
		}
	}
	return names
}

// strandedBelow returns the number below which a key's blocks have expired at most peers. A checkpoint above fresh blocks
// strands none, since a peer fetches those that a receipt needs.
func (ks *Keys) strandedBelow(p *publisher) uint64 {
	if below := ks.keptFrom(p.peerBases); ks.mayHaveExpired(p, below-1) {
		return below
	}
	return ks.keptFrom(p.prunedBases)
}

// keptFrom returns the number below which, by some bases, most peers keep none of a key's blocks, and too few to confirm one do.
func (ks *Keys) keptFrom(bases peerBases) uint64 {
	if !ks.node.Sync.Informed() {
		return 1
	}
	respondents := ks.heads.Respondents()
	return bases.reachedBy(max(quorum.Majority(respondents.Count), respondents.Count-max(1, ks.node.Network.Confirmations)+1), respondents)
}

// stranded returns the lowest block that a key has lately signed here, or still awaits, and that may not spread. It may be nil.
func (ks *Keys) stranded(p *publisher) *block.Header {
	below := ks.strandedBelow(p)
	beforeBase := ks.node.Store.Between(p.Key, 1, min(below, ks.node.Store.Base(p.Key))-1)
	inWindow := ks.node.Store.Between(p.Key, min(below, ks.node.Store.WindowStart(p.Key, ks.node.Now())), below-1)
	for _, h := range slices.Concat(beforeBase, inWindow) {
		if !ks.node.Store.MadeHere(h) || ks.logs.PastWindow(h) {
			continue
		}
		replicated := ks.node.Network.Confirmations > 0 && h.Seq <= ks.confirmedThrough(p) && len(ks.node.Store.Headers(p.Key, h.Seq)) == 1
		if !replicated {
			return h
		}
	}
	if len(p.pending) > 0 && p.pending[0].header.Seq < below && p.pending[0].header.Seq > ks.confirmedThrough(p) {
		return p.pending[0].header
	}
	return nil
}

// giveUpStranded ends the waits for the blocks that can no longer be confirmed. Those that the node still holds stay
// pending, in case peers with a longer history turn up.
func (ks *Keys) giveUpStranded(p *publisher) {
	base, below, skipped := ks.node.Store.Base(p.Key), ks.strandedBelow(p), ks.keptFrom(p.peerBases)
	p.pending = slices.DeleteFunc(p.pending, func(b *pending) bool {
		pruned := b.header.Seq < base && !ks.node.Store.Has(b.header)
		// Behind sentries the replicas' bases are unknown. But those that confirmed a later block need not keep an old number.
		seq := b.header.Seq
		passed := seq < max(base, below) || b.again && seq < skipped ||
			seq < ks.confirmedThrough(p) && slices.ContainsFunc(ks.node.Store.Between(p.Key, seq, seq+1), ks.logs.PastWindow)
		if len(b.reports) > 0 && (pruned || passed && b.overdue(ks.node.Now())) {
			outcome := ks.progress(p, b.header, b.again)
			if !b.again {
				outcome.Err = ErrExpired
			}
			b.tell(outcome)
		}
		if pruned && !b.again {
			ks.node.Env.Count("drop_publish_expired")
		}
		return pruned
	})
}
