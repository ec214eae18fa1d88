package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A producer behind NAT may have enough contacts, of which too few can save its block. Each of the others can then
// pass on the receipt of one replica that stands in for it.
//
// Invariants:
//   - A contact adds one replica at most, so a false count takes as many liars as it does without stand-ins.
//   - Keys count together only if each was heard of before a round's salt was drawn, and has answered that salt. So all were
//     in use at that moment, and a machine that has changed its key counts once, however late its receipts come.

// saltTries is how many salts are drawn for a round. A body whose bytes are nearly all alike has too few samples, and gets none.
const saltTries = 4096

// round is the receipts for one salt, with which contacts are asked for stand-ins.
type round struct {
	salt   uint64
	sample wire.Sample // no earlier request about the block had it
	known  []ident.Key // the keys that count
	all    tally
	proven tally // those of the known keys
}

// standingIn returns how many replicas a block has with its stand-ins, or zero if those are too few.
func (ks *Keys) standingIn(b *pending) int {
	if b.round != nil {
		if n := b.round.proven.withStandIns(); n >= ks.node.Network.Confirmations {
			return n
		}
	}
	return 0
}

// chase repeats a block's request. If it is late, and needs a first round of stand-ins or another, that follows.
func (ks *Keys) chase(p *publisher, b *pending) {
	need := ks.node.Network.Confirmations
	short := ks.replicas(b) < need
	if short && b.round != nil && b.round.all.withStandIns() >= need {
		b.round = nil // it has found enough, who count in the next
	}
	ks.requestReceipts(p, b)
	// While keepers fetch, the receipts are late for that cause, and each relay would pick as many more.
	late := b.late(ks.node.Now()) && !ks.receipts.AwaitsKeepers(ks.logs.Of(p.Key))
	if short && b.round == nil && !b.outOfSamples && !b.confirm.Relay && !ks.node.OpenToAll() && late {
		ks.beginRound(p, b)
	}
}

func (ks *Keys) beginRound(p *publisher, b *pending) {
	ks.node.Bulk.Read(b.header, b.confirm.Block, func(body []byte) {
		if b.round != nil || !slices.Contains(p.pending, b) {
			return
		}
		for range saltTries {
			salt := ks.node.Env.Rand.Uint64()
			if sample := SampleOf(body, salt); !slices.Contains(b.samples, sample) {
				b.round = &round{salt: salt, sample: sample, known: slices.Clone(p.heardOf)}
				b.samples = append(b.samples, sample)
				ks.requestReceipts(p, b)
				return
			}
		}
		b.outOfSamples = true
	})
}

// noteInRound takes a receipt with the round's sample.
func (ks *Keys) noteInRound(p *publisher, b *pending, from *peer.Peer, m *wire.Receipt) {
	if !slices.Contains(p.heardOf, m.Replica) {
		p.heardOf = env.AppendLatest(p.heardOf, maxSearched, m.Replica)
	}
	if b.round.all.add(from, m); slices.Contains(b.round.known, m.Replica) {
		b.round.proven.add(from, m)
	}
	if ks.standingIn(b) > 0 {
		b.receipts.base = max(b.receipts.base, b.round.proven.base)
	}
}
