package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/replica"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// A request for receipts leaves out the versions that the node lacks, since they may be lost everywhere. Its receipts
// count only once the peers have been asked for those in vain. The search follows the receipts, so that a node that is cut off cannot end it.

func (b *pending) noteOrphans(orphans []*block.Header) {
	for _, h := range orphans {
		if !slices.ContainsFunc(b.orphans, h.SameBlock) {
			b.orphans = append(b.orphans, h)
		}
	}
}

// awaitsMissing reports whether a block with enough receipts must wait for a predecessor that they leave out.
func (ks *Keys) awaitsMissing(p *publisher, b *pending) bool {
	b.seeking = false
	l := ks.logs.Of(p.Key)
	if l == nil {
		return false
	}
	if b.parts.more() || ks.foundMissing(b) {
		ks.askAfresh(p, b)
		return true
	}
	if b.seeking = ks.wants.SeekPredecessors(l, b.orphans, l.Base, &p.sought); b.seeking {
		ks.node.ReviewWithin(local.ReviewEvery)
	}
	return b.seeking
}

// foundMissing reports whether the node now holds a version that a block's requests have left out.
func (ks *Keys) foundMissing(b *pending) bool {
	return slices.ContainsFunc(b.orphans, func(h *block.Header) bool { return ks.logs.HoldsDownTo(h, h.Seq-1) })
}

// askAfresh drops a block's receipts and asks for others: for the whole branch if a missing version has come, or else
// for the next part. A new salt keeps out late answers to the earlier requests.
func (ks *Keys) askAfresh(p *publisher, b *pending) {
	salt := b.confirm.Salt
	ks.node.Bulk.Read(b.header, b.confirm.Block, func(body []byte) {
		if !slices.Contains(p.pending, b) || b.confirm.Salt != salt || ks.replicas(b) < ks.node.Network.Confirmations {
			return
		}
		switch {
		case ks.foundMissing(b):
			b.parts, b.receipts, b.orphans = parts{}, tally{}, nil
		case b.parts.more():
			b.parts, b.receipts = parts{done: b.parts.end}, tally{base: b.receipts.base}
		default:
			return
		}
		b.confirm.Salt = ks.node.Env.Rand.Uint64()
		b.sample, b.wait = replica.SampleOf(body, b.confirm.Salt), 0
		ks.requestReceipts(p, b)
	})
}

// reviewMissing settles the blocks whose searches have ended.
func (ks *Keys) reviewMissing(p *publisher) {
	for i := 0; i < len(p.pending); i++ {
		if b := p.pending[i]; b.seeking {
			if ks.settle(p, b); i >= len(p.pending) || p.pending[i] != b {
				ks.node.ReviewWithin(0) // the list has moved up
			}
		}
	}
}
