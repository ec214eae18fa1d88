package serve

import (
	"math/bits"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var (
	// ChunkOverhead is what a shred costs on the wire beyond its bytes.
	ChunkOverhead  = uplink.WireSize(&wire.Chunk{})
	proofsOverhead = uplink.WireSize(&wire.Proofs{Branches: make([]wire.Branch, 1)})
)

// partCost returns the most that the answer to one part puts on the wire.
func partCost(l block.Layout, p wire.Part) int {
	bytes := assembly.Mask(p.Shreds).Count() * (l.ShredSize + ChunkOverhead)
	if p.Proof {
		bytes += proofsOverhead + (l.StripeLen+bits.Len(uint(l.Stripes())))*len(block.Digest{})
		if int(p.Stripe) >= l.SplitStripe() {
			bytes += wire.ParitySigSize
		}
	}
	return bytes
}

// fitting returns the cost of as many of the first parts as fit in so many bytes.
func fitting(l block.Layout, parts []wire.Part, most int) (bytes int) {
	for _, p := range parts {
		if bytes+partCost(l, p) > most {
			break
		}
		bytes += partCost(l, p)
	}
	return bytes
}

func wellFormed(l block.Layout, parts []wire.Part) bool {
	for _, p := range parts {
		if int(p.Stripe) >= l.Stripes() || p.Shreds == 0 && !p.Proof {
			return false
		}
	}
	return len(parts) > 0 && len(parts) <= wire.MaxParts && shredsOf(parts) <= wire.MaxPulled
}

func shredsOf(parts []wire.Part) (shreds int) {
	for _, p := range parts {
		shreds += assembly.Mask(p.Shreds).Count()
	}
	return shreds
}

// heldOf returns what can be answered of a request, so that nobody is charged for the rest.
func heldOf(serves func(stripe int) assembly.Mask, m *wire.Pull) *wire.Pull {
	held := *m
	held.Parts = make([]wire.Part, 0, len(m.Parts))
	for _, p := range m.Parts {
		shreds := serves(int(p.Stripe))
		if p.Shreds &= uint16(shreds); p.Shreds != 0 || p.Proof && shreds != 0 {
			held.Parts = append(held.Parts, p)
		}
	}
	return &held
}

// stripes is an assembly, or an excerpt of a saved block.
type stripes interface {
	Branch(stripe int) wire.Branch
	Shred(index int) []byte
}

// compose returns the answer to a grant: the proofs, then the shreds. It has only those that from serves.
func compose(l block.Layout, from stripes, serves func(stripe int) assembly.Mask, g *grant) (messages []wire.Message) {
	var (
		m         = g.pull
		fragments []*wire.Fragment
		proofs    *wire.Proofs
		room      int
		chunks    = make([]wire.Chunk, 0, min(len(m.Parts)*l.StripeLen, wire.MaxPulled))
	)
	for _, p := range g.parts(l) {
		held := serves(int(p.Stripe))
		if held != 0 && p.Proof {
			branch := from.Branch(int(p.Stripe))
			if room < branch.Size() || branch.Parity != nil && (proofs.Parity == nil || *proofs.Parity != *branch.Parity) {
				proofs, room = &wire.Proofs{Block: m.Block, Parity: branch.Parity}, wire.ProofsRoom
				if branch.Parity != nil {
					room -= wire.ParitySigSize
				}
				messages, fragments = append(messages, proofs), append(fragments, &proofs.Fragment)
			}
			branch.Parity = nil // the message has it
			proofs.Branches, room = append(proofs.Branches, branch), room-branch.Size()
		}
		first, _ := l.Span(int(p.Stripe))
		for i := range block.MaxStripe {
			if (held & assembly.Mask(p.Shreds)).Has(i) {
				chunks = append(chunks, wire.Chunk{Block: m.Block, Index: uint16(first + i), Data: from.Shred(first + i)})
			}
		}
	}
	for i := range chunks {
		messages, fragments = append(messages, &chunks[i]), append(fragments, &chunks[i].Fragment)
	}
	for i, fragment := range fragments {
		*fragment = wire.Fragment{ID: m.ID, Serial: uint8(i), Count: uint8(len(fragments))}
	}
	return messages
}
