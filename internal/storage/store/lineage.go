package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// Lineage is what a position says of the blocks before it. Zero is unknown.
//
// Its low half is the ShortRef of the position's header. Its high half is zero, unless the reader has crossed
// to that header's branch and may not have heard of all its blocks. Then it is how far back the last such block lies.
type Lineage uint64

const refBits = 8 * ShortRefSize

// LineageOf returns the lineage of a reader that has taken a block, and has heard of its ancestors above unheard.
func LineageOf(h *block.Header, unheard uint64) Lineage {
	lineage := Lineage(Short(h.Lineage()))
	if unheard == 0 || h.Seq-unheard > math.MaxUint32 { // no node retains that many blocks
		return lineage
	}
	return lineage.crossed(uint32(h.Seq - unheard))
}

// Ref returns the part that stands for a header.
func (l Lineage) Ref() ShortRef { return ShortRef(l) }

func (l Lineage) depth() uint32 { return uint32(l >> refBits) }

func (l Lineage) crossed(depth uint32) Lineage { return Lineage(depth)<<refBits | Lineage(l.Ref()) }

// unheard is Mark.Unheard for the lineage of a position after block seq.
func (l Lineage) unheard(seq uint64) uint64 {
	if l.depth() == 0 {
		return 0
	}
	return seq - min(seq, uint64(l.depth()))
}

// String returns 8 hex digits, or 16 if the high half is set.
func (l Lineage) String() string {
	if l.depth() == 0 {
		return fmt.Sprintf("%08x", uint64(l))
	}
	return fmt.Sprintf("%016x", uint64(l))
}

// MarshalText writes what String returns.
func (l Lineage) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText reads 8 or 16 hex digits, with or without 0x. Empty text is an unknown lineage.
func (l *Lineage) UnmarshalText(text []byte) error {
	digits := strings.TrimPrefix(strings.ToLower(string(text)), "0x")
	n, err := strconv.ParseUint(digits, 16, 64)
	switch {
	case len(text) == 0:
		*l = 0
	case err != nil || len(digits) != 2*ShortRefSize && len(digits) != 4*ShortRefSize:
		return fmt.Errorf("a lineage is %d or %d hex digits", 2*ShortRefSize, 4*ShortRefSize)
	default:
		*l = Lineage(n)
	}
	return nil
}

// Crossings are the high halves of the lineages in a list of marks. Few marks have one, so they are written apart.
type Crossings []crossing

type crossing struct {
	Index uint32 `json:"index"` // of the mark
	Depth uint32 `json:"depth"`
}

// CrossingsOf returns those of some marks.
func CrossingsOf(marks []Mark) (all Crossings) {
	for i, m := range marks {
		if m.Lineage().depth() != 0 {
			all = append(all, crossing{uint32(i), m.Lineage().depth()})
		}
	}
	return all
}

// Restore gives the marks their crossings back.
func (all Crossings) Restore(marks []Mark) {
	for _, c := range all {
		if uint64(c.Index) < uint64(len(marks)) {
			marks[c.Index].Refs.last = marks[c.Index].Lineage().crossed(c.Depth)
		}
	}
}

// Append appends the binary form.
func (all Crossings) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(all)))
	for _, c := range all {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(c.Index)), uint64(c.Depth))
	}
	return b
}

// ParseCrossings undoes Append as far as the bytes allow, and returns those that follow.
func ParseCrossings(b []byte) (all Crossings, rest []byte) {
	next := func() uint32 {
		n, size := binary.Uvarint(b)
		if size <= 0 {
			size = len(b)
		}
		b = b[size:]
		return uint32(n)
	}
	for count := next(); count > 0 && len(b) > 0; count-- {
		all = append(all, crossing{next(), next()})
	}
	return all, b
}
