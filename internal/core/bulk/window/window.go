// Package window holds a node's blocks back while the network carries less than is published. One window covers all its keys.
//
// Receipts clock it (flight.go). Once a block is late, as much may be in flight as has arrived in the time that blocks should
// take. So the window follows the network's rate and delay, whether links, processors or disks set them, as in FAST TCP.
// Late or not, no more is in flight than arrives in half of the time that nodes are promised (ceiling.go).
//
// The node also polls for how long blocks queue on their way to others. That tells other producers' queues from distance, and
// stands in for receipts where those are far apart: what was pushed within that delay is taken to be in the queue still.
// Where that is seconds, each producer also keeps to a share of what the network carries (jam.go).
//
// Where that has found the processors full, it also pauses now and then for nodes that are a little slower than most (laggards.go).
//
// Invariants:
//   - A minority holds blocks back only while most of the network does too, and then for a third of the time at most. A quarter can prolong a jam by 16 s.
//   - The delay is one that most of the network has reported. Silence, of polls or of receipts, holds nothing back for long.
//   - A producer that takes under half of an equal share is never held back by that delay.
package window

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// journal/publish-window.md has the measurements behind these.
const (
	// target is how long blocks should queue. Less leaves links idle, and more loses more packets. Under half of it there is no limit.
	target = 500 * time.Millisecond
	// least bytes may always be in the queue. More draws the producers' rates together sooner, and lengthens the queue.
	least = 500_000
	// memory is the time over which rates are averaged.
	memory = 4 * time.Second
	// The network is polled every pollEvery, until least bytes can no longer have been in its queue for pollFor.
	// An answer stands for as long.
	pollEvery, pollFor = 200 * time.Millisecond, time.Second
	// turns is how often a block and its receipt wait for a processor: at a relay, at the receiver and here.
	turns = 3
	// A block waits for the write under way and for its own, and a new segment takes two syncs more.
	batchSyncs = 4
	// fall is the most by which the delay drops from one poll to the next. More lets the waiting blocks out in one burst.
	fall = pollEvery / 4
)

// Window follows one node's pushes, of all its keys together.
type Window struct {
	// Majority returns whom to poll, and how many of them would be most of the network. Set it before the first push.
	Majority func() (peers []*peer.Peer, most int)
	// Opened, if set, is called when a block has arrived, so that another may be let through.
	Opened func()

	lag    *peer.NeighbourLag
	env    *env.Env
	uplink uplink.Sender
	poll   *env.Timer
	resume *env.Timer // ends a pause
	told   peer.Slot[report]
	delay  time.Duration
	modest int // bytes in memory's time: half of an equal share

	pushed, carried tally
	latest          pushed // until its receipts are asked for
	unsampled       bool   // too few were asked for them to stand for the network
	inFlight        inFlight
	laggards        laggards
	jam             jam
}

// Load is the blocks that are about to be pushed, and the bytes of the Draft that would follow them.
type Load struct{ Blocks, Bytes, Draft int }

// report is what a peer has last said of its queue.
type report struct {
	delay time.Duration
	at    env.Time
}

// New returns an open window.
func New(e *env.Env, sender uplink.Sender, lag *peer.NeighbourLag) *Window {
	w := &Window{env: e, uplink: sender, lag: lag}
	w.poll, w.resume = e.NewTimer(w.review), e.NewTimer(w.open)
	return w
}

// Full reports whether a new block has to wait, behind some that are about to be pushed.
func (w *Window) Full(next Load) bool {
	now := w.env.Now()
	return w.waitsForLaggard() || w.inFlight.full(now, next, w.starved()) || w.fillsQueue(next.Bytes) || w.jam.holds() ||
		!w.unsampled && w.inFlight.overCeiling(now, next)
}

// overloaded reports whether most of the network has lately held this node's blocks back, and processors are short.
func (w *Window) overloaded() bool { return w.env.Now() < w.inFlight.limitsUntil && w.starved() > 0 }

func (w *Window) waitsForLaggard() bool {
	if !w.overloaded() {
		w.laggards.forget()
		return false
	}
	now := w.env.Now()
	late := now - lateSpans*w.inFlight.span(w.starved())
	if w.laggards.begin(now, w.env.Wall(), late) {
		w.env.Count("pauses_for_laggards")
		w.resume.Reset(w.laggards.pauseEnds - now)
	}
	return w.laggards.pauses(now, late)
}

// Interval returns the recent time from one of this node's blocks to the next.
func (w *Window) Interval() time.Duration {
	now := w.env.Now()
	recent := w.pushed.after(now - memory)
	if len(recent) == 0 {
		return memory
	}
	return (now - recent[0].at) / time.Duration(len(recent))
}

// Wrote tells the least that a write takes on this node's disk, as its event loop sees it.
func (w *Window) Wrote(least time.Duration) { w.inFlight.write = max(0, least-w.starved()) }

// Write returns what Wrote has told, without the wait for processors.
func (w *Window) Write() time.Duration { return w.inFlight.write }

// Queued returns how much of a block's wait for this node is a queue. A slow sync makes it wait for a batch, and limits no rate.
func (w *Window) Queued(wait time.Duration) time.Duration {
	return max(0, wait-batchSyncs*w.inFlight.write)
}

func (w *Window) starved() time.Duration { return turns * w.lag.SchedDelay() }

// fillsQueue reports whether the node has its share of the queue that the network reports.
func (w *Window) fillsQueue(following int) bool {
	if w.delay < target/2 {
		return false
	}
	now := w.env.Now()
	recent := w.pushed.since(now-memory) + following
	return recent >= w.modest && w.pushed.since(now-w.delay)+following >= least+recent/int(memory/target)
}

// Pushed counts a block of this node's own that begins to leave.
func (w *Window) Pushed(h *block.Header, bytes int) {
	w.pushed.add(w.env.Now(), h.Producer, bytes)
	w.latest = pushed{ref: h.Ref(), producer: h.Producer, at: w.env.Now(), cost: bytes + blockCost}
	w.jam.pushed(w.env.Now(), bytes)
	w.poll.Within(pollEvery)
}

// Queues tells how long blocks wait on their way to this node.
func (w *Window) Queues(delay time.Duration) {
	if w.jam.queues(w.env.Now(), delay); w.jam.needsPolls(w.env.Now()) {
		w.poll.Within(pollEvery)
	}
}

// Asked names a random sample of the network that was asked for receipts. If the block has just been pushed, it is in flight until those come.
func (w *Window) Asked(ref block.Ref, sample []*peer.Peer) {
	if w.latest.ref != ref {
		return
	}
	w.unsampled = len(sample) <= 1 // one peer is never most of the network
	if b := w.latest; !w.unsampled {
		b.silent, b.spare, w.latest = slices.Clone(sample), len(sample)/2, pushed{}
		if w.inFlight.add(&b); w.overloaded() {
			w.laggards.asked(b.at, ref, sample)
		}
	}
}

// Receipt takes a peer's word that it has saved a block and its predecessors.
func (w *Window) Receipt(from *peer.Peer, ref block.Ref) {
	w.laggards.receipt(from, ref)
	if w.inFlight.receipt(w.env.Now(), from, ref, w.delay, w.starved()) || w.env.Now() < w.laggards.pauseEnds {
		w.open()
	}
}

func (w *Window) open() {
	if w.Opened != nil {
		w.Opened()
	}
}

// Saved counts a block of any producer that has been saved at some age.
func (w *Window) Saved(producer ident.Key, bytes int, age time.Duration) {
	if age < shareMemory {
		w.jam.carried.addFor(shareMemory, w.env.Now(), producer, bytes)
	}
	if age < memory {
		w.carried.add(w.env.Now(), producer, bytes)
	}
}

// Heard takes a peer's answer to a poll. One to another audit tells only of its link, and so cannot lower its delay.
func (w *Window) Heard(from *peer.Peer, m *wire.Seen) {
	delay := time.Duration(m.QueueMs) * time.Millisecond
	if delay > w.told.Get(from).delay || m.Block == 0 && w.told.Find(from) != nil {
		*w.told.Of(from) = report{delay, w.env.Now()}
	}
}

// review takes the answers to the last poll, and begins the next.
func (w *Window) review() {
	now := w.env.Now()
	if w.pushed.since(now-w.delay-pollFor) < least && !w.jam.needsPolls(now) {
		w.delay, w.jam.delay = 0, 0
		return
	}
	peers, most := w.Majority()
	delays := make([]time.Duration, max(len(peers), most))
	for i, p := range peers {
		if told := w.told.Get(p); now-told.at < pollFor {
			delays[i] = min(told.delay, memory)
		}
		w.uplink.Send(p, wire.Control, &wire.Audit{})
	}
	slices.Sort(delays)
	slices.Reverse(delays)
	w.jam.review(now, delays, most, w.pushed.since(now-memory), w.env.Rand)
	if w.delay = max(delays[most-1], w.delay-fall); w.delay > 0 {
		w.modest = w.carried.equalShare(now-memory) / 2
	}
	w.poll.Reset(pollEvery)
}

// maxTallied bounds a tally. It is more than the blocks that a node can save in memory's time.
const maxTallied = 1 << 16

// tally is the blocks of the last memory, oldest first.
type tally struct {
	blocks []tallied
	total  int // bytes, ever
}

type tallied struct {
	at       env.Time
	producer ident.Key
	before   int // the total until then
}

func (t *tally) add(now env.Time, producer ident.Key, bytes int) {
	t.addFor(memory, now, producer, bytes)
}

// addFor is add for a tally with another memory.
func (t *tally) addFor(memory time.Duration, now env.Time, producer ident.Key, bytes int) {
	t.blocks = env.AppendLatest(t.after(now-memory), maxTallied, tallied{now, producer, t.total})
	t.total += bytes
}

func (t *tally) after(from env.Time) []tallied {
	i, _ := slices.BinarySearchFunc(t.blocks, from, func(b tallied, from env.Time) int { return cmp.Compare(b.at, from) })
	return t.blocks[i:]
}

// since returns the bytes from a time on.
func (t *tally) since(from env.Time) int {
	if blocks := t.after(from); len(blocks) > 0 {
		return t.total - blocks[0].before
	}
	return 0
}

// equalShare divides those among their producers.
func (t *tally) equalShare(from env.Time) int {
	producers := map[ident.Key]bool{}
	for _, b := range t.after(from) {
		producers[b.producer] = true
	}
	return t.since(from) / max(1, len(producers))
}
