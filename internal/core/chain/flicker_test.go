package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Each burst of block data closes the link for a while, as a flood filter would. It works too often
// for the node to be cut off, and too briefly for a round of polls to end.
func TestANodeWhoseLinkFlickersIsUnreadyWhileItIsBehind(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for closed := 2 * time.Second; closed <= 9*time.Second; closed += time.Second {
		t.Run(fmt.Sprint(closed), func(t *testing.T) {
			const burst = 20
			w := newWorld(t, 10, 1)
			n, chunks := w.nodes[9], 0
			w.isolate(n.index)
			h := w.nodes[0].publish(2 << 20)
			due := w.clock.Now() + 10*time.Second + closed // it may hear nothing for that long
			w.run(2 * time.Second)
			w.isolate()
			for _, other := range w.nodes[:9] {
				other.alter = func(m wire.Message) wire.Message {
					if m.Type() == wire.TypeChunk && !w.parted(other.index, n.index) {
						if chunks++; chunks%burst == 0 {
							w.isolate(n.index)
							w.clock.After(closed, func() { w.isolate() })
						}
					}
					return m
				}
			}
			if w.clock.RunUntil(time.Minute, func() bool { return w.clock.Now() > due && n.Ready() }) {
				t.Fatalf("it is ready %v after it should not be, and holds the block: %v", w.clock.Now()-due, n.holds(h))
			}
			for _, other := range w.nodes {
				other.alter = nil
			}
			w.until(10*time.Second, "it is ready again", n.Ready)
			if !n.holds(h) {
				t.Error("it is ready again without the block")
			}
		})
	}
}

// The link opens every 8 s, just long enough for a keepalive. So the node never learns of the block.
func TestKeepalivesAloneKeepNoNodeReady(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	n := w.nodes[9]
	w.run(5 * time.Second)
	w.isolate(n.index)
	h := w.nodes[0].publish(1000)
	for range 2 {
		w.run(8 * time.Second)
		n.peers[0].Heard = n.env.Now()
	}
	if n.Ready() {
		t.Fatal("it is ready, though no peer has answered it for 16 s")
	}
	w.isolate()
	w.until(20*time.Second, "it is ready again with the block", func() bool { return n.Ready() && n.holds(h) })
}
