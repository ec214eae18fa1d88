package log

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// cachedDepth is the depth down to which the sums of ranges are kept. Below it are 25 of 100,000 producers.
	cachedDepth = 3 * wire.PartBits
)

// Part returns one of the wire.Parts parts of a range.
func Part(names ident.Subtree, i int) ident.Subtree {
	depth := names.Depth + wire.PartBits
	return ident.Subtree{Bits: names.Bits | uint64(i)<<(ident.MaxDepth-depth), Depth: depth}
}

// sums is what some logs add to a digest. A closed producer of which no block is kept counts only in all:
// a node that joined later may never have heard of it, and would differ from its peers for ever.
type sums struct{ usual, all Print }

func (s sums) plus(other sums) sums { return sums{s.usual.plus(other.usual), s.all.plus(other.all)} }

func (s sums) pick(all bool) Print {
	if all {
		return s.all
	}
	return s.usual
}

func (ls *Set) setSum(l *Log, sum sums) {
	for depth := wire.PartBits; depth <= cachedDepth && sum != l.sum; depth += wire.PartBits {
		names := ident.SubtreeAt(uint64(l.Name), depth)
		ls.sums[names] = ls.sums[names].plus(l.sum).plus(sum)
	}
	l.sum = sum
}

// SumsOf returns the sum of each part of a range.
func (ls *Set) SumsOf(names ident.Subtree, all bool, salt uint32) (parts [wire.Parts]uint32) {
	for i, sum := range ls.partsOf(names) {
		parts[i] = sum.pick(all).With(salt)
	}
	return parts
}

// SumOfAll returns the exclusive or of the usual sums of all parts.
func (ls *Set) SumOfAll(salt uint32) (all uint32) {
	for _, sum := range ls.SumsOf(ident.Subtree{}, false, salt) {
		all ^= sum
	}
	return all
}

func (ls *Set) partsOf(names ident.Subtree) (parts [wire.Parts]sums) {
	if names.Depth < cachedDepth {
		for i := range parts {
			parts[i] = ls.sums[Part(names, i)]
		}
		return parts
	}
	for _, l := range ls.Within(names) {
		i := uint64(l.Name) << names.Depth >> (ident.MaxDepth - wire.PartBits)
		parts[i] = parts[i].plus(l.sum)
	}
	return parts
}

// Ahead reports whether this node holds something in the listed parts of a range that their heads lack.
func (ls *Set) Ahead(names ident.Subtree, m *wire.Heads) bool {
	for i := range wire.Parts {
		if m.Listed&(1<<i) == 0 {
			continue
		}
		for _, l := range ls.Within(Part(names, i)) {
			if !l.Unlisted && l.sum.usual != (Print{}) && !slices.ContainsFunc(m.Heads, l.coveredBy) {
				return true
			}
		}
	}
	return false
}

// coveredBy reports whether a head shows that its sender has all that the log has.
func (l *Log) coveredBy(h wire.Head) bool {
	asFar := h.Producer == l.Name && l.Through <= h.Through && l.Top <= h.Top
	coversHoles := l.Beyond == 0 || h.Gapped || l.Top <= h.Through
	sameForks := l.forkSum == Print{} || l.forkSum.With(h.Salt) == h.Forks
	return asFar && coversHoles && !l.OtherTip(&h) && sameForks
}
