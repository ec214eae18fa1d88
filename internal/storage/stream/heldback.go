package stream

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// HeldBack is some saved blocks that a stream does not hand over, since no held header tells whether its reader has had them.
type HeldBack struct {
	Producer ident.Key
	store.Range
	since time.Duration // on the clock of Waits
}

// noteHeldBack follows the review of a lane.
func (f *Follower) noteHeldBack(l *lane) {
	first, last := l.HeldBack()
	if first == 0 || f.waits == nil {
		delete(f.heldBack, l.Producer)
		return
	}
	held, known := f.heldBack[l.Producer]
	if !known || first > held.Last {
		held = HeldBack{Producer: l.Producer, since: f.waits.now()}
	}
	held.Range = store.Range{First: first, Last: last}
	f.heldBack[l.Producer] = held
}

// HeldBack returns the blocks that the stream has held back for longest, if there are any.
func (f *Follower) HeldBack() (longest HeldBack, found bool) {
	for _, held := range f.heldBack {
		if !found || held.since < longest.since {
			longest, found = held, true
		}
	}
	return longest, found
}

// Overdue reports whether the headers that some blocks wait for should have come by now.
func (w *Waits) Overdue(held HeldBack) bool { return w.now()-held.since >= Patience }
