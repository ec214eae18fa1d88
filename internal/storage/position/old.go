package position

import (
	"slices"
	"strconv"
	"strings"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// This file reads what earlier releases gave out and stored. Their streams handed over one version of each number, and
// a position does not say which: after a crossing it is not the ancestor. So such a position claims the blocks below it
// only until something shows a fork. From then on it claims its own block, and those that its trail shows.

// Old returns the mark of a reader of the first release, which kept nothing but a position.
func Old(at Position) Mark { return oldMark{Position: at}.mark() }

// unknown returns the mark of a reader that claims no block but the position's own.
func unknown(at Position) Mark {
	if at.Seq == 0 {
		return Old(at)
	}
	t := Old(at).tree()
	t.dropClaims()
	return t.Mark()
}

// weighClaims drops the claims on unrecorded numbers if the reader or its node knows of a fork, or the reader has just accepted a gap.
// A fork at one number proves nothing about another, but the reader may have crossed at any number above it.
func (t *tree) weighClaims(history History) {
	forked := func(b *branch) bool {
		beside := func(other *branch) bool { return other != b && other.low <= b.first }
		crossed, afterGap := b.low > 1 || t.forgot || slices.ContainsFunc(t.branches, beside), b.first > b.last
		return b.below == unrecorded && (crossed || afterGap || history.ShowsFork(b.first))
	}
	if slices.ContainsFunc(t.branches, forked) {
		t.dropClaims()
	}
}

// IsOld reports whether a mark still has the claim of a release without siblings.
func (m Mark) IsOld() bool {
	return slices.ContainsFunc(m.Firm().unpackEnds().branches, func(b *branch) bool { return b.below == unrecorded })
}

// Presumed returns the numbers of the held blocks that count as taken only by that claim.
func (m Mark) Presumed(history History) (_ Span, some bool) {
	t := m.Firm().tree()
	t.followTrail(history)
	t.weighClaims(history)
	for _, b := range t.branches {
		if b.below != unrecorded || b.first <= b.low {
			continue
		}
		if held := history.Outline(b.low, b.first-1, nil); len(held) > 0 {
			return Span{held[0].Seq, held[len(held)-1].Seq}, true
		}
	}
	return Span{}, false
}

func (t *tree) dropClaims() {
	for _, b := range t.branches {
		if b.below == unrecorded {
			b.below = noVersion
		}
	}
}

// old reads 8 or 16 hex digits, with or without 0x. The low half is a ref. The high half is zero,
// or how far back the last ancestor lies that the reader may not have heard of.
func (l Lineage) old() (_ uint64, ok bool) {
	if len(l) > len("0x")+4*refSize {
		return 0, false
	}
	digits := strings.TrimPrefix(strings.ToLower(string(l)), "0x")
	n, err := strconv.ParseUint(digits, 16, 64)
	return n, err == nil && (len(digits) == 2*refSize || len(digits) == 4*refSize)
}

func oldTree(at Position, last ref, depth uint64) tree {
	main := &branch{low: 1, first: at.Seq, last: at.Seq, below: uncontested, ref: last}
	if depth > 0 && depth < at.Seq {
		main.low = at.Seq - depth + 1
	}
	t := tree{Position: at, branches: []*branch{main}, vague: at.Seq}
	if at.Hash == (ident.Hash{}) {
		main.first, t.began = at.Seq+1, at.Seq
	}
	return t
}

// An old mark had the refs of the last oldAnchors multiples of oldAnchorEvery, in a ring.
const oldAnchors, oldAnchorEvery = 4, 8

type oldMark struct {
	Position
	ref   ref
	depth uint64
	ring  [oldAnchors]ref
	trail []uint32
}

func (old oldMark) mark() Mark {
	if old.Seq == 0 {
		return Mark{Position: old.Position}
	}
	if old.Hash == (ident.Hash{}) {
		old = oldMark{Position: old.Position}
	}
	t := oldTree(old.Position, old.ref, old.depth)
	t.trail, t.main().below, t.began = old.trail, unrecorded, 0
	if old.depth >= old.Seq { // a crossing that low cannot show
		t.dropClaims()
	}
	for seq := old.Seq - min(old.Seq, oldAnchors*oldAnchorEvery) + 1; seq < old.Seq; seq++ {
		if seq%oldAnchorEvery == 0 {
			t.main().anchors = append(t.main().anchors, anchor{seq, old.ring[seq/oldAnchorEvery%oldAnchors]})
		}
	}
	return t.Mark()
}

// OldList is a list of marks as earlier releases stored it for a consumer.
type OldList struct {
	Trails    []byte        `json:"marks,omitempty"` // each position, with the hashes before it
	Refs      []byte        `json:"refs,omitempty"`
	Crossings []oldCrossing `json:"crossings,omitempty"`
}

type oldCrossing struct {
	Index uint64 `json:"index"` // of the mark
	Depth uint64 `json:"depth"`
}

func (in *input) position() Position {
	return Position{Producer: ident.Key(in.hash()), Seq: in.uint64(), Hash: in.hash()}
}

// Parse returns the marks.
func (list OldList) Parse() (_ []Mark, ok bool) {
	var all []oldMark
	trails, refs := input{rest: list.Trails}, input{rest: list.Refs}
	for len(trails.rest) > 0 {
		old := oldMark{Position: trails.position(), ref: ref{low: refs.uint32()}}
		length := trails.uvarint()
		if length > min(maxTrail, old.Seq-1) {
			return nil, false
		}
		for range length {
			old.trail = append(old.trail, trails.uint32())
		}
		for i := range old.ring {
			old.ring[i] = ref{low: refs.uint32()}
		}
		all = append(all, old)
	}
	return list.convert(all), !trails.short
}

func (list OldList) convert(all []oldMark) (marks []Mark) {
	for _, c := range list.Crossings {
		if c.Index < uint64(len(all)) {
			all[c.Index].depth = c.Depth
		}
	}
	for _, old := range all {
		marks = append(marks, old.mark())
	}
	return marks
}

// ParseOldCursor returns the marks in the bytes of a cursor with a prefix from "c1" to "c5".
func ParseOldCursor(prefix string, b []byte) (_ []Mark, ok bool) {
	var list OldList
	var all []oldMark
	in := input{rest: b}
	if prefix == "c5" { // the crossings, and then a cursor of another kind
		for count := in.uvarint(); count > 0 && !in.short; count-- {
			list.Crossings = append(list.Crossings, oldCrossing{in.uvarint(), in.uvarint()})
		}
		prefix = string(in.bytes(uint64(len(prefix))))
	}
	switch prefix {
	case "c1":
		for len(in.rest) > 0 {
			all = append(all, oldMark{Position: in.position()})
		}
	case "c2":
		list.Trails = in.rest
		return list.Parse()
	case "c3":
		refs := in.uvarint() * (1 + oldAnchors) * refSize
		list.Trails = in.bytes(uint64(len(in.rest)) - refs)
		list.Refs = in.rest
		marks, ok := list.Parse()
		return marks, ok && !in.short
	case "c4":
		for len(in.rest) > 0 {
			old := oldMark{Position: Position{Producer: ident.Key(in.hash()), Hash: in.hash()}, ref: ref{low: in.uint32()}}
			old.Seq = in.uvarint()
			all = append(all, old)
		}
	default:
		return nil, false
	}
	return list.convert(all), !in.short
}
