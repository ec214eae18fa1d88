package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A push tells no age, so its block may be older than the start.
func TestAStartGivesAPushedBlockItsOwnFiveSeconds(t *testing.T) {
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
