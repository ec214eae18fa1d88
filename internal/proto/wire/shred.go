package wire

import (
	"encoding/binary"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// Full shreds are nearly all datagrams, so they are measured and coded by hand. The bytes are those of Shred.code.

// fullShredHead is what comes before the data: the type, the block, the index and a length of two bytes.
const fullShredHead = 1 + 8 + 2 + 2

// fullShred returns m if it is a Shred of the greatest length, or else nil.
func fullShred(m Message) *Shred {
	if s, ok := m.(*Shred); ok && len(s.Data) == block.MaxShred {
		return s
	}
	return nil
}

func (m *Shred) appendHead(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(TypeShred)), uint64(m.Block))
	return binary.AppendUvarint(binary.BigEndian.AppendUint16(b, m.Index), block.MaxShred)
}

// readFull reads a payload that is one full shred and nothing else, and reports whether it was.
func (m *Shred) readFull(b []byte) bool {
	if len(b) != fullShredHead+block.MaxShred || Type(b[0]) != TypeShred {
		return false
	}
	if length, _ := binary.Uvarint(b[11:fullShredHead]); length != block.MaxShred {
		return false
	}
	*m = Shred{Block: block.Ref(binary.BigEndian.Uint64(b[1:])), Index: binary.BigEndian.Uint16(b[9:]), Data: b[fullShredHead:len(b):len(b)]}
	return true
}

// digests is list for them, in one piece. A manifest has two dozen.
func (c *coder) digests(all *[]block.Digest) {
	const size = len(block.Digest{})
	n := uint16(len(*all))
	varint(c, &n)
	switch c.direction {
	case measuring:
		c.measure(len(*all) * size)
	case writing:
		at := len(c.buf)
		c.buf = slices.Grow(c.buf, len(*all)*size)[:at+len(*all)*size]
		for i, d := range *all {
			*(*block.Digest)(c.buf[at+i*size:]) = d
		}
	case reading:
		if b := c.take(int(n) * size); !c.failed && n > 0 {
			*all = make([]block.Digest, n)
			for i := range *all {
				(*all)[i] = block.Digest(b[i*size:])
			}
		}
	}
}
