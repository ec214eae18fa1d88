package wire

import (
	"encoding/binary"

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

func (m *Shred) appendFull(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(TypeShred)), uint64(m.Block))
	b = binary.AppendUvarint(binary.BigEndian.AppendUint16(b, m.Index), block.MaxShred)
	return append(b, m.Data...)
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

// FullShredData returns the data of a payload that is one Shred of the greatest length, or else nil.
func FullShredData(payload []byte) []byte {
	var s Shred
	s.readFull(payload)
	return s.Data
}

// digests codes a list of them, and measures one without a walk.
func (c *coder) digests(all *[]block.Digest) {
	if c.direction != measuring {
		list(c, all, func(c *coder, d *block.Digest) { c.fixed(d[:]) })
		return
	}
	n := uint16(len(*all))
	varint(c, &n)
	c.size += len(*all) * len(block.Digest{})
}
