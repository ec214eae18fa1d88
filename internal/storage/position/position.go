// Package position says which of a producer's blocks a reader has taken, and works out from held headers which it is
// still owed. Streams and consumers both go by it. It does no I/O. docs/protocol/positions.md has the rules and formats.
//
// Invariants:
//   - A mark never claims a block that its reader was not handed, apart from those that it chose to begin after,
//     and those of a [claim].
//   - So whatever a mark forgets, or a node cannot prove, can repeat a block and never skip one.
//   - A block that is owed and that the reader may have had is marked as possible.
package position

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// MaxSeq is the greatest sequence number.
	MaxSeq = math.MaxUint64 - 1
	// Size is the length of a position's binary form.
	Size = len(ident.Key{}) + 8 + len(ident.Hash{})
)

// Position is a place in one producer's history: just after block Seq, whose body has Hash.
// A zero Hash is unknown, and Seq 0 is before the first block.
type Position struct {
	Producer ident.Key  `json:"producer"`
	Seq      uint64     `json:"seq"`
	Hash     ident.Hash `json:"hash"`
}

// Valid reports whether p can be the position after a block.
func (p Position) Valid() bool { return p.Producer != ident.Key{} && p.Seq > 0 && p.Seq <= MaxSeq }

// Append appends the binary form.
func (p Position) Append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, p.Producer[:]...), p.Seq), p.Hash[:]...)
}

// Network is the checksum of a network's name. Zero is unknown.
type Network uint32

// NetworkOf returns the checksum of a name.
func NetworkOf(name string) Network { return Network(max(1, crc32.ChecksumIEEE([]byte(name)))) }

// Mark is a reader's position, and what it remembers of the blocks that it took. It is a packed [tree].
// One with only a Position is valid: its reader means to [Skip] what lies before.
type Mark struct {
	Position
	ends    string
	anchors string  // may be cut short anywhere
	network Network // of the node that handed over the Position's block
	salt    Salt
}

// Begin returns the mark of a new reader that wants nothing up to a position.
func Begin(after Position, network Network) Mark {
	t := tree{Position: after, network: network, began: after.Seq, branches: []*branch{{low: 1, first: 1, last: after.Seq}}}
	return t.Mark()
}

// Skip returns the mark of a reader that also accepts the loss of the next blocks, up to a number. It claims none
// of them: a lost block may be published again or replaced, and then confirmed.
func (m Mark) Skip(last uint64) Mark {
	if last <= m.Seq {
		return m
	}
	t := m.tree()
	began := t.began
	if !t.main().ref.known() && t.main().below != noVersion {
		began = t.Seq // no ref will name the blocks before the gap
	}
	t.skip(last)
	t.main().first, t.main().below = last+1, noVersion
	t.began, t.vague = began, max(t.vague, began)
	return t.Mark()
}

// Vague returns the mark of a reader that may have had any version of the numbers up to one, as far as it has come.
func (m Mark) Vague(seq uint64) Mark {
	t := m.tree()
	t.vague = max(t.vague, min(seq, t.Seq))
	return t.Mark()
}

// Forgo returns the mark of a reader that accepts the loss of a sibling.
// It is vague up to that number, since a cursor may give up what it has settled.
func (m Mark) Forgo(seq uint64) Mark {
	t := m.tree()
	t.vague, t.siblings = max(t.vague, seq), t.siblings+1
	return t.Mark()
}

// Without returns the mark of a new reader that does without an expired block, if it has begun beyond that.
func (m Mark) Without(expired Position) Mark {
	t := m.tree()
	if expired.Seq <= t.began || expired.Seq > t.Seq {
		return m
	}
	t.had = putFirst(t.had, expired.checksum(), maxHad)
	return t.Mark()
}

// Began returns the number after which the reader chose to begin.
func (m Mark) Began() uint64 { return m.tree().began }

// After reports whether a reader comes to m later than to another mark of its producer.
func (m Mark) After(other Mark) bool {
	if m.IsTentative() || other.IsTentative() {
		return other.Seq == 0 || m.Firm().Seq > 0
	}
	if m.Seq != other.Seq || m == other {
		return m.Seq > other.Seq
	}
	given := func(m Mark) Network { return min(m.network, 1) }
	return cmp.Or(cmp.Compare(m.tree().siblings, other.tree().siblings), cmp.Compare(given(m), given(other))) > 0
}

// Marks is how far a reader has got with each producer.
type Marks map[ident.Key]Mark

// Advance moves on to each of the given marks that is later.
func (all Marks) Advance(to ...Mark) {
	for _, m := range to {
		if m.After(all[m.Producer]) {
			all[m.Producer] = m
		}
	}
}

// Sorted returns the marks in the order of their producers.
func (all Marks) Sorted() []Mark {
	marks := slices.AppendSeq(slices.Grow([]Mark(nil), len(all)), maps.Values(all))
	slices.SortFunc(marks, func(a, b Mark) int { return a.Producer.Compare(b.Producer) })
	return marks
}
