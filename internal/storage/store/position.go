package store

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Position is a place in one producer's history: just after block Seq, whose body has Hash.
// A zero Hash is unknown, and Seq 0 is before the first block.
type Position struct {
	Producer ident.Key  `json:"producer"`
	Seq      uint64     `json:"seq"`
	Hash     ident.Hash `json:"hash"`
}

const (
	// PositionSize is the length of a position's binary form.
	PositionSize = len(ident.Key{}) + 8 + len(ident.Hash{})
	// TrailBlocks is how many earlier blocks a Mark remembers. More pin down a deeper fork, and
	// lengthen every cursor.
	TrailBlocks = 24
	prefixSize  = 4

	// A Mark remembers the header at every anchorEvery-th number, back to the start of its trail or just beyond.
	anchorEvery = 8
	anchors     = TrailBlocks/anchorEvery + 1
	// RefBlocks is how many blocks, the last included, the headers that a Mark remembers can span.
	RefBlocks = anchors * anchorEvery
	// RefsSize is the length of the binary form of a mark's Refs.
	RefsSize = (1 + anchors) * ShortRefSize
	// ShortRefSize is the length of the binary form of one of them.
	ShortRefSize = 4
)

// Valid reports whether p can be the position after a block.
func (p Position) Valid() bool { return p.Producer != ident.Key{} && p.Seq > 0 && p.Seq <= MaxSeq }

// Append appends the binary form.
func (p Position) Append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, p.Producer[:]...), p.Seq), p.Hash[:]...)
}

// ParsePosition reads the first PositionSize bytes of b.
func ParsePosition(b []byte) Position {
	const seqAt = len(ident.Key{})
	return Position{ident.Key(b), binary.BigEndian.Uint64(b[seqAt:]), ident.Hash(b[seqAt+8:])}
}

// Mark is a reader's position, and what it remembers of the way there. With that, a node that holds
// none of the reader's branch of a fork can still tell where the fork began.
type Mark struct {
	Position
	// Trail has the first bytes of the hashes of the blocks just before Seq, oldest first.
	Trail string `json:"-"`
	Refs  Refs   `json:"-"`
}

// ShortRef is the first bytes of a header's lineage. Zero is unknown.
type ShortRef uint32

// Short cuts a lineage to what a Mark keeps of it.
func Short(ref block.Ref) ShortRef { return ShortRef(ref >> 32) }

// Names reports whether r stands for a header. Older stores have a header's own ref in place of its lineage.
func (r ShortRef) Names(h *block.Header) bool {
	return r != 0 && (Short(h.Lineage()) == r || Short(h.Ref()) == r)
}

// Refs are the lineages of some of the headers that a reader took. Each stands for the whole history before it, which
// the hash of a body does not. The reader has heard of all those blocks, except up to the mark's Unheard.
// A mark that was made from positions without lineages has none.
type Refs struct {
	last    Lineage
	anchors [anchors]ShortRef // a ring: see anchorSlot
}

func anchorSlot(seq uint64) uint64 { return seq / anchorEvery % anchors }

// HasRefs reports whether the mark remembers any header.
func (m Mark) HasRefs() bool { return m.Refs != Refs{} }

// Lineage returns that of the reader's last block, or zero if the mark does not remember it.
func (m Mark) Lineage() Lineage { return m.Refs.last }

// Unheard returns the highest number at which the mark's history may have a block that was neither delivered
// nor named to the reader. It is zero unless the reader has crossed to another branch.
func (m Mark) Unheard() uint64 { return m.Lineage().unheard(m.Seq) }

// RefAt returns the reader's header of a number, or zero if the mark does not remember it.
func (m Mark) RefAt(seq uint64) ShortRef {
	switch {
	case seq == m.Seq:
		return m.Refs.last.Ref()
	case seq < m.Seq && m.Seq-seq < RefBlocks && seq%anchorEvery == 0:
		return m.Refs.anchors[anchorSlot(seq)]
	}
	return 0
}

// OldestRef returns the lowest number whose header the mark remembers, or Seq if there is none.
func (m Mark) OldestRef() uint64 {
	seq := m.Seq - min(m.Seq, RefBlocks-1)
	for seq < m.Seq && m.RefAt(seq) == 0 {
		seq++
	}
	return seq
}

// Take returns the mark moved over a block, if that lies further on, for a reader that has heard of all before it.
func (m Mark) Take(h *block.Header) Mark {
	return m.Pass(Position{h.Producer, h.Seq, h.Hash}, LineageOf(h, 0))
}

// Pass is Take for a block that is known by its position, and by its lineage unless that is zero.
func (m Mark) Pass(to Position, lineage Lineage) Mark {
	if to.Seq <= m.Seq {
		return m
	}
	next := m.Advance(to)
	if lineage == 0 || to.Hash == (ident.Hash{}) || to.Seq == 1 { // block 1 has no history for a ref to stand for
		return next
	}
	// The older refs may be of a branch that the reader has left, and so cannot vouch for more than they did.
	if to.Seq == m.Seq+1 && lineage.unheard(to.Seq) >= m.Unheard() {
		next.Refs = m.Refs
	}
	next.Refs.last = lineage
	if to.Seq%anchorEvery == 0 {
		next.Refs.anchors[anchorSlot(to.Seq)] = lineage.Ref()
	}
	return next
}

// Advance returns the mark moved to a position, if that lies further on. It then has no Refs.
func (m Mark) Advance(to Position) Mark {
	switch {
	case to.Seq <= m.Seq:
		return m
	case to.Seq > m.Seq+1 || m.Hash == ident.Hash{}:
		return Mark{Position: to}
	}
	return Mark{Position: to, Trail: m.Trail[max(0, len(m.Trail)-(TrailBlocks-1)*prefixSize):] + string(m.Hash[:prefixSize])}
}

// Oldest returns the lowest number that the mark remembers.
func (m Mark) Oldest() uint64 { return m.Seq - uint64(len(m.Trail)/prefixSize) }

// Passed reports whether the reader's block of a number from Oldest to Seq has the given hash.
func (m Mark) Passed(seq uint64, hash ident.Hash) bool {
	if seq == m.Seq {
		return hash == m.Hash
	}
	return m.Trail[int(seq-m.Oldest())*prefixSize:][:prefixSize] == string(hash[:prefixSize])
}

// Marks is how far a reader has got with each producer.
type Marks map[ident.Key]Mark

// Advance moves on to each of the given marks that lies further on.
func (all Marks) Advance(to ...Mark) {
	for _, m := range to {
		if old := all[m.Producer]; m.Seq > old.Seq {
			if m.Trail == "" {
				m.Trail = old.Advance(m.Position).Trail
			}
			all[m.Producer] = m
		}
	}
}

// Pass moves a producer's mark as Mark.Pass does.
func (all Marks) Pass(to Position, lineage Lineage) {
	all[to.Producer] = all[to.Producer].Pass(to, lineage)
}

// Sorted returns the marks in the order of their producers.
func (all Marks) Sorted() []Mark { return sortMarks(all.list()) }

// list returns the marks in no order, and allocates once.
func (all Marks) list() []Mark {
	return slices.AppendSeq(slices.Grow([]Mark(nil), len(all)), maps.Values(all))
}

// sortMarks sorts marks by producer, in place.
func sortMarks(marks []Mark) []Mark {
	slices.SortFunc(marks, func(a, b Mark) int { return a.Producer.Compare(b.Producer) })
	return marks
}

// AppendMarks appends the binary form of marks, without their Refs.
func AppendMarks(b []byte, marks []Mark) []byte {
	for _, m := range marks {
		b = append(append(m.Append(b), byte(len(m.Trail)/prefixSize)), m.Trail...)
	}
	return b
}

// ParseMarks undoes AppendMarks.
func ParseMarks(b []byte) (marks []Mark, ok bool) {
	for len(b) > PositionSize {
		p, blocks := ParsePosition(b), int(b[PositionSize])
		b = b[PositionSize+1:]
		if blocks > TrailBlocks || blocks > 0 && uint64(blocks) >= p.Seq || len(b) < blocks*prefixSize {
			return nil, false
		}
		marks, b = append(marks, Mark{Position: p, Trail: string(b[:blocks*prefixSize])}), b[blocks*prefixSize:]
	}
	return marks, len(b) == 0
}

// AppendRefs appends the Refs of marks, in RefsSize bytes each. It leaves out their Crossings.
func AppendRefs(b []byte, marks []Mark) []byte {
	for _, m := range marks {
		b = binary.BigEndian.AppendUint32(b, uint32(m.Refs.last.Ref()))
		for _, ref := range m.Refs.anchors {
			b = binary.BigEndian.AppendUint32(b, uint32(ref))
		}
	}
	return b
}

// ParseRefs gives marks the Refs that AppendRefs wrote for them. Bytes of any other length change nothing.
func ParseRefs(b []byte, marks []Mark) {
	if len(b) != len(marks)*RefsSize {
		return
	}
	next := func() ShortRef {
		ref := ShortRef(binary.BigEndian.Uint32(b))
		b = b[ShortRefSize:]
		return ref
	}
	for i := range marks {
		refs := &marks[i].Refs
		refs.last = Lineage(next())
		for slot := range refs.anchors {
			refs.anchors[slot] = next()
		}
	}
}
