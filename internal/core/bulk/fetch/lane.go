package fetch

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
)

type kind uint8

const (
	// live blocks are young. One that grows old stays live for as long as it is arriving.
	live kind = iota
	// old blocks are opened in order of publishing.
	old
	kinds
)

// lane opens the blocks of one kind. A producer may fill half of it, so that one whose blocks are many, or
// never come, leaves the other half moving. No step's work grows with the number of producers.
type lane struct {
	turns turns     // the queues that have a block waiting and room to open it
	open  []*Target // in order of deadline
	load  int
}

type producer struct {
	queues   [kinds]queue
	optional queue
	targets  int
	held     int
	ahead    int // for inTurns
	// served is when its latest live block that was pulled became whole.
	served env.Time
}

func newProducer() *producer {
	return &producer{queues: [kinds]queue{{index: -1}, {index: -1}}, optional: queue{index: -1}}
}

// queue returns the one in which a block waits, or counts as load.
func (t *Target) queue() *queue {
	if t.Optional {
		return &t.producer.optional
	}
	return &t.producer.queues[t.kind]
}

// laneOf returns the lane of that queue.
func (f *Fetcher) laneOf(t *Target) *lane {
	if t.Optional {
		return &f.optional
	}
	return &f.lanes[t.kind]
}

// openOld returns the old blocks that are open, the optional ones last.
func (f *Fetcher) openOld() []*Target { return slices.Concat(f.lanes[old].open, f.optional.open) }

// pullsOld reports whether there are any.
func (f *Fetcher) pullsOld() bool { return len(f.lanes[old].open)+len(f.optional.open) > 0 }

// allOpen returns the open blocks of all lanes.
func (f *Fetcher) allOpen() []*Target {
	return slices.Concat(f.lanes[live].open, f.lanes[old].open, f.optional.open)
}

// queue is one producer's blocks in one lane.
type queue struct {
	waiting []*Target // by sequence number
	load    int       // of those that are open
	earned  int       // how many may be open beyond openBlocks
	rank    env.Time  // the deadline of the first that waits
	index   int       // in the lane's turns, or -1
}

// A block's load is its share of fullLoad, which is what one producer may have open. A lane may have laneLoad.
const (
	fullLoad = 1 << 16
	laneLoad = 2 * fullLoad
)

// enqueue has a block wait to be opened.
func (f *Fetcher) enqueue(t *Target) {
	if t.kind, t.deadline = old, t.Born+liveFor; t.Live(f.Env.Now()) {
		t.kind = live
	}
	l, q := f.laneOf(t), t.queue()
	if len(q.waiting) == 0 && q.load == 0 {
		q.earned = 0
	}
	l.closeAfter(t.deadline)
	l.wait(q, t)
	f.timer.Within(reviewSoon)
}

func (l *lane) wait(q *queue, t *Target) {
	at, _ := slices.BinarySearchFunc(q.waiting, t, func(a, b *Target) int { return cmp.Or(cmp.Compare(a.Header.Seq, b.Header.Seq), -1) })
	t.state, q.waiting = queued, slices.Insert(q.waiting, at, t)
	l.reorder(q)
}

// closeAfter has the open blocks wait again that are due after a time and have not been asked for. Headers come
// newest first, so those would else take the room of the oldest.
func (l *lane) closeAfter(deadline env.Time) {
	for i := len(l.open) - 1; i >= 0 && l.open[i].deadline > deadline; i-- {
		if t := l.open[i]; t.asked == nil {
			q := t.queue()
			l.open, l.load, q.load = slices.Delete(l.open, i, i+1), l.load-t.load, q.load-t.load
			l.wait(q, t)
		}
	}
}

// dequeue takes a block out of its lane, and forgets whom it was asked of.
func (f *Fetcher) dequeue(t *Target) {
	l, q := f.laneOf(t), t.queue()
	same := func(other *Target) bool { return other == t }
	if t.state == open {
		l.open, l.load, q.load = slices.DeleteFunc(l.open, same), l.load-t.load, q.load-t.load
		t.claims, t.requests, t.asked, t.widenAt, t.copies, t.lost = nil, nil, nil, 0, 0, false
		f.recount(t)
		if t.kind == live && t.pulled > 0 && !t.collecting() {
			t.producer.served = f.Env.Now()
		}
		if t.kind == old && t.pulled > 0 && !t.collecting() {
			q.earned = min(q.earned+openGrowth, mostOpen-openBlocks)
		}
	} else {
		q.waiting = slices.DeleteFunc(q.waiting, same)
	}
	t.state = absent
	if l.reorder(q); len(l.turns) > 0 {
		f.timer.Within(reviewSoon)
	}
}

// promote moves a block to the live lane if it has turned out younger than it was said to be.
func (f *Fetcher) promote(t *Target) {
	if t.kind == old && t.Live(f.Env.Now()) {
		f.dequeue(t)
		f.enqueue(t)
	}
}

func (f *Fetcher) demote(t *Target) {
	if f.dequeue(t); f.held > keptOld && t.collecting() {
		f.dropParts(t)
	}
	f.enqueue(t)
}

// admit opens the blocks of a lane that there is room for.
func (f *Fetcher) admit(l *lane) {
	for len(l.turns) > 0 && l.load < laneLoad {
		if t := l.turns[0].waiting[0]; t.kind == live && !t.Live(f.Env.Now()) {
			f.demote(t)
		} else {
			f.open(t)
		}
	}
}

// Hurry opens a block that waits, though its lane may be full. Blocks that cannot be saved before it stay in the lane, and would
// otherwise keep it out for good. Such blocks have as much room again as a producer and a lane have for the others.
func (f *Fetcher) Hurry(t *Target) {
	if t.state == queued && t.queue().load < 2*fullLoad && f.laneOf(t).load < 2*laneLoad {
		f.open(t)
		f.timer.Within(reviewSoon)
	}
}

// open takes a block that waits.
func (f *Fetcher) open(t *Target) {
	l, q, room := f.laneOf(t), t.queue(), float64(maxOpen)
	if t.kind == old {
		room = min(max(f.rate()*openTime.Seconds(), minOpen), maxOpen)
	}
	t.state, t.load = open, min(max(int(float64(t.Header.Size)/room*fullLoad), fullLoad/(openBlocks+q.earned)), fullLoad/2)
	waits := slices.Index(q.waiting, t)
	q.waiting, q.load, l.load = slices.Delete(q.waiting, waits, waits+1), q.load+t.load, l.load+t.load
	at := len(l.open)
	for at > 0 && l.open[at-1].deadline > t.deadline {
		at--
	}
	l.open = slices.Insert(l.open, at, t)
	l.reorder(q)
}

// crowded reports whether live or pushed blocks that have begun to arrive would keep a new one waiting. Those of
// another producer count only as far as its share would let them.
func (f *Fetcher) crowded(t *Target) bool {
	ahead, moving := map[*producer]int{}, false
	for _, other := range f.allOpen() {
		if other != t && other.parts != nil && other.progress != 0 && (other.kind == live || other.beingPushed(f.Env.Now())) {
			ahead[other.producer] += other.parts.Missing() * other.parts.Layout.ShredSize
			moving = moving || other.collecting() && f.Env.Now()-other.progress < time.Second
		}
	}
	sum := 0
	for p, bytes := range ahead {
		if p != t.producer {
			bytes = min(bytes, int(t.Header.Size))
		}
		sum += bytes
	}
	return moving && uplink.Duration(sum, f.rate()) > crowdedAfter
}

// shutsOutAnEnd reports whether a block's push would fill the link for long, while an old block is near its end. That
// one goes first among pulls, but pushes keep no order.
func (f *Fetcher) shutsOutAnEnd(t *Target) bool {
	return uplink.Duration(t.lacking(), f.rate()) > crowdedAfter && slices.ContainsFunc(f.openOld(), func(other *Target) bool {
		return other != t && other.collecting() && other.nearlyWhole() && f.Env.Now()-other.answered < lackFor
	})
}

func (l *lane) reorder(q *queue) {
	if q.index >= 0 {
		heap.Remove(&l.turns, q.index)
	}
	if len(q.waiting) > 0 && q.load < fullLoad {
		q.rank = q.waiting[0].deadline
		heap.Push(&l.turns, q)
	}
}

// turns is a heap of queues by rank.
type turns []*queue

func (h turns) Len() int           { return len(h) }
func (h turns) Less(i, j int) bool { return h[i].rank < h[j].rank }

func (h turns) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *turns) Push(x any) {
	q := x.(*queue)
	q.index, *h = len(*h), append(*h, q)
}

func (h *turns) Pop() any {
	last := len(*h) - 1
	q := (*h)[last]
	(*h)[last], *h, q.index = nil, (*h)[:last], -1
	return q
}
