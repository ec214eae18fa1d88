package wire

import "github.com/larkcast/larkcast/internal/proto/block"

// The messages that push a new block through the overlay.
const (
	TypeManifest Type = Type(FamilySpread)<<4 + iota
	TypeShred
	TypeAck
	TypeDone
	TypeAudit
	TypeSeen
	TypeDecline
)

func init() {
	register[Manifest]()
	register[Shred]()
	register[Ack]()
	register[Done]()
	register[Audit]()
	register[Seen]()
	register[Decline]()
}

// Leaf is the depth in a manifest whose receiver has nobody to pass the stripe on to.
const Leaf = 0xff

// Proof ties the shreds of one stripe to a signed header.
type Proof struct {
	Header  block.Header
	Stripe  uint16
	Digests []block.Digest // one for each shred
	Path    []block.Digest // from the stripe up to Header.Root, or to the root that Parity signs
	// Midstate, unless it is zero, is said to be the body's midstate number Stripe modulo their count.
	Midstate block.Midstate
	// Parity is set for a parity stripe of a header that signs those apart.
	Parity *ParitySig
}

// Audience narrows the subtree of a handoff to a member behind NAT, or moves it. One that is unknown is read as AllMembers.
type Audience uint8

// The audiences.
const (
	AllMembers       Audience = iota
	MembersBehindNAT          // those that the receiver has a session with
	ReachableMembers
	SiblingMembers // the reachable ones of the subtree beside it; only for a peer that has ServesSibling
)

// Manifest goes ahead of a stripe's shreds.
type Manifest struct {
	// Depth names the subtree that the receiver is to cover: its own, at this depth.
	Depth uint8
	// Redirects counts how often the stripe went to another relay of the same subtree.
	Redirects uint8
	// Shreds has bit i set if the stripe's shred i follows. The highest marks the end of a handoff.
	Shreds uint16
	// Age is zero in a block's first push. In one that a restarted producer resumes, it is the seconds since the first, rounded up.
	Age      uint8
	Audience Audience
	Stamp    Stamp
	Proof    *Proof
	// Outline is set if the block has a list of known spans.
	Outline *Outline
}

// Shred is one piece of a coded block.
type Shred struct {
	Block block.Ref
	Index uint16
	Data  []byte

	// These do not travel. Digest is that of Data if this node has worked it out, or else zero. Next is a shred of the same
	// block that came right behind this one from the same peer. It is no message of its own: whoever takes one takes them all.
	Digest block.Digest
	Next   *Shred
}

// Count returns how many shreds have come with m, itself included.
func (m *Shred) Count() (n int) {
	for ; m != nil; m = m.Next {
		n++
	}
	return n
}

// Ack acknowledges a stripe that was handed over with a subtree.
type Ack struct {
	Block  block.Ref
	Stripe uint16
	Shreds uint16 // bit i: the stripe's shred i arrived
}

// Advice is how a node wants the last hop of the next blocks.
type Advice struct {
	PushPercent uint16 // how many shreds to push, as a share of those that rebuild a block
	BurstKB     uint16 // how far the push may run ahead of the node's downlink
	Holds       Holding
}

// Done says that the sender needs no more of a block. It does not say that the block is saved.
type Done struct {
	Block  block.Ref
	Advice Advice
}

// Decline refuses a block: its handoffs are to go elsewhere, and no more of it is to be pushed.
type Decline struct{ Block block.Ref }

// Audit asks which stripes of a block have been pushed to the receiver.
type Audit struct{ Block block.Ref }

// Seen answers an Audit.
type Seen struct {
	Block block.Ref
	// Done says that the sender needs no more of the block.
	Done bool
	// Stripes has bit i%8 of byte i/8 set if most of data stripe i was pushed to the sender.
	Stripes []byte
	// QueueMs is how long blocks wait for earlier ones on their way to the sender.
	QueueMs uint16
}

// Type implements Message.
func (*Decline) Type() Type { return TypeDecline }

// Type implements Message.
func (*Manifest) Type() Type { return TypeManifest }

// Type implements Message.
func (*Shred) Type() Type { return TypeShred }

// Type implements Message.
func (*Ack) Type() Type { return TypeAck }

// Type implements Message.
func (*Done) Type() Type { return TypeDone }

// Type implements Message.
func (*Audit) Type() Type { return TypeAudit }

// Type implements Message.
func (*Seen) Type() Type { return TypeSeen }

func (m *Manifest) code(c *coder) {
	u8(c, &m.Depth)
	u8(c, &m.Redirects)
	u16(c, &m.Shreds)
	u8(c, &m.Age)
	enum(c, &m.Audience, SiblingMembers, AllMembers)
	m.Stamp.code(c)
	if c.direction == reading {
		m.Proof = new(Proof)
	}
	c.headerOrHint(&m.Proof.Header, true)
	u16(c, &m.Proof.Stripe)
	c.digests(&m.Proof.Digests)
	c.digests(&m.Proof.Path)
	omissible(c, &m.Outline, optionalOutline)
	omissible(c, &m.Proof.Midstate, optionalMidstate)
	omissible(c, &m.Proof.Parity, optionalParitySig)
}

func (m *Shred) code(c *coder) {
	if c.direction == reading {
		m.Digest, m.Next = block.Digest{}, nil
	}
	u64(c, &m.Block)
	u16(c, &m.Index)
	c.bytes(&m.Data)
}

func (m *Ack) code(c *coder) {
	u64(c, &m.Block)
	u16(c, &m.Stripe)
	u16(c, &m.Shreds)
}

func (m *Done) code(c *coder) {
	u64(c, &m.Block)
	u16(c, &m.Advice.PushPercent)
	u16(c, &m.Advice.BurstKB)
	omissible(c, &m.Advice.Holds, u8)
}

func (m *Decline) code(c *coder) { u64(c, &m.Block) }

func (m *Audit) code(c *coder) { u64(c, &m.Block) }

func (m *Seen) code(c *coder) {
	u64(c, &m.Block)
	c.flag(&m.Done)
	c.bytes(&m.Stripes)
	u16(c, &m.QueueMs)
}
