package wire

// MaxBundled is the most messages in one datagram. It bounds the work that one datagram can cause.
const MaxBundled = 16

// piggybackFlag is set in the type byte of every message of a datagram but the last. The length of its fields
// follows. So a message that travels alone pays nothing for framing.
const piggybackFlag Type = 1 << 7

// Bundle is several messages that are sent in one datagram. Its receiver gets them one by one, in order.
// Like any message it must not exceed MaxMessage.
type Bundle struct {
	// Piggybacks is fewer than MaxBundled messages. Each costs one byte more than its Size, or two above 128.
	Piggybacks []Message
	// Carrier comes last. It is the message for which the datagram goes anyway.
	Carrier Message
}

// Type implements Message. With piggybacks it is a value that no other message has.
func (b *Bundle) Type() Type {
	if len(b.Piggybacks) == 0 {
		return b.Carrier.Type()
	}
	return b.Piggybacks[0].Type() | piggybackFlag
}

// code only measures and writes: Parser.Unpack reads. Each piggyback is followed by the next message's type.
func (b *Bundle) code(c *coder) {
	for i, piggyback := range b.Piggybacks {
		length := uint16(Size(piggyback) - 1)
		varint(c, &length)
		piggyback.code(c)
		c.owed = 0
		rest := Bundle{Piggybacks: b.Piggybacks[i+1:], Carrier: b.Carrier}
		next := rest.Type()
		u8(c, &next)
	}
	b.Carrier.code(c)
}

// AppendMessages appends what the receiver of m gets: the messages of a Bundle, or else m itself.
func AppendMessages(messages []Message, m Message) []Message {
	b, bundled := m.(*Bundle)
	if bundled {
		return append(append(messages, b.Piggybacks...), b.Carrier)
	}
	return append(messages, m)
}

// AlterEach shows alter a message, or each message of a Bundle. Both return what to send instead, or nil.
func AlterEach(m Message, alter func(Message) Message) Message {
	if _, bundled := m.(*Bundle); !bundled {
		return alter(m)
	}
	var kept []Message
	for _, part := range AppendMessages(nil, m) {
		if altered := alter(part); altered != nil {
			kept = AppendMessages(kept, altered)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	return &Bundle{Piggybacks: kept[:len(kept)-1], Carrier: kept[len(kept)-1]}
}
