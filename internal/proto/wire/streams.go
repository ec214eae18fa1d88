package wire

// The messages that carry streams between peers.
const (
	TypePacket Type = Type(FamilyStreams)<<4 + iota
	TypeGrant
	TypeNotListening
)

// MaxPacket is the least that QUIC needs a path to carry. With its type and length it leaves one byte of MaxMessage.
const MaxPacket = 1200

func init() {
	register[Packet]()
	register[Grant]()
	register[NotListening]()
}

// Packet is one QUIC datagram, which the core does not read.
type Packet struct{ Data []byte }

// Grant is the rate at which its receiver may send Packets for the next two seconds.
type Grant struct{ Kbit uint32 }

// NotListening answers a Packet that would open a connection to a node which accepts none.
type NotListening struct{}

// Type implements Message.
func (*Packet) Type() Type { return TypePacket }

// Type implements Message.
func (*Grant) Type() Type { return TypeGrant }

// Type implements Message.
func (*NotListening) Type() Type { return TypeNotListening }

func (m *Packet) code(c *coder) { c.bytes(&m.Data) }

func (m *Grant) code(c *coder) { u32(c, &m.Kbit) }

func (*NotListening) code(*coder) {}
