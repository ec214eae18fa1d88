package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// It looks like a node that hears late of the removal.
func TestOneAccompliceCannotExtendARemovedKey(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "has taken a block from after the removal")
	w := newWorld(t, 8, 1)
	last := w.history(1, 1, 100)[0]
	w.setNetwork(w.nodes[2:], removing)
	w.run(window / 2)
	late := w.extend(last, 1, w.nodes[:2])[0]
	if w.run(30 * time.Second); w.nodes[7].holds(late) {
		t.Error("an honest node has taken a block from after the removal")
	}
}

func TestOneAccompliceCannotAddASiblingOfARetiredKey(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "has taken a sibling from after the retirement")
	w := newWorld(t, 8, 1)
	history := w.history(1, 3, 100)
	w.setNetwork(w.nodes[2:], retiringAt(history[2]))
	w.run(window / 2)
	late := w.extend(history[0], 1, w.nodes[:2])[0]
	if w.run(30 * time.Second); w.nodes[7].holds(late) {
		t.Error("an honest node has taken a sibling from after the retirement")
	}
}

// The two nodes that are never told are each other's jury.
func TestARunningNodeThatWasNeverToldOfAKeysReturnGetsItsBlocks(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "gets the confirmed block only by a restart")
	w := idleWorld(t, 8, 1)
	listed, untold, told := *w.network, w.nodes[1], slices.Concat(w.nodes[:1], w.nodes[3:])
	for _, n := range w.nodes[:3] {
		n.start()
	}
	w.ready(w.nodes[:3]...)
	w.run(time.Minute)
	w.setNetwork(w.nodes[:3], removing)
	for _, n := range w.nodes[3:] {
		n.start()
	}
	w.run(2 * window)
	w.setNetwork(told, func(n *network.Network) { *n = listed })
	w.run(15 * time.Second)
	missed := w.nodes[0].publish(100)
	w.run(5 * time.Second)
	w.setNetwork(told, removing)
	if w.run(time.Minute); !untold.holds(missed) {
		untold.restart(nil)
		w.until(time.Minute, "the restarted node has the block", func() bool { return untold.holds(missed) })
		t.Error("the node gets the confirmed block only by a restart")
	}
}
