package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A push tells no age, so its block may be older than the start.
func TestAStartGivesAPushedBlockItsOwnFiveSeconds(t *testing.T) {
	t.Parallel()
	// The first push is never finished. The second comes early in the wait for it, or just before that ends.
	for _, gap := range []time.Duration{2 * time.Second, 4800 * time.Millisecond} {
		w := newWorld(t, 8, 1)
		n, first, second := w.nodes[1], w.body(100_000), w.body(100_000)
		h1 := w.sign(0, 1, ident.Hash{}, first)
		h2 := w.sign(0, 2, h1.Hash, second)
		w.nodes[7].kill()
		n.restart(nil)
		w.run(4 * time.Second)
		n.turn(func() { n.pushShreds(h1, first, 1) })
		w.run(gap)
		n.turn(func() { n.pushShreds(h2, second, 1) })
		if w.clock.RunUntil(4900*time.Millisecond, n.Ready) {
			t.Errorf("with a gap of %v, it was ready within 5 s of the push", gap)
		}
		w.until(time.Second, "it is ready", n.Ready)
	}
}

// A peer names a block and serves none of it. Just before the start gives up on that, it gets a second one, whose push begins.
func TestAStartWaitsForThePushOfAPeerThatServesNothingOnlyIfItBringsBytes(t *testing.T) {
	t.Parallel()
	for _, shreds := range []int{0, 1} {
		w := newWorld(t, 6, 1)
		n, holder := w.nodes[4], w.nodes[5]
		w.walled = func(a, b int) bool { return max(a, b) == holder.index && min(a, b) != n.index }
		w.isolate(n.index, holder.index)
		first, second := w.body(100_000), w.body(100_000)
		h1 := w.sign(0, 1, ident.Hash{}, first)
		h2 := w.sign(0, 2, h1.Hash, second)
		n.kill()
		holder.alter = mute
		holder.push(h1, first)
		w.run(time.Second)
		n.restart(nil)
		w.run(2 * time.Second)
		w.isolate() // the quorum forms
		w.redial()
		w.run(4800 * time.Millisecond)
		n.turn(func() { n.pushShreds(h2, second, shreds) })
		holder.push(h2, second)
		if ready := w.clock.RunUntil(4*time.Second, n.Ready); ready != (shreds == 0) {
			t.Errorf("4 s after a push of %d shreds, ready is %v", shreds, ready)
		}
	}
}

// The first push is never finished. The second is overdue, and then arrives.
func TestABlockThatHasComeDoesNotProlongTheWaitForAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	n, first, second := w.nodes[1], w.body(100_000), w.body(5000)
	h1 := w.sign(0, 1, ident.Hash{}, first)
	h2 := w.sign(0, 2, h1.Hash, second)
	w.nodes[7].kill()
	n.restart(nil)
	w.run(time.Second)
	n.turn(func() { n.pushShreds(h1, first, 1) })
	w.run(3 * time.Second)
	n.turn(func() { n.pushShreds(h2, second, 1) })
	w.run(1500 * time.Millisecond)
	n.push(h2, second)
	if w.clock.RunUntil(400*time.Millisecond, n.Ready) {
		t.Error("it was ready within 5 s of the first push")
	}
	w.until(time.Second, "it is ready", n.Ready)
}
