package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

// Node 5 is behind and in a minority with node 6, which would need only its word.
func TestForceReadyWaivesAMinorityOnlyIfItSucceeds(t *testing.T) {
	t.Parallel()
	for _, fails := range []bool{true, false} {
		w := idleWorld(t, 7, 1)
		w.network.Confirmations = 1
		for _, n := range w.nodes {
			n.start()
		}
		w.ready(w.nodes...)
		behind, other := w.nodes[5], w.nodes[6]
		behind.Validate = always(judge.NotYet)
		w.nodes[0].publish(100)
		w.until(15*time.Second, "it is behind", func() bool { return !behind.Ready() })
		w.isolate(5, 6)
		w.run(20 * time.Second)
		if behind.turn(behind.ForceReady); behind.Ready() {
			t.Fatal("the command has made it ready")
		}
		if fails {
			behind.turn(behind.WithdrawForce)
		}
		behind.Validate = nil
		w.ready(behind)
		other.kill()
		other.restart(nil)
		if ready := w.clock.RunUntil(30*time.Second, other.Ready); ready == fails {
			t.Errorf("the command failed: %v; the other node is ready: %v", fails, ready)
		}
	}
}

// Node 0 lacks its own block 2, and is behind on two other keys. It reaches only one peer.
func TestForceReadyThatFailsWaivesNoHole(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 3)
	n, own := w.nodes[0], w.unpublishedChain(3)
	n.kill()
	w.spread(w.nodes[1].publish(100), w.nodes[2].publish(100))
	w.run(10 * time.Second)
	w.isolate(0, 1)
	w.restartHolding(t, n, nil, own[0], own[2])
	n.Validate = always(judge.NotYet)
	w.run(15 * time.Second)
	if n.turn(n.ForceReady); n.Ready() {
		t.Fatal("the command has made it ready")
	}
	n.turn(n.WithdrawForce)
	w.run(time.Second)
	n.Validate = nil
	w.ready(n)
	if w.run(20 * time.Second); n.Lost(n.key) != nil {
		t.Errorf("with no quorum, it says: %v", n.Lost(n.key))
	}
}
