package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/chain/fetch"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
)

const (
	// pushGrace is the time that a push gets before a block is fetched instead.
	pushGrace = time.Second
	// scheduleSoon gathers the events of a moment into one pass.
	scheduleSoon = 2 * time.Millisecond
	// scheduleAgain is the wait for a push that is still arriving.
	scheduleAgain = 100 * time.Millisecond
	// unclaimedFor is how long a header is kept that no peer claims to have saved.
	unclaimedFor = 20 * time.Second
	// maxUnserved is how many undelivered headers of one producer are remembered.
	maxUnserved = 64

	// Live blocks and old ones may each be this far between their first request and the disk.
	fetchBytes  = 24 << 20
	fetchBlocks = 64
)

// load is what is being fetched or saved of one kind.
type load struct{ blocks, bytes int }

func (l *load) add(w *want) { l.blocks, l.bytes = l.blocks+1, l.bytes+int(w.Header.Size) }

// fills reports whether the load has reached so many times the limits.
func (l load) fills(times int) bool {
	return l.blocks >= times*fetchBlocks || l.bytes >= times*fetchBytes
}

// queue is one producer's blocks of one kind that could be fetched now, lowest number first.
type queue struct {
	active  load
	waiting []*want
}

// schedule starts the transfers that are due and have room, and asks for more headers.
func (c *Chain) schedule() {
	now := c.Env.Now()
	var (
		queues [2][]queue // live, old
		loads  [2]load
	)
	c.turn++
	for i := range c.logs {
		l := c.logs[(i+c.turn)%len(c.logs)]
		if p := l.lead; p != nil && c.roomToList(l) {
			l.lead = nil
			c.requestHeaders(l, p, c.missing(l, 0, maxSeq), false)
		}
		if len(l.wants) == 0 {
			continue
		}
		var own [2]queue
		for _, w := range slices.Clone(l.wants) {
			kind := 0
			if !w.Live(now) {
				kind = 1
			}
			// A live transfer that grows old leaves its place to another, so without this they would pile up.
			if w.fetching && !w.fetched && own[kind].active.fills(2) {
				c.Env.Count("drop_transfer_surplus")
				c.fetcher.Cancel(w.Ref)
				w.fetching = false
			}
			if w.fetching || w.fetched {
				own[kind].active.add(w)
				loads[kind].add(w)
			} else if c.fetchable(now, w) {
				own[kind].waiting = append(own[kind].waiting, w)
			}
		}
		queues[0], queues[1] = append(queues[0], own[0]), append(queues[1], own[1])
	}
	for kind := range queues {
		c.startTransfers(queues[kind], loads[kind])
	}
}

// fetchable reports whether a want's time has come. If not, it sees to another look, or drops it.
func (c *Chain) fetchable(now env.Time, w *want) bool {
	switch {
	case w.body != nil:
	case now < w.due:
		c.scheduler.Within(w.due - now)
	case c.strategy.Receiving(w.Ref):
		c.scheduler.Within(scheduleAgain)
	case w.Offered():
		return true
	case !w.sought && w.Live(now) && c.strategy.Collected(w.Ref).Shreds != nil:
		// Those who got all of the push may be unable to save it, and so to claim it.
		c.scheduler.Within(max(w.Born+fetch.CommonAfter-now, scheduleAgain))
		return now-w.Born >= fetch.CommonAfter
	case now-w.noted >= unclaimedFor:
		c.Env.Count("drop_block_unclaimed")
		c.unwant(w)
	default:
		c.scheduler.Within(w.noted + unclaimedFor - now)
	}
	return false
}

// demote makes history of the awaited blocks up to one that a peer calls old, if that is their producer.
// Ages from other peers leave out their downtime, so a whole backlog could go ahead of a live block.
func (l *log) demote(by *peer.Peer, last uint64) {
	if by.Key != l.key {
		return
	}
	wants, _ := l.wantsOf(0, last)
	for _, w := range wants {
		w.Stale = true
	}
}

// pushLags reports whether a block is still arriving by push after the time that a push gets.
func (c *Chain) pushLags() bool {
	for _, l := range c.logs {
		for _, w := range slices.Backward(l.wants) {
			if w.late() {
				break
			}
			if w.body == nil && c.Env.Now() >= w.due && c.strategy.Receiving(w.Ref) {
				return true
			}
		}
	}
	return false
}

// startTransfers gives each producer one more transfer in turn. A producer with none may go beyond
// the limits, up to twice over, so that another's slow blocks do not hold up its own.
func (c *Chain) startTransfers(queues []queue, total load) {
	for level := 0; level < fetchBlocks && len(queues) > 0; level++ {
		queues = slices.DeleteFunc(queues, func(q queue) bool { return len(q.waiting) == 0 })
		stretch := 1
		if level == 0 {
			stretch = 2
		}
		for i := range queues {
			if total.fills(stretch) {
				return
			}
			if q := &queues[i]; q.active.blocks <= level {
				w := q.waiting[0]
				q.waiting, w.fetching = q.waiting[1:], true
				q.active.add(w)
				total.add(w)
				c.fetcher.Start(&w.Target, c.strategy.Collected(w.Ref))
			}
		}
	}
}

func (c *Chain) onFetched(t *fetch.Target, body []byte) {
	w := c.wants[t.Ref]
	w.fetched = true
	c.save(w, body)
}

// onUnserved drops a header whose claimants did not supply the body. A later claim brings it back.
// One that nobody has claimed goes on waiting for a claim.
func (c *Chain) onUnserved(t *fetch.Target, refuted bool) {
	w := c.wants[t.Ref]
	l := w.log
	if !w.Offered() {
		w.fetching, w.sought = false, true
		c.scheduler.Within(scheduleSoon)
		return
	}
	c.unwant(w)
	if !refuted || w.doubted {
		return
	}
	l.unserved = env.AppendLatest(l.unserved, maxUnserved, w.Ref)
	l.fruitless++
	for _, far := range slices.Clone(l.wants[min(len(l.wants), l.wantLimit()):]) {
		if far.body == nil && !far.Live(c.Env.Now()) {
			c.unwant(far)
		}
	}
}

// refetchDamaged asks peers for the blocks that the store has found damaged.
func (c *Chain) refetchDamaged() {
	for _, h := range c.Store.TakeDamaged() {
		c.Env.Count("damaged_blocks")
		c.Env.Log.Warn("a block is damaged on disk and will be fetched again", "producer", h.Producer, "seq", h.Seq)
		if l := c.log(h.Producer); l != nil {
			c.noteVersions(l, h.Seq)
			c.refresh(l)
			for _, p := range c.sample(c.contacts(), 2, nil) {
				c.requestHeaders(l, p, c.missing(l, h.Seq, h.Seq), true)
			}
		}
	}
}
