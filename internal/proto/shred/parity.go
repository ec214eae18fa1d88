package shred

import (
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// domainParity is no header's domain, so a guard lets it pass.
const domainParity = "larkcast parity 1"

// Parity is a run of parity stripes with a tree of its own, for a header whose parity is signed apart.
type Parity struct {
	// Signature lacks its Sig until the producer has signed.
	Signature wire.ParitySig

	layout  block.Layout
	first   int // shred
	shreds  [][]byte
	digests []block.Digest
	tree    merkle
}

// Parity codes the stripes from first up to end, unless c has them.
func (c *Coded) Parity(first, end int) *Parity {
	l := c.Layout
	from, _ := l.Span(first)
	_, to := l.Span(end - 1)
	p := &Parity{Signature: wire.ParitySig{First: uint16(first), End: uint16(end)}, layout: l, first: from}
	if len(c.Shreds) == l.Total {
		p.shreds, p.digests = c.Shreds[from:to], c.digests[from:to]
	} else {
		p.shreds, p.digests = parityOf(l, c.Shreds, from, to), make([]block.Digest, to-from)
		fillDigests(p.digests, func(i int) []byte { return p.shreds[i] })
	}
	p.tree = newMerkle(l, p.digests, first, end-first)
	return p
}

// Shred returns one of its shreds, by its index in the block.
func (p *Parity) Shred(index int) []byte { return p.shreds[index-p.first] }

// Prove returns the proof for one of its stripes.
func (p *Parity) Prove(h *block.Header, stripe int) *wire.Proof {
	first, end := p.layout.Span(stripe)
	return &wire.Proof{
		Header: *h, Stripe: uint16(stripe), Digests: p.digests[first-p.first : end-p.first],
		Path: p.tree.path(stripe - int(p.Signature.First)), Parity: new(p.Signature),
	}
}

// Signed returns the bytes that its signature covers.
func (p *Parity) Signed(h *block.Header) []byte { return SignedParity(h, &p.Signature, p.tree.root()) }

// SignedParity returns the bytes that the signature of a root over some parity stripes covers. It holds for one header alone.
func SignedParity(h *block.Header, s *wire.ParitySig, root block.Digest) []byte {
	ref, tail := h.LongRef()
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(domainParity), uint64(ref)), tail)
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, s.First), s.End), root[:]...)
}

// ParityRoot returns the root to which a proof with a ParitySig leads, or false if it has the wrong shape.
func ParityRoot(p *wire.Proof) (block.Digest, bool) {
	l, first, end := p.Header.Layout(), int(p.Parity.First), int(p.Parity.End)
	if !p.Header.ParityApart() || first < l.SplitStripe() || end > l.Stripes() {
		return block.Digest{}, false
	}
	return rootOf(l, wire.Branch{Stripe: p.Stripe, Digests: p.Digests, Path: p.Path}, first, end)
}
