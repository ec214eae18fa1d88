package wire

import "github.com/larkcast/larkcast/internal/proto/block"

// The messages of a push whose block has a list of known spans.
const (
	TypeListPiece Type = TypeDecline + 1 + iota
	TypeNeed
)

func init() {
	register[ListPiece]()
	register[Need]()
}

// Outline describes a block's list of known spans. The producer signs it apart from the header, and it is never stored.
type Outline struct {
	// ListSize is the list's bytes. It is coded into Pieces under ListRoot, and PerStripe of them go with each stripe.
	ListSize  uint32
	ListRoot  block.Digest
	Pieces    uint16
	PerStripe uint8
	// Least is how many parity shreds a node needs that has every span, and Unpooled one that has only the hints.
	Least, Unpooled uint16
	Sig             block.Signature
}

// AppendFields appends all that is signed of an outline.
func (o *Outline) AppendFields(b []byte) []byte {
	c := coder{direction: writing, buf: b}
	o.codeFields(&c)
	return c.buf
}

func (o *Outline) codeFields(c *coder) {
	u32(c, &o.ListSize)
	c.fixed(o.ListRoot[:])
	u16(c, &o.Pieces)
	u8(c, &o.PerStripe)
	u16(c, &o.Least)
	u16(c, &o.Unpooled)
}

// optionalOutline codes an outline behind a flag.
func optionalOutline(c *coder, o **Outline) {
	present := *o != nil
	if c.flag(&present); !present {
		return
	}
	if c.direction == reading {
		*o = new(Outline)
	}
	(*o).codeFields(c)
	c.fixed((*o).Sig[:])
}

// ListPiece is one piece of a coded list. It travels between a stripe's manifest and its shreds.
type ListPiece struct {
	Block block.Ref
	Index uint16
	Data  []byte
	Path  []block.Digest // up to Outline.ListRoot
}

// Holding is how much of a block's listed transactions a node expects to find in its pool: none at HoldsNone, and all at HoldsAll.
type Holding uint8

// The ends of the scale. A node with NoPool has no use for their list either.
const (
	NoPool    Holding = 0
	HoldsNone Holding = 1
	HoldsAll  Holding = 255
)

// Need tells the sender's relays how many shreds it needs of a block with a list, and what it expects of the next ones.
type Need struct {
	Block  block.Ref
	Shreds uint16
	Holds  Holding
}

// Type implements Message.
func (*ListPiece) Type() Type { return TypeListPiece }

// Type implements Message.
func (*Need) Type() Type { return TypeNeed }

func (m *ListPiece) code(c *coder) {
	u64(c, &m.Block)
	u16(c, &m.Index)
	c.bytes(&m.Data)
	list(c, &m.Path, func(c *coder, d *block.Digest) { c.fixed(d[:]) })
}

func (m *Need) code(c *coder) {
	u64(c, &m.Block)
	u16(c, &m.Shreds)
	u8(c, &m.Holds)
}
