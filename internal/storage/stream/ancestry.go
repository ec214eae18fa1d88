package stream

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// checkAncestry suspects the blocks before the trail that the headers in a lane's first mark do not vouch for.
// It goes by the first mark because all later blocks came from this store. The result is that of lookBack.
func (f *Follower) checkAncestry(l *lane) (awaited bool) {
	mark := l.opened
	if !mark.HasRefs() {
		return false
	}
	parted, shared, vouched := f.parting(mark)
	if parted == 0 {
		return false
	}
	base, unmoved := f.store.Base(l.Producer), l.Seq == mark.Seq
	switch {
	case shared > 0:
		f.suspectNear(l, store.Range{First: shared + 1, Last: vouched - 1})
	case f.holds(l, max(base, mark.OldestRef()), parted-1):
		f.suspectBelow(l, vouched)
	default:
		return unmoved // a block that is on its way may show that the fork is shallow
	}
	return unmoved && !f.holds(l, max(base, shared+1), mark.Seq-1)
}

// parting walks back from a mark along the reader's headers. parted is the lowest number at which the store has
// another header instead, and shared the highest below that at which it has the reader's. Either may be zero.
// From vouched on, the trail or a shared header says which blocks the reader took.
//
// The parent of a shared header counts as the reader's too. If the reader took another there, it has since
// crossed over to the store's branch. It was told then, or else its mark says up to where it was not (crossing.go).
func (f *Follower) parting(mark store.Mark) (parted, shared, vouched uint64) {
	vouched = mark.Oldest()
	last := mark.Lineage().Ref()
	taken := withRef(f.store.Versions(mark.Producer, mark.Seq), last)
	if taken != nil && len(f.store.Unlinked(mark.Producer)) == 0 {
		return 0, mark.Seq, vouched // the usual case, in which the walk would find nothing
	}
	for _, next := range f.store.Versions(mark.Producer, mark.Seq+1) {
		if next.Parent != 0 && store.Short(next.Parent) != last && (taken == nil || !next.Follows(taken)) {
			parted = mark.Seq
		}
	}
	var parent store.ShortRef // zero where no shared header names one
	for seq, oldest := mark.Seq, max(1, min(mark.OldestRef(), mark.Oldest())); seq >= oldest; seq-- {
		versions, remembered := f.store.Versions(mark.Producer, seq), mark.RefAt(seq)
		h := cmp.Or(withRef(versions, parent), withRef(versions, remembered))
		expected := parent != 0 || remembered != 0
		parent = 0
		if h != nil {
			parent, shared = store.Short(h.Parent), max(shared, seq)
			if seq+1 == vouched {
				vouched = seq
			}
		} else if expected && len(versions) > 0 {
			parted, shared = seq, 0
		}
	}
	return parted, shared, vouched
}

// descendsFromHeld reports whether a mark's lineage leads back, header by header, to the store's block of a number.
func (f *Follower) descendsFromHeld(mark store.Mark, seq uint64) bool {
	ref := mark.Lineage().Ref()
	for at := mark.Seq; at >= seq && ref != 0; at-- {
		h := withRef(f.store.Versions(mark.Producer, at), ref)
		if h == nil || at == seq {
			return h != nil
		}
		ref = store.Short(h.Parent)
	}
	return false
}

// withRef returns the header that a mark or a successor's Parent names, or nil.
func withRef(versions []*block.Header, ref store.ShortRef) *block.Header {
	i := slices.IndexFunc(versions, ref.Names)
	if i < 0 {
		return nil
	}
	return versions[i]
}
