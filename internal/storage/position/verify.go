package position

import (
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// names returns the blocks that a mark names: the ends of its branches, and their anchors.
func (m Mark) names() []name {
	t := m.Firm().tree()
	names := []name{t.name()}
	for i, b := range t.branches {
		if i > 0 {
			names = append(names, name{anchor: anchor{b.last, b.ref}})
		}
		for _, a := range b.anchors {
			names = append(names, name{anchor: a})
		}
	}
	return slices.DeleteFunc(names, func(n name) bool { return n.ref == 0 && !n.hasHash() })
}

// Names reports whether a header is one of those that the mark names.
func (m Mark) Names(h *block.Header) bool {
	b := &verdict{Block: Block{Header: h, Lineage: h.Lineage()}}
	return slices.ContainsFunc(m.names(), func(n name) bool { return n.seq == h.Seq && n.matches(b) })
}

// Unverified returns the numbers whose headers would let a mark release more than it does, which is up to a number.
func (e Evidence) Unverified(m Mark, released uint64) (numbers []uint64) {
	if !e.Full || released >= m.Seq {
		return nil
	}
	verified := max(e.Verified.Seq, released)
	e.Verified = Witness{m.Seq, math.MaxInt64}
	if most, _ := e.Released(m); most <= released {
		return nil
	}
	for _, n := range m.names() {
		if n.seq > verified {
			numbers = append(numbers, n.seq)
		}
	}
	return numbers
}
