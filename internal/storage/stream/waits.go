package stream

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// Patience is the time within which every connected node gets a block.
	Patience = 10 * time.Second
	// Recheck is how often to ask a follower that is Waiting.
	Recheck = 250 * time.Millisecond
)

// Waits ends the wait of streams whose node lacks the headers between its blocks and their positions. Either it is
// behind or has a hole, and the reader has had those blocks, or the reader took another branch and they are news. No
// held header tells which. The first is far commoner, since any partition causes it. So the blocks wait as long as
// retention safely allows, which is half the grace, and a ready node then hands them over as possible repeats. The wait
// ends sooner if they are about to expire, or if the key publishes below the position meanwhile, which shows a fork.
//
// A node's streams share one, so that the wait also ends for an application that never keeps a stream open for long.
type Waits struct {
	now   func() time.Duration
	ready func() bool
	// fetches may be nil: see AwaitFetches.
	fetches Fetches

	mu  sync.Mutex
	all map[ident.Key][]wait // oldest first
	// beyond says since when a reader has stood far above each key's latest header, which has expired.
	beyond map[ident.Key]latestWait
}

// wait is since when some of a producer's blocks have been held back from a reader at a position.
type wait struct {
	store.Range
	position uint64
	since    time.Duration
}

type latestWait struct {
	latest store.Position
	since  time.Duration
}

// NewWaits returns the Waits of a node, on the clock that its store is given. They are safe for concurrent use if its two functions are.
func NewWaits(now func() time.Duration, ready func() bool) *Waits {
	return &Waits{now: now, ready: ready, all: map[ident.Key][]wait{}, beyond: map[ident.Key]latestWait{}}
}

// Fetches reports whether a node is being served a block in a range of a producer's numbers that was published by a time.
type Fetches func(producer ident.Key, blocks store.Range, by time.Duration) bool

// AwaitFetches has streams take a block for a fork only once the node has saved the later ones that it is fetching. Those may
// link it to the reader's position, as when lost blocks were signed again beyond a partition. It must precede the first use.
func (w *Waits) AwaitFetches(fetches Fetches) *Waits {
	w.fetches = fetches
	return w
}

// open returns a producer's waits whose readers the node has not reached. One whose blocks are pruned still shows since
// when a reader stood above.
func (w *Waits) open(s *store.Store, producer ident.Key) []wait {
	return slices.DeleteFunc(w.all[producer], func(old wait) bool {
		if held, found := s.RangeFrom(producer, old.Last); found {
			return held.Last >= old.position
		}
		return !s.Ahead(store.Position{Producer: producer, Seq: old.position})
	})
}

// standAbove notes a reader that is ahead of the node, though no block is held back from it yet.
func (w *Waits) standAbove(s *store.Store, at store.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	latest := cmp.Or(s.Latest(at.Producer), new(block.Header)).Seq
	waits := w.open(s, at.Producer)
	if !slices.ContainsFunc(waits, func(old wait) bool { return old.position > latest }) {
		waits = append(waits, wait{store.Range{First: latest + 1, Last: latest}, at.Seq, w.now()})
	}
	w.all[at.Producer] = waits
}

// begin notes that a stream holds back some blocks. It returns since when the first has waited,
// and since when a reader is known to have stood above them all.
func (w *Waits) begin(s *store.Store, at store.Position, blocks store.Range) (since, passed time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	waits := w.open(s, at.Producer)
	hasFirst := func(old wait) bool { return old.First <= blocks.First && blocks.First <= old.Last }
	isAbove := func(old wait) bool { return old.position >= blocks.Last }
	if !slices.ContainsFunc(waits, hasFirst) || !slices.ContainsFunc(waits, isAbove) {
		waits = append(waits, wait{blocks, at.Seq, w.now()})
	}
	w.all[at.Producer] = waits
	return waits[slices.IndexFunc(waits, hasFirst)].since, waits[slices.IndexFunc(waits, isAbove)].since
}

// beginBeyond notes that a reader stands above an expired latest header, and returns since when one has.
func (w *Waits) beginBeyond(latest store.Position) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.beyond[latest.Producer].latest != latest {
		w.beyond[latest.Producer] = latestWait{latest, w.now()}
	}
	return w.beyond[latest.Producer].since
}

// ShareWaits bounds a stream's wait for blocks that its node may never get. Without it that wait has no end.
func (f *Follower) ShareWaits(waits *Waits) { f.waits, f.opened = waits, waits.now() }

// Waiting reports whether the stream may have something to say later, though the store does not change.
func (f *Follower) Waiting() bool { return len(f.waiting) > 0 }

// beginWait follows the review of a lane.
func (f *Follower) beginWait(l *lane) {
	first, last := l.Doubtful()
	if f.waits == nil {
		return
	}
	if first == 0 {
		if f.store.Ahead(l.Position) {
			f.waits.standAbove(f.store, l.Position)
		}
		f.awaitLatest(l)
		return
	}
	f.enlist(l)
	since, passed := f.waits.begin(f.store, l.Position, store.Range{First: first, Last: last})
	if last <= l.resumed { // Waits has no note of a producer that the node had not heard of
		passed = min(passed, f.opened)
	}
	now := f.waits.now()
	l.deadline = since + f.store.Grace()/2
	for _, h := range f.store.Headers(l.Producer, first) {
		age, _ := f.store.Age(h, now)
		l.deadline = min(l.deadline, max(since+Patience, now-age+f.store.Window()+f.store.Grace()/2))
	}
	l.limit = l.deadline
	if held, _ := f.store.RangeFrom(l.Producer, last); !f.store.Ahead(store.Position{Producer: l.Producer, Seq: held.Last + 1}) {
		return // below its latest header, a key may be signing lost blocks again with their own bytes
	}
	later := func(b position.Block) bool {
		age, _ := f.store.Age(b.Header, now)
		return now-age-f.store.Downtime(b.Header) > passed
	}
	history := f.store.History(l.Producer)
	doubtful := history.Outline(first, last, nil)
	var earlier *block.Header // the block above, if it is from before the reader passed
	for i, b := range slices.Backward(doubtful) {
		// A lost block that is signed again looks new, but is no younger than one that may descend from it.
		if !later(b) || earlier != nil && (earlier.Seq > b.Seq+1 || earlier.Prev == b.Hash) {
			earlier = b.Header
			continue
		}
		earlier = nil
		age, _ := f.store.Age(position.Lowest(history, doubtful[max(i-1, 0)], b, later).Header, now)
		l.deadline = min(l.deadline, now-age+Patience) // An age leaves out the time in transit, so later blocks get their time to come.
	}
}

// awaitLatest is the same wait for blocks that have all expired, so that a possible conflict is all that can come.
func (f *Follower) awaitLatest(l *lane) {
	if end, ok := f.unsureLatest(l); ok {
		deadline := f.waits.beginBeyond(end.Position()) + f.store.Grace()/2
		if !f.over(l, deadline) {
			f.enlist(l)
			l.deadline, l.limit = deadline, deadline
			return
		}
		f.untold = append(f.untold, end)
	}
	l.deadline = 0
}

// enlist comes before a lane is given a deadline.
func (f *Follower) enlist(l *lane) {
	if l.deadline == 0 {
		f.waiting = append(f.waiting, l)
	}
}

// over reports whether a lane's wait for a deadline has ended. A full node does not wait to be ready: it may never be,
// and is about to drop the blocks.
func (f *Follower) over(l *lane, deadline time.Duration) bool {
	return f.waits.now() >= deadline && (f.waits.ready() || f.store.NeedsRoom(l.Producer))
}

// awaitsFetches reports whether a lane's wait outlasts its deadline. Blocks that were published after that do not count,
// so a fork that goes on cannot renew the wait.
func (f *Follower) awaitsFetches(l *lane) bool {
	_, last := l.Doubtful()
	return f.waits.fetches != nil && f.waits.now() < l.limit && last < l.Seq && !f.store.NeedsRoom(l.Producer) &&
		f.waits.fetches(l.Producer, store.Range{First: last + 1, Last: l.Seq}, l.deadline)
}

// endWaits has the lanes reviewed whose wait is over.
func (f *Follower) endWaits() {
	f.waiting = slices.DeleteFunc(f.waiting, func(l *lane) bool {
		if l.deadline != 0 && f.over(l, l.deadline) && !f.awaitsFetches(l) {
			l.StopWaiting()
			l.deadline, f.stale = 0, append(f.stale, l)
		}
		return l.deadline == 0
	})
}
