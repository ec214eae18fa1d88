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
	// live blocks are asked for first, by deadline. One that has begun to arrive stays live until it ends,
	// or a link that is too slow for the chain would finish none. It makes way only for blocks that can be on time.
	live kind = iota
	// old blocks are opened in order of publishing, and asked for in that order with what is left.
	old
	kinds
)

// lane opens the blocks of one kind. A producer may fill half of it, so that one whose blocks are many, or
// never come, leaves the other half moving. No step's work grows with the number of producers.
type lane struct {
	turns     turns     // the queues that have a block waiting and room to open it
	open      []*Target // in order of deadline
	load      int
	producers int // that have a block in the lane
}

type producer struct {
	queues  [kinds]queue
	targets int
	held    int
}

func newProducer() *producer { return &producer{queues: [kinds]queue{{index: -1}, {index: -1}}} }

// queue is one producer's blocks in one lane.
type queue struct {
	waiting []*Target // by sequence number
	load    int       // of those that are open
	earned  int       // how many may be open beyond openBlocks
	last    env.Time  // the latest deadline given
	rank    env.Time  // the deadline of the first that waits
	index   int       // in the lane's turns, or -1
}

func (q *queue) empty() bool { return len(q.waiting) == 0 && q.load == 0 }

// A block's load is its share of fullLoad, which is what one producer may have open.
const fullLoad = 1 << 16

// enqueue gives a live block the deadline by which it would be here if the producers that have blocks
// outstanding shared the downlink equally. A greedy producer's deadlines run ahead, so only it waits.
func (f *Fetcher) enqueue(t *Target) {
	now := f.Env.Now()
	if t.state, t.kind, t.deadline = queued, old, t.Born; t.Live(now) {
		t.kind = live
	}
	l, q := &f.lanes[t.kind], &t.producer.queues[t.kind]
	if q.empty() {
		l.producers, q.last, q.earned = l.producers+1, 0, 0
	}
	if t.kind == live {
		q.last = min(max(q.last, now), now+2*liveFor) + uplink.Duration(int(t.Header.Size)*l.producers, f.rate())
		t.deadline = q.last
	}
	at, _ := slices.BinarySearchFunc(q.waiting, t, func(a, b *Target) int { return cmp.Or(cmp.Compare(a.Header.Seq, b.Header.Seq), -1) })
	q.waiting = slices.Insert(q.waiting, at, t)
	l.reorder(q)
	f.timer.Within(reviewSoon)
}

// dequeue takes a block out of its lane, and forgets whom it was asked of.
func (f *Fetcher) dequeue(t *Target) {
	l, q := &f.lanes[t.kind], &t.producer.queues[t.kind]
	same := func(other *Target) bool { return other == t }
	if t.state == open {
		l.open, l.load, q.load = slices.DeleteFunc(l.open, same), l.load-t.load, q.load-t.load
		t.claims, t.requests, t.asked, t.widenAt = nil, nil, nil, 0
		if t.kind == old && t.pulled > 0 && !t.collecting() {
			q.earned = min(q.earned+openGrowth, mostOpen-openBlocks)
		}
	} else {
		q.waiting = slices.DeleteFunc(q.waiting, same)
	}
	if t.state = absent; q.empty() {
		l.producers--
	}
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

// onTime reports whether a live block is missing, and the downlink could carry the rest of it before it grows old.
// One that has not begun needs a margin: if it fell behind, the link would have worked for nothing.
func (f *Fetcher) onTime(t *Target, now env.Time) bool {
	if t.kind != live || !t.Live(now) || !t.collecting() {
		return false
	}
	rate := f.capacity()
	if !t.begun() {
		rate *= planned
	}
	return uplink.Duration(t.lacking(), rate) < t.Born+liveFor-now
}

// finishing reports whether a block is so far on that it gives way to no other: it would wait for seconds to spare them
// a moment. On a link that the chain outpaces there is always another, so it would never be finished.
func (f *Fetcher) finishing(t *Target, now env.Time) bool {
	outpaced := f.link.published.rate(now, chainMemory) > outpacedBy*f.capacity()
	return t.nearlyWhole() || outpaced && t.arrived > t.lacking()
}

// makesWay reports whether a late block leaves the downlink to younger ones, which can still be on time.
func (f *Fetcher) makesWay(t *Target, now env.Time) bool {
	if f.finishing(t, now) {
		return false
	}
	for _, other := range f.targets {
		if f.onTime(other, now) {
			return true
		}
	}
	return false
}

// liveOrder returns the open live blocks by deadline, those that are finishing or can still be on time first.
func (f *Fetcher) liveOrder(now env.Time) []*Target {
	var first, rest []*Target
	for _, t := range f.lanes[live].open {
		if f.finishing(t, now) || f.onTime(t, now) {
			first = append(first, t)
		} else {
			rest = append(rest, t)
		}
	}
	return append(finishBegun(first), finishBegun(rest)...)
}

// finishBegun moves each block that has begun ahead of those before it that lack more. A link that turned to every
// block with an earlier deadline would leave many half done.
func finishBegun(order []*Target) []*Target {
	for i, t := range order {
		for at := i; at > 0 && t.begun() && t.lacking() < order[at-1].lacking(); at-- {
			order[at], order[at-1] = order[at-1], t
		}
	}
	return order
}

// admit opens the blocks that there is room for.
func (f *Fetcher) admit(k kind) {
	l, now := &f.lanes[k], f.Env.Now()
	room := min(max(f.rate()*openTime.Seconds(), minOpen), maxOpen)
	for len(l.turns) > 0 && l.load < 2*fullLoad {
		q := l.turns[0]
		t := q.waiting[0]
		if k == live && !t.Live(now) {
			f.demote(t)
			continue
		}
		t.state, t.load = open, min(max(int(float64(t.Header.Size)/room*fullLoad), fullLoad/(openBlocks+q.earned)), fullLoad/2)
		q.waiting, q.load, l.load = slices.Delete(q.waiting, 0, 1), q.load+t.load, l.load+t.load
		at := len(l.open)
		for k == live && at > 0 && l.open[at-1].deadline > t.deadline {
			at--
		}
		l.open = slices.Insert(l.open, at, t)
		l.reorder(q)
	}
}

// crowded reports whether live blocks that have begun to arrive would keep a new one waiting. Those of
// another producer count only as far as its share would let them.
func (f *Fetcher) crowded(t *Target) bool {
	ahead, moving := map[*producer]int{}, false
	for _, other := range f.lanes[live].open {
		if other != t && other.parts != nil && other.progress != 0 {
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
