package stream

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
)

// A replacement behind a position is named unless the position's lineage leads back to it. Blocks that the store has
// yet to get may show that it does, so a stream waits for them. Every such wait has an end:
//
//   - Below the store's base, the node fetches what a stream asks for, or finds that it is gone.
//   - From the base on, nothing declares a block gone that is lost everywhere, not even if its header is kept.
//     But a ready node has every block that is to be had within Patience.

const (
	// Patience is the time within which every connected node gets a block.
	Patience = 10 * time.Second
	// Recheck is how often to ask a follower that is Waiting.
	Recheck = 250 * time.Millisecond
)

// WaitForBlocks lets a stream put off naming a replacement until its age is Patience and its node is ready.
// Otherwise a node that is one block behind a position would give a false alarm.
func (f *Follower) WaitForBlocks(age func() time.Duration, ready func() bool) {
	f.patient = func(waited time.Duration) bool { return waited+age() < Patience || !ready() }
}

// Waiting reports whether the stream may have something to say later, though the store does not change.
func (f *Follower) Waiting() bool { return len(f.waiting) > 0 }

// endWaits has the lanes reviewed whose wait is over.
func (f *Follower) endWaits() {
	f.waiting = slices.DeleteFunc(f.waiting, func(l *lane) bool {
		over := !f.patient(l.waited)
		if over {
			f.stale = append(f.stale, l)
		}
		return over
	})
}

// judgeReplacements names the next replacement that the application's lineage does not lead back to.
func (f *Follower) judgeReplacements(l *lane) (e Event, ok bool) {
	f.waiting = slices.DeleteFunc(f.waiting, func(other *lane) bool { return other == l })
	l.doubts.replaced = slices.DeleteFunc(l.doubts.replaced, func(seq uint64) (judged bool) {
		mark := l.opened
		if seq > mark.Seq {
			mark = l.Mark
		}
		versions := f.store.Versions(l.Producer, seq)
		if ok || len(versions) == 0 {
			return !ok // one that is lost is doubted again when it is saved again
		}
		replacement := store.Position{Producer: l.Producer, Seq: seq, Hash: versions[0].Hash}
		switch {
		case slices.Contains(l.doubts.taken, replacement):
		case f.descendsFromHeld(mark, seq):
			l.doubts.taken = append(l.doubts.taken, replacement)
		case f.awaitsLinks(l, seq, mark):
			return false
		default:
			e, ok = f.tellPossible(l, seq)
		}
		return true
	})
	return e, ok
}

// awaitsLinks reports whether the store may yet get blocks between a number and a mark, by which to follow its lineage.
func (f *Follower) awaitsLinks(l *lane, seq uint64, mark store.Mark) bool {
	if mark.Lineage() == 0 || f.holds(l, seq+1, mark.Seq) {
		return false
	}
	if !f.holds(l, seq+1, min(mark.Seq, f.store.Base(l.Producer)-1)) {
		return true
	}
	lacking := max(seq+1, f.store.Base(l.Producer))
	if held, found := f.store.RangeFrom(l.Producer, lacking); found && held.First <= lacking {
		lacking = held.Last + 1
	}
	l.waited = f.waited(number{l.Producer, lacking})
	if !f.patient(l.waited) {
		return false
	}
	if !slices.Contains(f.waiting, l) {
		f.waiting = append(f.waiting, l)
	}
	return true
}
