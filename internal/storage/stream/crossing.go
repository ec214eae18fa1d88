package stream

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// An application that takes a block of another branch gets that branch's lineage, perhaps before this node has fetched
// and named the branch's earlier blocks. So the lineage also says up to which number it may not have heard of them
// (store.Mark.Unheard), and any stream that is opened with it suspects those. Each block lowers that number
// as far as the branch has been named.

// descent is a lane's walk back along the branch that it has crossed to.
type descent struct {
	heard *block.Header // the lowest so far; the application has heard of it and of all that lead from it to the position
	left  store.Mark    // from where it crossed, if it did so in this stream
}

// crosses reports whether the next block names another predecessor, or another history, than a lane's position.
func (f *Follower) crosses(l *lane, next *block.Header) bool {
	if l.last != nil {
		return !next.Follows(l.last)
	}
	if l.Hash == (ident.Hash{}) {
		return false
	}
	ref := l.Lineage().Ref()
	taken := withRef(f.store.Versions(l.Producer, l.Seq), ref)
	if taken != nil {
		return !next.Follows(taken)
	}
	// Older stores have headers that name their parents by ref, which cannot be compared with a lineage.
	byRef := slices.ContainsFunc(f.store.Versions(l.Producer, next.Seq+1), func(h *block.Header) bool { return h.Parent == next.Ref() })
	return next.Prev != l.Hash || ref != 0 && next.Parent != 0 && store.Short(next.Parent) != ref && !byRef
}

// unheardBefore returns the Unheard of a lane that takes its next block.
func (f *Follower) unheardBefore(l *lane, next *block.Header) uint64 {
	unheard := l.Unheard()
	switch {
	case f.crosses(l, next):
		unheard, l.delivered.crossed = l.Seq, next.Seq
		l.descent = descent{heard: next, left: l.Mark}
	case unheard == 0:
		return 0
	case l.descent.heard == nil:
		l.descent.heard = next
	}
	lowest, rejoins := f.descend(l)
	if lowest != l.descent.heard && !f.toldAll(l) { // asked last, so that it covers what was saved during the walk
		return unheard
	}
	l.descent.heard = lowest
	if rejoins {
		unheard = min(unheard, l.descent.left.Unheard())
	}
	return min(unheard, lowest.Seq-1)
}

// descend goes on with a lane's descent through the held headers, and returns the lowest.
// rejoins says that its parent is a header that the application took before it crossed.
func (f *Follower) descend(l *lane) (lowest *block.Header, rejoins bool) {
	for lowest = l.descent.heard; lowest.Seq > 1; {
		if lowest.Parent != 0 && store.Short(lowest.Parent) == l.descent.left.RefAt(lowest.Seq-1) {
			return lowest, true
		}
		versions := f.store.Versions(l.Producer, lowest.Seq-1)
		i := slices.IndexFunc(versions, lowest.Follows)
		if i < 0 {
			break
		}
		lowest = versions[i]
	}
	return lowest, false
}

// toldAll reports whether every held version behind a lane that has been reviewed was delivered or named.
// That is not so while a hole may hide a fork, or if something has been saved since the review.
func (f *Follower) toldAll(l *lane) bool {
	saved, _ := f.store.SavedSince(l.Producer, l.doubts.serial)
	_, untold := f.store.NextConflict(f.serial)
	behind := func(seq uint64) bool { return seq <= l.Seq }
	return !untold && !slices.ContainsFunc(saved, behind) && f.holds(l, f.store.Base(l.Producer), l.Seq)
}
