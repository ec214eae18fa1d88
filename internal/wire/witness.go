package wire

import (
	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
)

// The messages by which a node testifies to one block: that it has saved it, or that it is gone.
const (
	TypeConfirm Type = TypeHeaders + 1 + iota
	TypeReceipt
	TypeInquiry
	TypeFate
)

func init() {
	register[Confirm]()
	register[Receipt]()
	register[Inquiry]()
	register[Fate]()
}

// Confirm asks for a Receipt once the receiver has saved a block and its predecessors.
type Confirm struct {
	Block block.Ref
	Salt  uint64 // picks the bytes of the sample
	// Linked is the number down to which the predecessors must be the versions that are named. Below
	// it any will do: the producer has had to publish over a block that was lost.
	Linked uint64
	Relay  bool // the producer has too few peers: ask yours too, and pass their receipts back
}

// Sample is bytes of a block's body, which show that a witness has it.
type Sample [16]byte

// Receipt says that Witness has saved a block and its retained predecessors.
type Receipt struct {
	Block   block.Ref
	Witness ident.Key
	Sample  Sample
}

// Inquiry asks what became of one sequence number. Fate always answers it.
type Inquiry struct {
	Producer Producer
	Seq      uint64
	Fresh    bool // the sender is new, and has no use for blocks past the retention window
}

// Finding is what a node knows of one sequence number.
type Finding uint8

// The findings.
const (
	Unknown Finding = iota // the sender is not ready
	Held                   // it has the block
	Gone                   // its history begins later, at the anchor
	Ended                  // its history begins later, after the anchor, and holds no block
	Unseen                 // it never had the block
	Young                  // it never had the block, which cannot have expired yet
)

// Fate answers an Inquiry.
type Fate struct {
	Producer Producer
	Seq      uint64
	Finding  Finding
	Anchor   *block.Header // with Gone and Ended only
}

// Type implements Message.
func (*Confirm) Type() Type { return TypeConfirm }

// Type implements Message.
func (*Receipt) Type() Type { return TypeReceipt }

// Type implements Message.
func (*Inquiry) Type() Type { return TypeInquiry }

// Type implements Message.
func (*Fate) Type() Type { return TypeFate }

func (m *Confirm) code(c *coder) {
	u64(c, &m.Block)
	u64(c, &m.Salt)
	varint(c, &m.Linked)
	c.flag(&m.Relay)
}

func (m *Receipt) code(c *coder) {
	u64(c, &m.Block)
	c.fixed(m.Witness[:])
	c.fixed(m.Sample[:])
}

func (m *Inquiry) code(c *coder) {
	u64(c, &m.Producer)
	varint(c, &m.Seq)
	c.flag(&m.Fresh)
}

func (m *Fate) code(c *coder) {
	u64(c, &m.Producer)
	varint(c, &m.Seq)
	u8(c, &m.Finding)
	c.require(m.Finding <= Young)
	if m.Finding == Gone || m.Finding == Ended {
		if c.direction == reading {
			m.Anchor = new(block.Header)
		}
		c.header(m.Anchor)
	}
}
