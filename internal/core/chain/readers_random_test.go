package chain_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var (
	firstReaderSchedule = flag.Uint64("first-reader-schedule", 1, "the first seed of TestReadersThroughRandomFaults")
	readerSchedules     = flag.Uint64("reader-schedules", 2, "how many seeds it runs")
)

// The parts that the nodes of a readerRun play, by index. The first two publish, and faults spare those up to firstVictim.
const (
	firstVictim   = 4
	sentryIndex   = 7
	guardedIndex  = 8
	firstStranger = 9
	runSize       = 12
)

// readerRun has two producers near their rate limit, and on each other node a stream from the first block.
type readerRun struct {
	*world
	rand      *rand.Rand
	confirmed []*block.Header
	readers   map[*node]*reader
	cut       map[int]bool
	publishes bool
}

// reader is what is watched of one run of a node.
type reader struct {
	follower *stream.Follower
	owed     []*block.Header // confirmed before it started, and checked when it is first ready
	events   int
}

// TestReadersThroughRandomFaults mixes crash loops, lost disks, checkpoints, cuts and pauses with a tight rate limit,
// a sentry and lying strangers. Four nodes are spared, so nothing excuses a gap or an early "ready".
func TestReadersThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstReaderSchedule; seed < *firstReaderSchedule+*readerSchedules; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := newReaderRun(t, seed)
			for range 12 {
				r.step(r.nodes[firstVictim+r.rand.IntN(firstStranger-firstVictim)])
				r.run(r.upTo(10 * time.Second))
			}
			r.wantAllDelivered()
		})
	}
}

func newReaderRun(t *testing.T, seed uint64) *readerRun {
	w := idleWorld(t, runSize, 2)
	r := &readerRun{world: w, rand: rand.New(rand.NewPCG(seed, 1)), readers: map[*node]*reader{}, cut: map[int]bool{}, publishes: true}
	w.network.Limits.BlocksPerSecond = 1
	w.nodes[guardedIndex].sentry, w.nodes[guardedIndex].nat = w.nodes[sentryIndex], true
	w.parted = func(a, b int) bool {
		return r.cut[a] || r.cut[b] || a == guardedIndex && b != sentryIndex || b == guardedIndex && a != sentryIndex
	}
	for _, n := range w.nodes {
		n.strangers = runSize - firstStranger
		r.boot(n)
	}
	w.ready(w.nodes[:firstStranger]...)
	for _, producer := range w.nodes[:2] {
		w.clock.Every(1100*time.Millisecond, func() { r.publish(producer) })
	}
	for _, stranger := range w.nodes[firstStranger:] {
		r.lie(stranger)
	}
	w.clock.Every(20*time.Millisecond, r.watch)
	return r
}

func (r *readerRun) upTo(d time.Duration) time.Duration { return env.Time(r.rand.Int64N(int64(d))) }

func (r *readerRun) boot(n *node) {
	n.Paused = false
	n.start()
	r.readers[n] = &reader{follower: stream.Follow(n.Store, nil), owed: slices.Clone(r.confirmed)}
}

func (r *readerRun) publish(n *node) {
	if !r.publishes {
		return
	}
	n.turn(func() {
		n.Publish(chain.Request{Body: r.body(100)}, func(p chain.Progress) {
			if p.Confirmed {
				r.confirmed = append(r.confirmed, p.Header)
			}
		})
	})
}

// lie has a stranger answer with false heads, serve nothing, and keep calling.
func (r *readerRun) lie(stranger *node) {
	stranger.alter = func(m wire.Message) wire.Message {
		if heads, ok := m.(*wire.Heads); ok {
			base := 1 + r.rand.Uint64N(100)
			return r.headsOf(heads.Nonce, base, base+r.rand.Uint64N(1000))
		}
		return nil
	}
	r.clock.Every(700*time.Millisecond, func() {
		if n := r.nodes[r.rand.IntN(guardedIndex)]; !r.cut[n.index] {
			n.receive(stranger, &wire.Hint{})
		}
	})
}

func (r *readerRun) step(n *node) {
	fault := []string{"kill", "crash loop", "lost disk", "checkpoint", "cut", "pause", "heal", "heal"}[r.rand.IntN(8)]
	r.t.Logf("%v node %d: %s", r.clock.Now(), n.index, fault)
	switch fault {
	case "kill":
		n.kill()
	case "crash loop":
		for range 1 + r.rand.IntN(20) {
			r.boot(n)
			r.run(r.upTo(300 * time.Millisecond))
		}
	case "lost disk", "checkpoint":
		n.disk, n.checkpoint = memfs.New(), nil
		if fault == "checkpoint" && len(r.confirmed) > 0 {
			h := r.confirmed[r.rand.IntN(len(r.confirmed))]
			n.checkpoint = []store.Position{{Producer: h.Producer, Seq: h.Seq, Hash: h.Hash}}
		}
		r.boot(n)
	case "cut":
		r.cut[n.index] = true
	case "pause":
		n.pause(true)
	case "heal":
		r.heal(n)
	}
}

func (r *readerRun) heal(n *node) {
	delete(r.cut, n.index)
	if n.env == nil {
		r.boot(n)
	}
	n.pause(false)
	for _, other := range r.nodes[:firstStranger] { // as the overlay would dial
		if other != n && other.env != nil && !r.parted(n.index, other.index) {
			n.meet(other)
			other.meet(n)
		}
	}
}

// watch reads each running node's stream, and checks what it says of itself.
func (r *readerRun) watch() {
	for _, n := range r.nodes[:firstStranger] {
		if n.env == nil || n.Paused || r.t.Failed() {
			continue
		}
		watched := r.readers[n]
		for _, e := range events(watched.follower) {
			if e.Kind != stream.Block {
				r.t.Errorf("%v: node %d has a %v at block %d", r.clock.Now(), n.index, e.Kind, e.Seq)
			}
			watched.events++
		}
		// A node behind a sentry can know no more than that, which may have been cut off for under 10 s.
		if n.Ready() && n.index != guardedIndex {
			for _, h := range watched.owed {
				if h.Seq >= n.Store.Base(h.Producer) && !n.holds(h) {
					r.t.Errorf("%v: node %d is ready without block %d", r.clock.Now(), n.index, h.Seq)
					break
				}
			}
			watched.owed = nil
		}
	}
}

func (r *readerRun) wantAllDelivered() {
	for _, n := range r.nodes[firstVictim:firstStranger] {
		r.heal(n)
	}
	r.run(10 * time.Second)
	r.publishes = false
	r.clock.RunUntil(30*time.Second, func() bool { return r.unfinished() == nil })
	if n := r.unfinished(); n != nil && !r.t.Failed() {
		r.t.Errorf("node %d is stuck at %d of %d blocks: %+v %v", n.index, r.readers[n].events, len(r.confirmed), n.Status(), n.Limited())
	}
}

// unfinished returns a node that is not ready or has not delivered every confirmed block, or nil.
func (r *readerRun) unfinished() *node {
	for _, n := range r.nodes[:firstStranger] {
		if !n.Ready() || r.readers[n].events < len(r.confirmed) {
			return n
		}
	}
	return nil
}
