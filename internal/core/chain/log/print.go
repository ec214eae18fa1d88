package log

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// Print stands for some versions, or with its zero value for none. The wire has 32 bits for it, and a key could search for
// versions that agree in any fixed 32. So each question draws them from a hash with a salt of its own.
type Print struct {
	wide [16]byte
	// plain is sent for a nonce of zero. It is also hashed into each log's state, so it cannot go while dfdd41a6 is a peer.
	plain uint32
}

// With returns the print as the wire has it.
func (p Print) With(salt uint32) uint32 {
	if salt == 0 || p == (Print{}) {
		return p.plain
	}
	high, low := binary.BigEndian.Uint64(p.wide[:]), binary.BigEndian.Uint64(p.wide[8:])
	return cmp.Or(uint32(Mix(Mix(Mix(uint64(salt))^high)^low)), 1)
}

func newPrint(high, low uint64) (p Print) {
	binary.BigEndian.PutUint64(p.wide[:], high)
	binary.BigEndian.PutUint64(p.wide[8:], low)
	p.plain = uint32(high)
	return p
}

// PrintOf returns the print of one version.
func PrintOf(h *block.Header) Print {
	ref, tail := h.LongRef()
	return newPrint(uint64(ref), tail)
}

func hashOf(text []byte) [16]byte {
	sum := sha256.Sum256(text)
	return [16]byte(sum[:])
}

// join returns the print of all that some prints of one key stand for. It sorts them. An XOR would let the key cancel them out.
func join(prints []Print) (all Print) {
	if len(prints) < 2 {
		return cmp.Or(prints...)
	}
	slices.SortFunc(prints, func(a, b Print) int { return bytes.Compare(a.wide[:], b.wide[:]) })
	text := make([]byte, 0, len(prints)*len(all.wide))
	for _, p := range prints {
		text, all.plain = append(text, p.wide[:]...), all.plain^p.plain
	}
	all.wide = hashOf(text)
	return all
}

// plus adds the print of another key, or takes it off again.
func (p Print) plus(other Print) Print {
	for i, b := range other.wide {
		p.wide[i] ^= b
	}
	p.plain ^= other.plain
	return p
}
