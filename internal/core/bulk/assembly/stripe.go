package assembly

import (
	"math/bits"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Mask has bit i set for a stripe's shred i.
type Mask uint16

// Count returns how many shreds m names.
func (m Mask) Count() int { return bits.OnesCount16(uint16(m)) }

// Has reports whether m names the stripe's shred i.
func (m Mask) Has(i int) bool { return m>>i&1 == 1 }

// Lowest returns the first n shreds of m.
func (m Mask) Lowest(n int) Mask {
	for m.Count() > max(n, 0) {
		m &^= 1 << (bits.Len16(uint16(m)) - 1)
	}
	return m
}

func maskOf(l block.Layout, stripe int) Mask {
	first, end := l.Span(stripe)
	return Mask(1<<(end-first) - 1)
}

// Stripe is what has arrived of one stripe. Every shred in Have fits the Proof.
type Stripe struct {
	Proof *wire.Proof
	Have  Mask

	// Shreds that came before the proof wait for it. They count for nothing and are never passed on.
	waiting Mask
	early   []earlyShred
	// staged is the shreds that wait for the assembly's next Check.
	staged Mask

	// prover is the latest peer that has sent the digests of a Proof with a ParitySig.
	prover *peer.Peer

	ref    block.Ref
	first  int
	source shred.Source
}

type earlyShred struct {
	from  *peer.Peer
	index int
	data  []byte
}

// Prover has whole stripes: it is a shred.Coded or a shred.Parity.
type Prover interface {
	shred.Source
	Prove(h *block.Header, stripe int) *wire.Proof
}

// Cut returns a stripe of a coded block as it travels.
func Cut(h *block.Header, ref block.Ref, coded Prover, stripe int) *Stripe {
	l := h.Layout()
	first, _ := l.Span(stripe)
	return &Stripe{Proof: coded.Prove(h, stripe), Have: maskOf(l, stripe), ref: ref, first: first, source: coded}
}

// Append appends the stripe's shreds that which names.
func (s *Stripe) Append(to []wire.Message, which Mask) []wire.Message {
	which &= s.Have
	shreds := make([]wire.Shred, 0, which.Count())
	for i := range block.MaxStripe {
		if which.Has(i) {
			shreds = append(shreds, wire.Shred{Block: s.ref, Index: uint16(s.first + i), Data: s.source.Shred(s.first + i)})
			to = append(to, &shreds[len(shreds)-1])
		}
	}
	return to
}
