package publish

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A producer behind NAT may have enough contacts, of which too few can save its block. Each of the others can then
// pass on the receipt of one replica that stands in for it.
//
// Invariant: a contact adds one replica at most, so a false count takes as many liars as it does without stand-ins.

// saltTries is how many salts are drawn for a round, in search of a new sample. Without one, as when a body's bytes are
// all alike, the receipts of earlier releases do not count in it.
const saltTries = 4096

// round is the receipts for one salt, with which contacts are asked for stand-ins.
type round struct {
	challenge
	all    tally
	proven tally // those of the keys that are older than the salt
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
	if ks.awaitsNewSalt(b) {
		ks.admitNewKeys(p, b)
		return
	}
	need := ks.node.Network.Confirmations
	short := ks.replicas(b) < need
	if short && b.round != nil && b.round.all.withStandIns() >= need {
		b.round = nil // it has found enough, who count in the next
	}
	ks.requestReceipts(p, b)
	// While keepers fetch, the receipts are late for that cause, and each relay would pick as many more.
	late := b.late(ks.node.Now()) && !ks.receipts.AwaitsKeepers(ks.logs.Of(p.Key))
	if short && b.round == nil && !b.confirm.Relay && !ks.node.OpenToAll() && late {
		ks.beginRound(p, b)
	}
}

func (ks *Keys) beginRound(p *publisher, b *pending) {
	ks.node.Bulk.Read(b.header, b.confirm.Block, func(body []byte) {
		if b.round != nil || !slices.Contains(p.pending, b) {
			return
		}
		c := ks.newChallenge(body)
		for tries := 1; tries < saltTries && slices.Contains(b.samples, c.sample); tries++ {
			c = ks.newChallenge(body)
		}
		if c.needsEcho = slices.Contains(b.samples, c.sample); !c.needsEcho {
			b.samples = append(b.samples, c.sample)
		}
		b.round = &round{challenge: c}
		ks.requestReceipts(p, b)
	})
}

// noteInRound takes a receipt for the round's salt.
func (ks *Keys) noteInRound(b *pending, from *peer.Peer, m *wire.Receipt) {
	if b.round.all.add(from, m); ks.noteReplica(from, m) <= b.round.drawn {
		b.round.proven.add(from, m)
	}
	if ks.standingIn(b) > 0 {
		b.receipts.base = max(b.receipts.base, b.round.proven.base)
	}
}
