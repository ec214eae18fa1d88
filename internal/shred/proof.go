package shred

import (
	"crypto/sha256"
	"math/bits"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/wire"
)

// tree is a Merkle tree whose leaves are stripes. Its shape follows from the signed header alone,
// so a digest can never be taken for one of another level.
type tree struct {
	shreds []block.Digest
	levels [][]block.Digest // levels[0] is the stripes, padded with zeros to a power of two
}

// Commit builds the Merkle tree over a block's shreds.
func Commit(l block.Layout, shreds [][]byte) *Coded {
	t := tree{shreds: make([]block.Digest, l.Total)}
	for i, s := range shreds {
		t.shreds[i] = DigestOf(s)
	}
	level := make([]block.Digest, 1<<pathLen(l))
	for stripe := range l.Stripes() {
		first, end := l.Span(stripe)
		level[stripe] = join(t.shreds[first:end]...)
	}
	t.levels = append(t.levels, level)
	for len(level) > 1 {
		up := make([]block.Digest, len(level)/2)
		for i := range up {
			up[i] = join(level[2*i], level[2*i+1])
		}
		level = up
		t.levels = append(t.levels, level)
	}
	return &Coded{Layout: l, Shreds: shreds, tree: t}
}

// Root returns the digest that the header signs.
func (c *Coded) Root() block.Digest { return c.tree.levels[len(c.tree.levels)-1][0] }

// Digest returns the digest of one shred.
func (c *Coded) Digest(index int) block.Digest { return c.tree.shreds[index] }

// Digester returns DigestOf(data), where data is said to be the shred of the given index.
type Digester func(index int, data []byte) block.Digest

// Prove returns the proof for one stripe.
func (c *Coded) Prove(h *block.Header, stripe int) *wire.Proof {
	first, end := c.Layout.Span(stripe)
	p := &wire.Proof{Header: *h, Stripe: uint16(stripe), Digests: c.tree.shreds[first:end]}
	for height := range pathLen(c.Layout) {
		p.Path = append(p.Path, c.tree.levels[height][stripe>>height^1])
	}
	return p
}

// Check reports whether a proof leads to its header's root. It does not check the signature.
func Check(p *wire.Proof) bool {
	l, stripe := p.Header.Layout(), int(p.Stripe)
	first, end := l.Span(stripe)
	if stripe >= l.Stripes() || len(p.Digests) != end-first || len(p.Path) != pathLen(l) {
		return false
	}
	node := join(p.Digests...)
	for height, sibling := range p.Path {
		if stripe>>height&1 == 0 {
			node = join(node, sibling)
		} else {
			node = join(sibling, node)
		}
	}
	return node == p.Header.Root
}

// DigestOf hashes a shred.
func DigestOf(data []byte) block.Digest {
	sum := sha256.Sum256(data)
	return block.Digest(sum[:len(block.Digest{})])
}

func join(digests ...block.Digest) block.Digest {
	joined := make([]byte, 0, block.MaxStripe*len(block.Digest{}))
	for i := range digests {
		joined = append(joined, digests[i][:]...)
	}
	return DigestOf(joined)
}

func pathLen(l block.Layout) int { return bits.Len(uint(l.Stripes() - 1)) }
