package stream

import (
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// Patience is the time within which every connected node gets a block.
	Patience = 10 * time.Second
	// Recheck is how often to ask a follower that is Waiting.
	Recheck = 250 * time.Millisecond
)

// Waits ends the wait of streams whose positions lie above all that their node holds. Such a node is either behind, and
// the reader has had its last blocks, or the reader's branch is lost and those blocks are news. No header tells which.
// So once a ready node has got no further for Patience, its streams hand them over as possible repeats.
//
// A node's streams share one, so that the wait also ends for an application that never keeps a stream open for long.
type Waits struct {
	now   func() time.Duration
	ready func() bool

	mu    sync.Mutex
	since map[ident.Key]wait
}

// wait is since when a stream has waited for a producer's block above top.
type wait struct {
	top   uint64
	since time.Duration
}

// NewWaits returns the Waits of a node. They are safe for concurrent use if its two functions are.
func NewWaits(now func() time.Duration, ready func() bool) *Waits {
	return &Waits{now: now, ready: ready, since: map[ident.Key]wait{}}
}

// deadline notes that a stream waits for a block above top, and returns until when.
func (w *Waits) deadline(producer ident.Key, top uint64) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.since[producer].top != top {
		w.since[producer] = wait{top, w.now()}
	}
	return w.since[producer].since + Patience
}

// ShareWaits bounds a stream's wait for blocks that its node may never get. Without it that wait has no end.
func (f *Follower) ShareWaits(waits *Waits) { f.waits = waits }

// Waiting reports whether the stream may have something to say later, though the store does not change.
func (f *Follower) Waiting() bool { return len(f.waiting) > 0 }

// beginWait follows the review of a lane.
func (f *Follower) beginWait(l *lane) {
	if f.waits == nil || !l.Stranded() {
		l.deadline = 0
		return
	}
	held := f.store.Ranges(l.Producer)
	if len(held) == 0 || held[len(held)-1].Last >= l.Seq { // a hole is filled or replaced
		l.deadline = 0
		return
	}
	if l.deadline == 0 {
		f.waiting = append(f.waiting, l)
	}
	l.deadline = f.waits.deadline(l.Producer, held[len(held)-1].Last)
}

// endWaits has the lanes reviewed whose wait is over.
func (f *Follower) endWaits() {
	f.waiting = slices.DeleteFunc(f.waiting, func(l *lane) bool {
		if l.deadline != 0 && f.waits.now() >= l.deadline && f.waits.ready() {
			l.StopWaiting()
			l.deadline, f.stale = 0, append(f.stale, l)
		}
		return l.deadline == 0
	})
}
