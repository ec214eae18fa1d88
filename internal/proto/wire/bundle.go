package wire

// MaxBundled is the most messages in one datagram. It bounds the work that one datagram can cause.
const MaxBundled = 16

// rides is set in the type byte of every message of a datagram but the last. The length of its fields
// follows. So a message that travels alone pays nothing for framing.
const rides Type = 1 << 7

// Bundle is several messages that are sent in one datagram. Its receiver gets them one by one, in order.
// Like any message it must not exceed MaxMessage.
type Bundle struct {
	// Riders is fewer than MaxBundled messages. Each costs one byte more than its Size, or two above 128.
	Riders []Message
	// Carrier comes last. It is the message for which the datagram goes anyway.
	Carrier Message
}

// Type implements Message. With riders it is a value that no other message has.
func (b *Bundle) Type() Type {
	if len(b.Riders) == 0 {
		return b.Carrier.Type()
	}
	return b.Riders[0].Type() | rides
}

// code only measures and writes: Parser.Unpack reads. Each rider is followed by the next message's type.
func (b *Bundle) code(c *coder) {
	for i, rider := range b.Riders {
		length := uint16(Size(rider) - 1)
		varint(c, &length)
		rider.code(c)
		rest := Bundle{Riders: b.Riders[i+1:], Carrier: b.Carrier}
		next := rest.Type()
		u8(c, &next)
	}
	b.Carrier.code(c)
}

// AppendMessages appends what the receiver of m gets: the messages of a Bundle, or else m itself.
func AppendMessages(messages []Message, m Message) []Message {
	b, bundled := m.(*Bundle)
	if bundled {
		return append(append(messages, b.Riders...), b.Carrier)
	}
	return append(messages, m)
}
