package stream

import (
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
)

const (
	// Patience is the time within which every connected node gets a block.
	Patience = 10 * time.Second
	// Recheck is how often to ask a follower that is Waiting.
	Recheck = 250 * time.Millisecond
)

// Waits ends the wait of streams whose positions lie above all that their node holds. Such a node is either behind, and
// the reader has had its last blocks, or the reader's branch is lost and those blocks are news. No header tells which.
// The first is far commoner, since any partition causes it. So the blocks wait as long as retention safely allows, which
// is half the grace, and a ready node then hands them over as possible repeats. The wait ends sooner if the key
// publishes below the position meanwhile, which shows a fork.
//
// A node's streams share one, so that the wait also ends for an application that never keeps a stream open for long.
type Waits struct {
	now   func() time.Duration
	ready func() bool

	mu    sync.Mutex
	since map[ident.Key]wait
}

// wait is since when a producer's blocks up to top have been held back from a reader at a position.
type wait struct {
	top, position uint64
	since         time.Duration
}

// NewWaits returns the Waits of a node, on the clock that its store is given. They are safe for concurrent use if its two functions are.
func NewWaits(now func() time.Duration, ready func() bool) *Waits {
	return &Waits{now: now, ready: ready, since: map[ident.Key]wait{}}
}

// begin notes that a stream holds back the blocks from first to top, and returns since when the first has waited.
func (w *Waits) begin(at position.Position, first, top uint64) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := w.since[at.Producer]; last.top < first || last.position <= top {
		w.since[at.Producer] = wait{top, at.Seq, w.now()}
	}
	return w.since[at.Producer].since
}

// ShareWaits bounds a stream's wait for blocks that its node may never get. Without it that wait has no end.
func (f *Follower) ShareWaits(waits *Waits) { f.waits = waits }

// Waiting reports whether the stream may have something to say later, though the store does not change.
func (f *Follower) Waiting() bool { return len(f.waiting) > 0 }

// beginWait follows the review of a lane.
func (f *Follower) beginWait(l *lane) {
	if f.waits == nil || l.Stranded() == 0 {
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
	top := held[len(held)-1].Last
	since, now := f.waits.begin(l.Position, l.Stranded(), top), f.waits.now()
	l.deadline = since + f.store.Grace()/2
	for _, h := range f.store.Versions(l.Producer, top) {
		// An age leaves out the time in transit, so later blocks get their time to come.
		if age, _ := f.store.Age(h, now); now-age-f.store.Downtime(h) > since {
			l.deadline = min(l.deadline, now-age+Patience)
		}
	}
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
