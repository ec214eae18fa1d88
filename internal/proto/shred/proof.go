package shred

import (
	"math/bits"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Tree proves the stripes of one block: all of them if it comes from an encoding, else the data stripes.
type Tree struct {
	Layout       block.Layout
	digests      []block.Digest // of the shreds
	data, parity merkle
}

// merkle is the levels of a tree whose leaves are stripes, padded with zeros to a power of two. Its shape
// follows from the signed header alone, so a digest can never be taken for one of another level.
type merkle [][]block.Digest

// newMerkle takes the digests from the first stripe's on.
func newMerkle(l block.Layout, digests []block.Digest, firstStripe, stripes int) merkle {
	skipped, _ := l.Span(firstStripe)
	level := make([]block.Digest, 1<<height(stripes))
	for i := range stripes {
		first, end := l.Span(firstStripe + i)
		level[i] = join(digests[first-skipped : end-skipped]...)
	}
	m := merkle{level}
	for len(level) > 1 {
		up := make([]block.Digest, len(level)/2)
		for i := range up {
			up[i] = join(level[2*i], level[2*i+1])
		}
		level, m = up, append(m, up)
	}
	return m
}

func (m merkle) root() block.Digest {
	if m == nil {
		return block.Digest{}
	}
	return m[len(m)-1][0]
}

// newTree takes the digests of all shreds, or of those below the split.
func newTree(l block.Layout, digests []block.Digest) *Tree {
	t := &Tree{Layout: l, digests: digests, data: newMerkle(l, digests, 0, l.SplitStripe())}
	if len(digests) > l.Split {
		t.parity = newMerkle(l, digests[l.Split:], l.SplitStripe(), l.Stripes()-l.SplitStripe())
	}
	return t
}

// Commit builds the Merkle trees over a block's shreds: all of them, or those below the split.
func Commit(l block.Layout, shreds [][]byte) *Coded {
	digests := make([]block.Digest, len(shreds))
	fillDigests(digests, func(index int) []byte { return shreds[index] })
	return &Coded{Tree: newTree(l, digests), Shreds: shreds}
}

// Root returns what the header signs. Only the tree of an encoding knows its parity half.
func (t *Tree) Root() block.Root { return block.Root{Data: t.data.root(), Parity: t.parity.root()} }

// Digest returns the digest of one shred.
func (t *Tree) Digest(index int) block.Digest { return t.digests[index] }

// Prove returns the proof for one stripe.
func (t *Tree) Prove(h *block.Header, stripe int) *wire.Proof {
	b := t.Branch(stripe)
	return &wire.Proof{Header: *h, Stripe: b.Stripe, Digests: b.Digests, Path: b.Path}
}

// Branch is Prove without the header.
func (t *Tree) Branch(stripe int) wire.Branch {
	first, end := t.Layout.Span(stripe)
	m, leaf := t.data, stripe
	if split := t.Layout.SplitStripe(); stripe >= split {
		m, leaf = t.parity, stripe-split
	}
	return wire.Branch{Stripe: uint16(stripe), Digests: t.digests[first:end], Path: m.path(leaf)}
}

func (m merkle) path(leaf int) []block.Digest {
	path := make([]block.Digest, len(m)-1)
	for level := range path {
		path[level] = m[level][leaf>>level^1]
	}
	return path
}

// Check reports whether a proof leads to its header's root. It checks no signature, so of a proof with a ParitySig only the shape.
func Check(p *wire.Proof) bool {
	if p.Parity != nil {
		_, fits := ParityRoot(p)
		return fits
	}
	return CheckBranch(p.Header.Layout(), p.Header.Root, wire.Branch{Stripe: p.Stripe, Digests: p.Digests, Path: p.Path})
}

// CheckBranch is Check for any layout and roots.
func CheckBranch(l block.Layout, roots block.Root, p wire.Branch) bool {
	want, first, end := roots.Data, 0, l.SplitStripe()
	if int(p.Stripe) >= end {
		want, first, end = roots.Parity, end, l.Stripes()
	}
	root, fits := rootOf(l, p, first, end)
	return fits && root == want
}

// rootOf returns where a branch leads in a tree over some stripes, or false if it is none of that tree's.
func rootOf(l block.Layout, p wire.Branch, firstStripe, endStripe int) (block.Digest, bool) {
	leaf, leaves := int(p.Stripe)-firstStripe, endStripe-firstStripe
	first, end := l.Span(int(p.Stripe))
	if leaf < 0 || leaf >= leaves || len(p.Digests) != end-first || len(p.Path) != height(leaves) {
		return block.Digest{}, false
	}
	node := join(p.Digests...)
	for level, sibling := range p.Path {
		if leaf>>level&1 == 0 {
			node = join(node, sibling)
		} else {
			node = join(sibling, node)
		}
	}
	return node, true
}

func join(digests ...block.Digest) block.Digest {
	joined := make([]byte, 0, block.MaxStripe*len(block.Digest{}))
	for i := range digests {
		joined = append(joined, digests[i][:]...)
	}
	return DigestOf(joined)
}

func height(leaves int) int { return bits.Len(uint(leaves - 1)) }
