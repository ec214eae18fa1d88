package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestOneKeysTrickleHoldsUpAStartForAMinuteAtMost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, otherActive := range []bool{true, false} {
		w := newWorld(t, 7, 8)
		holder, n := w.nodes[5], w.nodes[6]
		if otherActive {
			w.spread(w.nodes[0].publish(100))
		}
		n.kill()
		headers := w.hoard(holder, n, 7, 60, 200_000)
		holder.up = 100_000
		took := n.timeToReady(nil)
		if n.holds(headers...) == otherActive || otherActive && (took > 65*time.Second || len(n.Status().Spared) != 1) {
			t.Errorf("it was ready after %v: %+v", took, n.Status())
		}
	}
}

func TestTheOperatorCannotMakeANodeReadyThatIsKnownToBeBehind(t *testing.T) {
	t.Parallel()
	w, n := deferredWorld(t, 2)
	n.restart(nil)
	n.Validate = always(judge.NotYet)
	w.run(15 * time.Second)
	for _, state := range []string{"starting", "running"} {
		if n.turn(n.ForceReady); n.Ready() {
			t.Errorf("the %s node is ready", state)
		}
		w.run(5 * time.Second)
	}
	n.Validate = nil
	w.ready(n)
}

func TestManyPredecessorsBelowEveryCheckpointDelayNoConfirmation(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	own := w.unpublishedChain(200)
	for _, n := range w.nodes[:4] {
		n.kill()
	}
	w.restartHolding(t, w.nodes[4], nil, own...)
	for _, n := range w.nodes[:4] {
		n.checkpoint = []store.Position{idOf(own[199].Header)}
		n.restart(memfs.New())
	}
	w.ready(w.nodes...)
	w.confirm(w.nodes[0].answer(w.body(100), 201))
}

func TestAStartWaitsForASlowBacklogThatMayBeConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 10)
	holder, n := w.nodes[5], w.nodes[6]
	w.spread(w.nodes[0].publish(100))
	for _, down := range w.nodes[6:] { // the last two may be replicas
		down.kill()
	}
	headers := w.hoard(holder, n, 9, 60, 200_000)
	holder.up = 100_000
	if took := n.timeToReady(nil); !n.holds(headers...) {
		t.Errorf("it was ready after %v without the blocks", took)
	}
}

// The node gets the same datagrams as in the test above. Here the two silent nodes are the key's accomplices, and have saved nothing.
func TestAKeyWithSilentAccomplicesDoesNotProlongAStart(t *testing.T) {
	knownbug.Expect(t, "the start took")
	w := newWorld(t, 9, 10)
	holder, n := w.nodes[5], w.nodes[6]
	w.spread(w.nodes[0].publish(100))
	for _, down := range w.nodes[6:] {
		down.kill()
	}
	w.hoard(holder, n, 9, 60, 200_000)
	holder.up = 100_000
	if took := n.timeToReady(nil); took > 65*time.Second {
		t.Errorf("the start took %v", took)
	}
}
