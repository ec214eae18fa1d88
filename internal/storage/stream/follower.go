// Package stream turns a store into ordered deliveries: each producer's blocks once, in order and
// with no gaps. docs/delivery.md describes what applications see.
package stream

import (
	"container/heap"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Follower is one stream. It has one owner and never waits: when it has nothing to say, ask again
// after the store's Changed channel, taken beforehand, is closed, and after Recheck if it is Waiting.
//
// It delivers exactly one version of each sequence number, and of the producers' next blocks the one
// that was published first. Conflicts are told at least once. An event costs it work only for the
// producers that have changed.
type Follower struct {
	store   *store.Store
	asker   store.Asker
	started bool
	ended   bool
	patient func(waited time.Duration) bool // see WaitForBlocks
	waited  func(number) time.Duration      // see ShareWaits
	// proposed is the checkpoint that the node was checking when the stream was opened.
	proposed []store.Position

	lanes    map[ident.Key]*lane
	revision uint64  // of the store, up to which changed lanes have been put in stale
	serial   uint64  // of the last of the store's conflicts that was looked at
	stale    []*lane // to be reviewed before the next block is chosen
	waiting  []*lane // to be reviewed when the stream is no longer patient
	ready    queue
	gone     map[ident.Key]*lane // their next block was gone at the last review
}

// lane is one producer's part of a stream.
type lane struct {
	store.Mark
	opened store.Mark // where the stream began
	// next is the block to deliver, as of the last review. The lane is in ready exactly while it is set.
	next  *block.Header
	order store.Order
	index int

	last      *block.Header // the block that it delivered last, if any
	delivered delivered
	doubts    doubts
	descent   descent
	told      map[uint64][]ident.Hash // the conflicts as the application knows them
	waited    time.Duration           // how long earlier streams had waited for the block that it waits for
}

// Follow returns the stream of what comes after a cursor. An empty cursor asks for every
// producer's blocks from the first. A cursor that is ahead of the store waits for it.
func Follow(s *store.Store, after Cursor) *Follower {
	f := FollowFromStart(s)
	f.start(after)
	return f
}

// FollowFromStart returns a stream that begins where the node's history does, with a Start event.
func FollowFromStart(s *store.Store) *Follower {
	return &Follower{
		store: s, asker: s.NewAsker(), proposed: s.Proposed(),
		patient: func(time.Duration) bool { return false }, waited: func(number) time.Duration { return 0 },
		lanes: map[ident.Key]*lane{}, gone: map[ident.Key]*lane{},
	}
}

// origin returns where a stream without a cursor begins, once that is settled. If the history has turned out to
// begin above the checkpoint, it is still the checkpoint, so that the stream names the missing blocks in a gap.
func (f *Follower) origin() (Cursor, bool) {
	origin, settled := Origin(f.store)
	if !settled {
		return nil, false
	}
	for _, p := range f.proposed {
		if i, found := origin.search(p.Producer); found && p.Seq < origin[i].Seq {
			origin[i].Position = p
		}
	}
	return origin, true
}

func (f *Follower) start(after Cursor) {
	for _, m := range after {
		l := f.lane(m.Producer)
		l.Mark, l.opened, l.delivered.after = m, m, m.Seq
		f.doubt(l, l.oldestKnown(), l.Seq)
		f.suspectBelow(l, m.Unheard()+1)
	}
	f.started = true
}

func (f *Follower) lane(producer ident.Key) *lane {
	l := f.lanes[producer]
	if l == nil {
		l = new(lane)
		l.Producer, f.lanes[producer] = producer, l
		l.doubts.serial = f.store.Serial()
	}
	return l
}

// Cursor returns the position after the events so far. It costs in proportion to Producers.
func (f *Follower) Cursor() (c Cursor) {
	for _, l := range f.lanes {
		if l.Seq > 0 {
			c = append(c, l.Mark)
		}
	}
	slices.SortFunc(c, func(a, b store.Mark) int { return a.Producer.Compare(b.Producer) })
	return c
}

// Producers returns how many producers the stream's cursor or its store knows of.
func (f *Follower) Producers() int { return len(f.lanes) }

// Next returns the next event if there is one now. It does no I/O.
func (f *Follower) Next() (Event, bool) {
	e, ok := f.peek()
	if ok && e.Kind == Block {
		f.pass(&e)
	}
	return e, ok
}

// NextBody is Next, and reads each block's body. A damaged block is not passed over: its producer
// waits until it has been fetched again. After an error the stream is where it was.
func (f *Follower) NextBody() (Event, bool, error) {
	for {
		e, ok := f.peek()
		if !ok || e.Kind != Block {
			return e, ok, nil
		}
		var err error
		if e.Body, err = f.store.Read(e.Header); err == nil {
			f.pass(&e)
			return e, true, nil
		}
		if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrNotFound) {
			return Event{}, false, err
		}
	}
}

// pass moves a lane over a block, and gives the event its lineage.
func (f *Follower) pass(e *Event) {
	l := f.lanes[e.Producer]
	e.Lineage = store.LineageOf(e.Header, f.unheardBefore(l, e.Header))
	l.take(e)
	f.stale = append(f.stale, l)
}

// peek returns the next event. A Block stays the next until it is passed; the others are consumed.
func (f *Follower) peek() (Event, bool) {
	if f.ended {
		return Event{}, false
	}
	if !f.started {
		origin, settled := f.origin()
		if settled {
			f.start(origin)
		}
		return Event{Kind: Start, Origin: origin}, settled
	}
	var changed []ident.Key
	changed, f.revision = f.store.ChangedSince(f.revision)
	for _, producer := range changed {
		f.stale = append(f.stale, f.lane(producer))
	}
	f.endWaits()
	if e, ok := f.lateConflict(); ok {
		return e, true
	}
	for ; len(f.stale) > 0; f.stale = f.stale[1:] {
		if e, ok := f.review(f.stale[0]); ok {
			return e, true
		}
	}
	if len(f.ready) == 0 {
		return f.gap() // last, so that it holds up no block of another producer
	}
	l := f.ready[0]
	if e, ok := f.conflict(l, l.next.Seq, l.next.Hash); ok {
		return e, true
	}
	return Event{Kind: Block, Producer: l.Producer, Seq: l.next.Seq, Header: l.next}, true
}

// review finds a lane's next block, unless there is first a conflict to tell of the blocks behind it.
func (f *Follower) review(l *lane) (Event, bool) {
	if l.next != nil {
		heap.Remove(&f.ready, l.index)
	}
	delete(f.gone, l.Producer)
	l.next = nil
	next := f.choose(l.Position)
	e, ok, awaited := f.lookBack(l, next)
	switch {
	case ok:
		return e, true
	case awaited:
	case next != nil:
		l.next, l.order = next, f.store.Order(next)
		heap.Push(&f.ready, l)
	default:
		if _, gone := f.store.Want(f.asker, l.Producer, l.Seq+1); gone {
			f.gone[l.Producer] = l
		}
	}
	return Event{}, false
}

// gap returns an event if the next block of any producer is established to be gone.
func (f *Follower) gap() (Event, bool) {
	if len(f.gone) == 0 {
		return Event{}, false
	}
	var missing []Missing
	for _, producer := range slices.SortedFunc(maps.Keys(f.gone), ident.Key.Compare) {
		first := f.gone[producer].Seq + 1
		if last, gone := f.store.Want(f.asker, producer, first); gone {
			missing = append(missing, Missing{producer, first, last})
		}
	}
	if clear(f.gone); missing == nil {
		return Event{}, false
	}
	f.ended = true
	return Event{Kind: Gap, Producer: missing[0].Producer, Seq: missing[0].First, Last: missing[0].Last, Others: missing[1:]}, true
}

// queue is a heap of lanes, by the order of their next blocks.
type queue []*lane

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].order.Compare(q[j].order) < 0 }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(l any) {
	l.(*lane).index = len(*q)
	*q = append(*q, l.(*lane))
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
