package stream

import (
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// prefix is the first bytes of a hash.
type prefix [4]byte

// step is what a lane remembers of a block that it delivered.
type step struct {
	hash    prefix
	lineage store.ShortRef
}

// delivered is the blocks that a lane has delivered, back to the oldest that the store retains. With it a
// version that is saved long after the stream has passed its number can be compared with the application's.
type delivered struct {
	after uint64 // the number before the first of steps
	steps []step
	// crossed is the last block whose header named another history than the lane's. From there
	// on, the lane's lineages do not say what the application took before.
	crossed uint64
}

// take moves a lane over a Block.
func (l *lane) take(e *Event) {
	l.Mark = l.Pass(e.Position(), e.Lineage)
	l.delivered.steps = append(l.delivered.steps, step{prefix(e.Header.Hash[:]), l.Lineage().Ref()})
	l.last = e.Header
}

// forgotten reports whether a lane once knew what the application took for a number, or for a later one, and no longer does.
func (l *lane) forgotten(seq uint64) bool {
	return l.delivered.after > l.opened.Seq && seq <= l.delivered.after
}

func (l *lane) stepAt(seq uint64) step { return l.delivered.steps[seq-l.delivered.after-1] }

// oldestKnown returns the lowest number from which a lane knows every block that the application took.
func (l *lane) oldestKnown() uint64 {
	if l.delivered.after > l.opened.Seq || l.opened.Hash == (ident.Hash{}) {
		return l.delivered.after + 1
	}
	return l.opened.Oldest()
}

// took reports whether the application took a body. Its number must be from oldestKnown to the position.
func (l *lane) took(h *block.Header) bool {
	if h.Seq <= l.opened.Seq {
		return l.opened.Passed(h.Seq, h.Hash)
	}
	return l.stepAt(h.Seq).hash == prefix(h.Hash[:])
}

// forgetPruned drops what a lane remembers below both its trail and the store's history.
func (f *Follower) forgetPruned(l *lane) {
	keep := min(l.Oldest(), f.store.Base(l.Producer))
	held, found := f.store.RangeFrom(l.Producer, 1)
	if found {
		keep = min(keep, held.First)
	}
	d := &l.delivered
	if keep > d.after+1 {
		d.steps, d.after = d.steps[keep-d.after-1:], keep-1
	}
}
