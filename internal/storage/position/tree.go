package position

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// MaxEnds is how many branches a mark names beside its own.
	MaxEnds = 8
	// A mark has an anchor at each of the nearAnchors numbers before it, and then at doubling distances.
	nearAnchors = 8
	// anchorLevels makes the anchors reach past a fork of 4,096 blocks, as many as a key can have pending.
	anchorLevels = 12
	// MaxSettled is how many records of expired forks a mark names: as many as a node keeps of a producer.
	MaxSettled = 17
	// maxHad is how many of their blocks it names as taken. One record is a range, and has no block.
	maxHad = MaxSettled - 1
)

// anchor is an earlier block of a branch. A node that lacks the branch's end takes up the walk there.
type anchor struct {
	seq uint64
	ref ref
}

// anchored reports whether a mark at head keeps anchors at a lower number. It keeps the last two multiples of each
// power of two, so the next anchor below a fork is less than twice the fork's depth away from it.
func anchored(seq, head uint64) bool {
	return head-seq <= max(nearAnchors, uint64(2)<<min(bits.TrailingZeros64(seq), anchorLevels))
}

// Anchored reports whether a mark at head keeps anchors at a number below it. If not, no later mark does.
func Anchored(seq, head uint64) bool { return seq < head && anchored(seq, head) }

// anchoredNumbers returns the numbers that are anchored at head, highest first.
func anchoredNumbers(head uint64) []uint64 {
	numbers := make([]uint64, 0, nearAnchors+anchorLevels)
	for seq := max(head, 1) - 1; seq > 0 && head-seq <= 2<<anchorLevels; {
		if anchored(seq, head) {
			numbers = append(numbers, seq)
			seq--
		} else {
			seq &= seq - 1 // only a multiple of a higher power can be
		}
	}
	return numbers
}

// branch says that a reader took the block with the number last and the lineage ref, and its ancestors down to first.
type branch struct {
	low, first, last uint64
	below            claim // on the numbers from low up to first, but without it
	ref              ref
	anchors          []anchor // lowest first
	// rooted is the bottom at which Orphans has seen the branch's block held with its parent. No mark stores it.
	rooted uint64
}

// claim says which blocks count as taken, of numbers that a reader has passed without a record of their versions.
type claim uint8

const (
	// uncontested blocks count for a reader that means to [Skip] them.
	uncontested claim = iota
	// The unrecorded numbers below an [Old] position count as uncontested ones do, until a fork is known: see weighClaims.
	unrecorded
	// noVersion counts for the numbers of a gap, below an [Unknown] position, and for unrecorded ones after a fork.
	noVersion
	claimBits = 2
)

// bottom returns the lowest number of which the branch claims a block.
func (b *branch) bottom() uint64 {
	if b.below == noVersion {
		return b.first
	}
	return b.low
}

func (b *branch) anchorAt(seq uint64) ref {
	for _, a := range b.anchors {
		if a.seq == seq {
			return a.ref
		}
	}
	return ref{}
}

// refAt returns the branch's end or anchor at a number.
func (b *branch) refAt(seq uint64) ref {
	if seq == b.last {
		return b.ref
	}
	return b.anchorAt(seq)
}

// upTo returns the part of a branch that ends in one of its blocks.
func (b *branch) upTo(seq uint64, end ref) *branch {
	anchors := slices.DeleteFunc(slices.Clone(b.anchors), func(a anchor) bool { return a.seq >= seq })
	return &branch{low: b.low, first: min(b.first, seq+1), last: seq, below: b.below, ref: end, anchors: anchors}
}

// extend moves the end of a branch to its child, or over a fold, in a mark at head.
func (b *branch) extend(seq uint64, child ref, head uint64) {
	b.anchors = append(b.anchors, anchor{b.last, b.ref})
	b.anchors = slices.DeleteFunc(b.anchors, func(a anchor) bool { return !a.ref.known() || !anchored(a.seq, head) })
	b.last, b.ref = seq, child
}

// absorb makes a branch go on down through the one that ends in the parent of its first block.
func (b *branch) absorb(below *branch) {
	above := slices.DeleteFunc(b.anchors, func(a anchor) bool { return a.seq <= below.last })
	b.anchors = slices.Concat(below.anchors, []anchor{{below.last, below.ref}}, above)
	if below.low <= b.low {
		b.below = below.below
	}
	b.low, b.first = min(b.low, below.low), below.first
}

// tree is the blocks that a reader has taken, named by the ends of their branches.
type tree struct {
	Position
	network  Network
	salt     Salt
	branches []*branch // the first ends at the Position, and none ends above it
	siblings uint64    // taken since the Position last moved
	// vague is the number up to which the reader may have taken blocks that no branch names.
	vague uint64
	// began is the number after which the reader chose to begin.
	began uint64
	// forgot says that a branch has been dropped. Only then is there a summary.
	forgot  bool
	summary summary
	// trail is that of a cursor of an earlier release, until the reader moves.
	trail []uint32
	// settled names the records of expired forks that the reader has been told of, or has had the blocks of. The latest is first.
	settled []uint32
	// had names blocks that the reader took, and that have such a record or will get one. The latest is first.
	had []uint32
	// rejected is the highest number of a block that the reader was handed as rejected.
	rejected uint64
}

func (t *tree) main() *branch { return t.branches[0] }

// open reports whether the Position names no block, as after a gap, so that any block follows it.
func (t *tree) open() bool { return t.Hash == ident.Hash{} && !t.main().ref.known() }

// skip moves the Position over blocks that the reader does without.
func (t *tree) skip(last uint64) {
	if last <= t.Seq {
		return
	}
	if t.dropTrail(); t.main().ref.known() {
		t.branches = slices.Insert(t.branches, 0, &branch{low: t.Seq + 1, first: t.Seq + 1})
	} else if t.main().first > t.main().low && t.main().low <= t.vague {
		t.main().first = t.Seq + 1 // the hash that named this number's version goes
		t.began = last
	}
	t.main().last, t.Seq, t.Hash, t.siblings = last, last, ident.Hash{}, 0
	t.trim()
}

// dropAnchors drops those of the other branches that a mark no longer keeps. A stream that went by them would hand over less than
// its consumer, which has only the mark, waits for. It reports whether one of them told more than the held headers do.
func (t *tree) dropAnchors(history History) (tellsLess bool) {
	for _, b := range t.branches[1:] {
		above := anchor{b.last, b.ref}
		for _, a := range slices.Backward(b.anchors) {
			tellsLess = tellsLess || !anchored(a.seq, t.Seq) && !t.leadsDown(history, above, a)
			above = a
		}
		b.anchors = slices.DeleteFunc(b.anchors, func(a anchor) bool { return !anchored(a.seq, t.Seq) })
	}
	return tellsLess
}

// leadsDown reports whether held headers link one anchor to a lower one, with no choice on the way.
// Anchors that lie far apart are dropped as much more seldom, so a reader's step costs a few lookups on average.
func (t *tree) leadsDown(history History, at, to anchor) bool {
	for {
		named := slices.DeleteFunc(history.Between(at.seq, at.seq), func(b Block) bool { return !at.ref.names(b) })
		if len(named) == 0 || slices.ContainsFunc(named, func(b Block) bool { return b.Lineage != named[0].Lineage }) {
			return false
		}
		if at.seq <= to.seq {
			return to.ref.fits(named[0].Lineage) // and does not name a correction
		}
		at = anchor{at.seq - 1, t.salt.refOf(named[0].ParentLineage())}
	}
}

// trim forgets the lowest branches beyond MaxEnds.
func (t *tree) trim() {
	for t.overflows() {
		t.forget(slices.MinFunc(t.branches[1:], func(a, b *branch) int { return cmp.Compare(a.last, b.last) }))
	}
}

func (t *tree) overflows() bool { return len(t.branches) > 1+MaxEnds }

func (t *tree) forget(b *branch) {
	t.vague, t.forgot = max(t.vague, b.last), true
	t.remove(b)
}

func (t *tree) remove(b *branch) {
	t.branches = slices.DeleteFunc(t.branches, func(other *branch) bool { return other == b })
}
