package wire

import "github.com/larkcast/larkcast/internal/block"

// The messages that push a new block through the overlay.
const (
	TypeManifest Type = Type(FamilySpread)<<4 + iota
	TypeShred
)

func init() {
	register[Manifest]()
	register[Shred]()
}

// Leaf is the depth in a manifest whose receiver has nobody to pass the stripe on to.
const Leaf = 0xff

// Proof ties the shreds of one stripe to a signed header.
type Proof struct {
	Header  block.Header
	Stripe  uint16
	Digests []block.Digest // one for each shred
	Path    []block.Digest // from the stripe up to Header.Root
}

// Manifest goes ahead of a stripe's shreds.
type Manifest struct {
	// Depth names the subtree that the receiver is to cover: its own, at this depth.
	Depth uint8
	// Passes counts how often the stripe was handed on without its subtree getting smaller.
	Passes uint8
	Proof  *Proof
}

// Shred is one piece of a coded block.
type Shred struct {
	Block block.Ref
	Index uint16
	Data  []byte
}

// Type implements Message.
func (*Manifest) Type() Type { return TypeManifest }

// Type implements Message.
func (*Shred) Type() Type { return TypeShred }

func (m *Manifest) code(c *coder) {
	u8(c, &m.Depth)
	u8(c, &m.Passes)
	if c.direction == reading {
		m.Proof = new(Proof)
	}
	digest := func(c *coder, d *block.Digest) { c.fixed(d[:]) }
	c.header(&m.Proof.Header)
	u16(c, &m.Proof.Stripe)
	list(c, &m.Proof.Digests, digest)
	list(c, &m.Proof.Path, digest)
}

func (m *Shred) code(c *coder) {
	u64(c, &m.Block)
	u16(c, &m.Index)
	c.rest(&m.Data)
}
