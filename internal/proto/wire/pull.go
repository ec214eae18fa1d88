package wire

import "github.com/larkcast/larkcast/internal/proto/block"

// The messages that move verified stripes to a node that asks for them.
const (
	TypePull Type = Type(FamilyPull)<<4 + iota
	TypeProofs
	TypeChunk
	TypeLack
	TypeSeek
	TypeOffer
)

func init() {
	register[Pull]()
	register[Proofs]()
	register[Chunk]()
	register[Lack]()
	register[Seek]()
	register[Offer]()
}

// A Pull names at most MaxParts stripes and MaxPulled shreds, so that a byte counts its answer's messages.
const (
	MaxParts  = 96
	MaxPulled = 128
)

// Part is what a Pull asks for of one stripe.
type Part struct {
	Stripe uint16
	Shreds uint16 // bit i: the stripe's shred i
	Proof  bool
}

// Pull asks for shreds of a block, and for the proofs that the sender lacks.
type Pull struct {
	Block block.Ref
	// RefTail tells apart two headers that their producer has made share a Ref.
	RefTail uint64
	ID      uint16 // is repeated in the answer
	Live    bool   // served as Repair, ahead of CatchUp
	// Insist says that the sender cannot wait for other holders.
	Insist bool
	Parts  []Part
}

// Fragment says where a message stands in the answer to a Pull.
type Fragment struct {
	ID            uint16
	Serial, Count uint8
}

// Branch is a Proof without its header.
type Branch struct {
	Stripe        uint16
	Digests, Path []block.Digest
	Parity        *ParitySig // travels in the Proofs
}

// Proofs goes ahead of the chunks of an answer.
type Proofs struct {
	Block block.Ref
	Fragment
	Stamp    Stamp
	Branches []Branch
	// Parity is that of the branches of parity stripes, if their header signs those apart.
	Parity *ParitySig
}

// Chunk is one shred in answer to a Pull.
type Chunk struct {
	Block block.Ref
	Fragment
	Index uint16
	Data  []byte
}

// Refusal is why a Pull is not answered. One that is unknown is read as Busy, which denies no earlier claim.
type Refusal uint8

// The refusals.
const (
	Absent    Refusal = iota // the sender serves none of the stripes
	Busy                     // it has no upload to spare now
	Elsewhere                // it has sent its part of this block, and sends more only to those who insist
)

// Lack refuses a Pull.
type Lack struct {
	Block block.Ref
	ID    uint16
	Why   Refusal
}

// Stripes is a set of stripes: bit i%8 of byte i/8. Those beyond its end are absent.
type Stripes []byte

// NewStripes returns an empty set with room for n stripes.
func NewStripes(n int) Stripes { return make(Stripes, (n+7)/8) }

// Has reports whether a stripe is in the set.
func (s Stripes) Has(stripe int) bool { return stripe/8 < len(s) && s[stripe/8]>>(stripe%8)&1 == 1 }

// Add puts a stripe in a set that has room for it.
func (s Stripes) Add(stripe int) { s[stripe/8] |= 1 << (stripe % 8) }

// Remove takes a stripe out.
func (s Stripes) Remove(stripe int) {
	if s.Has(stripe) {
		s[stripe/8] &^= 1 << (stripe % 8)
	}
}

// Empty reports whether the set has no stripe.
func (s Stripes) Empty() bool { return !s.Meets(s) }

// Meets reports whether two sets have a stripe in common.
func (s Stripes) Meets(other Stripes) bool {
	for i := range min(len(s), len(other)) {
		if s[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// Seek asks for one Offer, as soon as the receiver has verified any of the given stripes.
type Seek struct {
	Block   block.Ref
	Stripes Stripes
}

// Offer says which stripes the sender serves. It does not say that the block is saved.
type Offer struct {
	Block   block.Ref
	Whole   bool // it has the body, and so serves every data stripe
	Stripes Stripes
}

// Type implements Message.
func (*Pull) Type() Type { return TypePull }

// Type implements Message.
func (*Proofs) Type() Type { return TypeProofs }

// Type implements Message.
func (*Chunk) Type() Type { return TypeChunk }

// Type implements Message.
func (*Lack) Type() Type { return TypeLack }

// Type implements Message.
func (*Seek) Type() Type { return TypeSeek }

// Type implements Message.
func (*Offer) Type() Type { return TypeOffer }

func (m *Pull) code(c *coder) {
	u64(c, &m.Block)
	u64(c, &m.RefTail)
	u16(c, &m.ID)
	c.flag(&m.Live)
	c.flag(&m.Insist)
	list(c, &m.Parts, func(c *coder, p *Part) {
		u16(c, &p.Stripe)
		u16(c, &p.Shreds)
		c.flag(&p.Proof)
	})
}

func (p *Fragment) code(c *coder) {
	u16(c, &p.ID)
	u8(c, &p.Serial)
	u8(c, &p.Count)
}

// ProofsRoom is the bytes that the branches of one Proofs may take.
const ProofsRoom = MaxMessage - 22

// Size returns the length of the branch's encoding.
func (b *Branch) Size() int { return 4 + (len(b.Digests)+len(b.Path))*len(block.Digest{}) }

func (m *Proofs) code(c *coder) {
	u64(c, &m.Block)
	m.Fragment.code(c)
	m.Stamp.code(c)
	digest := func(c *coder, d *block.Digest) { c.fixed(d[:]) }
	list(c, &m.Branches, func(c *coder, b *Branch) {
		u16(c, &b.Stripe)
		list(c, &b.Digests, digest)
		list(c, &b.Path, digest)
	})
	omissible(c, &m.Parity, optionalParitySig)
}

func (m *Chunk) code(c *coder) {
	u64(c, &m.Block)
	m.Fragment.code(c)
	u16(c, &m.Index)
	c.bytes(&m.Data)
}

func (m *Lack) code(c *coder) {
	u64(c, &m.Block)
	u16(c, &m.ID)
	enum(c, &m.Why, Elsewhere, Busy)
}

func (m *Seek) code(c *coder) {
	u64(c, &m.Block)
	c.bytes((*[]byte)(&m.Stripes))
}

func (m *Offer) code(c *coder) {
	u64(c, &m.Block)
	c.flag(&m.Whole)
	c.bytes((*[]byte)(&m.Stripes))
}
