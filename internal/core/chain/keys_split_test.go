package chain_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

var splitSchedules = flag.Uint64("split-schedules", 40, "how many seeds TestAKeyThroughSplits runs, from -first-key-schedule on")

// TestAKeyThroughSplits has both nodes of a key publish while a partition parts them, often the same bytes. Only one side
// has nodes enough to confirm a block. No disk is lost, so nothing excuses a confirmation without copies, or two for one number.
func TestAKeyThroughSplits(t *testing.T) {
	for seed := *firstKeySchedule; seed < *firstKeySchedule+*splitSchedules; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := newKeyRun(t, seed)
			if seed%2 == 0 {
				r.hide(r.standby, r.nodes[2])
			}
			for i := 0; i < 6 && !t.Failed(); i++ {
				r.split()
			}
			r.wantProgress()
		})
	}
}

// split cuts the active node off, with up to one other. The standby gets at least as far, and either publishes next.
func (r *keyRun) split() {
	failing, winning := r.active, r.standby
	side := []int{failing.index}
	if failing.sentry != nil && r.rand.IntN(2) == 0 {
		side = append(side, failing.sentry.index)
	} else if r.rand.IntN(2) == 0 {
		side = append(side, 3+r.rand.IntN(4))
	}
	r.note("is cut off with %v", side)
	r.isolate(side...)
	blocks := 1 + r.rand.IntN(3)
	for range blocks {
		r.publishThrough(failing)
	}
	var last *chain.Progress
	for range blocks {
		last = r.publishThrough(winning)
	}
	r.clock.RunUntil(8*time.Second, func() bool { return last.Confirmed })
	won := last.Confirmed && last.Header.Seq >= failing.top(r.key)
	r.isolate()
	r.run(time.Duration(r.rand.IntN(6000)) * time.Millisecond)
	if r.rand.IntN(2) == 0 {
		r.active, r.standby = r.standby, r.active
	}
	if r.rand.IntN(3) == 0 {
		r.note("restarts")
		r.boot(r.active)
	}
	r.run(time.Duration(r.rand.IntN(2)) * 5 * time.Second)
	knew := won && r.active.holds(last.Header)
	next := r.publishThrough(r.active)
	r.run(15 * time.Second)
	if h := next.Header; knew && h != nil && h.Seq == last.Header.Seq+1 && !h.Follows(last.Header) {
		r.fail("block %d does not name the confirmed one", h.Seq)
	}
}

// publishThrough publishes a block that is often empty, and checks its copies when it is confirmed.
func (r *keyRun) publishThrough(n *node) (latest *chain.Progress) {
	body := []byte{0}
	if r.rand.IntN(2) == 0 {
		body = r.body(100)
	}
	latest = new(chain.Progress)
	n.turn(func() {
		n.Publish(chain.Request{Producer: r.key, Body: body}, func(p chain.Progress) {
			if *latest = p; p.Header == nil {
				return
			}
			r.note("  node %d: block %d %.4x, confirmed %v, %v", n.index, p.Header.Seq, p.Header.Hash[:], p.Confirmed, p.Err)
			if p.Confirmed {
				r.wantCopies(n, p.Header)
			}
		})
	})
	r.run(time.Duration(r.rand.IntN(400)) * time.Millisecond)
	return latest
}

func (r *keyRun) wantCopies(of *node, h *block.Header) {
	copies := 0
	for _, n := range r.nodes {
		if n != of && n.Store.Find(r.key, h.Seq, h.Hash) != nil {
			copies++
		}
	}
	if copies < r.network.Confirmations {
		r.t.Errorf("block %d is confirmed with %d copies", h.Seq, copies)
	}
	if earlier := r.confirmed[h.Seq]; earlier != nil && earlier.Hash != h.Hash {
		r.t.Errorf("confirmed block %d is signed again", h.Seq)
	}
	r.confirmed[h.Seq] = h
}

// top returns the highest number of a key that a node knows of.
func (n *node) top(key ident.Key) uint64 {
	if h := n.Store.Latest(key); h != nil {
		return h.Seq
	}
	return 0
}
