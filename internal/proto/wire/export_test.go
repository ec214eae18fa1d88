package wire

// This file holds the messages of an imagined later release, written as a real one would write them.
// They are not registered, so to every Parser they are unknown.

// TypeNote is the later release's new type.
const TypeNote Type = types - 1

// Note is its new message.
type Note struct{ Text uint64 }

func (*Note) Type() Type      { return TypeNote }
func (m *Note) code(c *coder) { u64(c, &m.Text) }

// NoMark is the Mark of a message from an older peer.
const NoMark = 77

// Marked is any message with the field that the later release has added to its end.
type Marked struct {
	Message
	Mark uint32
}

func (m *Marked) code(c *coder) {
	m.Message.code(c)
	added(c, &m.Mark, NoMark, u32)
}

// ReadLater decodes a message as the later release does: into a Note or a Marked. It returns nil if that fails.
func ReadLater(t Type, fields []byte) Message {
	var m Message = new(Note)
	if t != TypeNote {
		m = &Marked{Message: blank[t]()}
	}
	c := coder{direction: reading, buf: fields, scratch: new(voteScratch)}
	m.code(&c)
	if c.failed || len(c.buf) > 0 {
		return nil
	}
	return m
}
