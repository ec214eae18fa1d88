package wire

// The messages by which a sender learns which relays of another neighbourhood do their work.
const (
	TypeInquiry Type = 0x3e
	TypeIdle    Type = 0x3f
)

func init() {
	register[Inquiry]()
	register[Idle]()
}

// MaxIdle is the most relays that an Idle names, so that it fits a datagram.
const MaxIdle = 200

// Inquiry asks a witness which relays of its neighbourhood are idle.
type Inquiry struct{}

// Idle names the relays of its sender's neighbourhood that have pushed it far less than their share.
type Idle struct {
	Relays []IdleRelay
}

// IdleRelay is one entry of an Idle.
type IdleRelay struct {
	Tag uint32
	// Worth is the part of its share that the relay should be given, in 256ths.
	Worth uint8
}

// Type implements Message.
func (*Inquiry) Type() Type { return TypeInquiry }

// Type implements Message.
func (*Idle) Type() Type { return TypeIdle }

func (*Inquiry) code(*coder) {}

func (m *Idle) code(c *coder) {
	list(c, &m.Relays, func(c *coder, r *IdleRelay) {
		u32(c, &r.Tag)
		u8(c, &r.Worth)
	})
}
