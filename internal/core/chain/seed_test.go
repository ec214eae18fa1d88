package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// A first node dials nobody, so with an empty disk it learns of its network only when a peer calls.
func TestAFirstNodeThatLostItsDiskWaitsForItsPeersToCall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		blocks uint64
		calls  []time.Duration // before each peer
	}{
		"all call late":             {2, []time.Duration{3 * time.Second, 0, 0, 0}},
		"one calls before the rest": {0, []time.Duration{100 * time.Millisecond, 600 * time.Millisecond, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1+len(c.calls), 1)
			seed := w.nodes[0]
			for range c.blocks {
				w.spread(seed.publish(100))
			}
			seed.kill()
			w.isolate(0)
			seed.restart(memfs.New())
			for i, wait := range c.calls {
				if w.clock.RunUntil(wait, seed.Ready) {
					t.Fatalf("it is ready with %d peers", i)
				}
				w.parted = func(a, b int) bool { return min(a, b) == 0 && max(a, b) > 1+i }
				seed.meet(w.nodes[1+i])
				w.nodes[1+i].meet(seed)
			}
			w.ready(seed)
			if h := seed.publish(100); h.Seq != c.blocks+1 {
				t.Errorf("it published number %d", h.Seq)
			}
		})
	}
}
