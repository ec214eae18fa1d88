package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAHearingStaysCalledOffAfterARestart(t *testing.T) {
	t.Parallel()
	w, last := longRemoved(t)
	w.nodes[4].kill()
	w.nodes[5].restart(nil)
	if w.ready(w.nodes[5]); w.nodes[5].holds(w.backdate(w.nodes[1], last, 2*window)) {
		t.Error("the node has taken the block")
	}
}

func TestAHearingIsCalledOffOnceTheLastJurorIsBack(t *testing.T) {
	t.Parallel()
	w, last := awaitingAJuror(t)
	w.nodes[6].restart(nil)
	if w.run(6 * window); w.nodes[5].holds(w.backdate(w.nodes[1], last, 8*window)) {
		t.Error("the node has taken the block")
	}
}

// The peer is of an earlier release, or misses a juror of its own. It later passes on that one's block.
func TestOnePeerThatDoesNotCallAHistoryFinalKeepsTheHearing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	last := w.history(1, 1, 100)[0]
	w.nodes[1].alter = func(m wire.Message) wire.Message {
		if headers, ok := m.(*wire.Headers); ok {
			headers.Final = false
		}
		return m
	}
	w.setNetwork(w.nodes, removing)
	if w.run(2 * window); !w.nodes[5].holds(w.backdate(w.nodes[1], last, 2*window)) {
		t.Error("the node lacks the block")
	}
}

func TestALateHolderThatMostJuriesLackReachesAllNodes(t *testing.T) {
	t.Parallel()
	w, last := partedWorld(t, 24, 1)
	w.setNetwork(w.nodes, removing)
	w.stopWhile(w.nodes[:4], func() { w.run(3 * window) })
	w.run(2 * time.Minute)
	w.spread(last)
}

// The newcomers' answers come first. The jurors' come before the start would take them for gone.
func TestAStartWaitsForItsJurors(t *testing.T) {
	t.Parallel()
	wantNoExtension(t, func(w *world) []*block.Header {
		forged := w.conspire(w.nodes[0])
		slowUntil := w.clock.Now() + time.Second/2
		for _, n := range w.nodes[:9] {
			n.alter = func(m wire.Message) wire.Message {
				if m.Type() == wire.TypeHeads && w.clock.Now() < slowUntil {
					return nil
				}
				return m
			}
		}
		w.nodes[9].restart(nil)
		w.ready(w.nodes[9])
		return forged
	})
}

// returnMissedByAJury has a key removed among six nodes. After the network has grown, it returns, publishes and
// leaves again, and five of those six hear nothing of that.
func returnMissedByAJury(t *testing.T, stopped bool) (w *world, jury []*node, missed *block.Header) {
	w = idleWorld(t, 14, 1)
	listed, jury, rest := *w.network, w.nodes[1:6], slices.Concat(w.nodes[:1], w.nodes[6:])
	for _, n := range w.nodes[:6] {
		n.start()
	}
	w.ready(w.nodes[:6]...)
	w.run(time.Minute)
	w.setNetwork(w.nodes[:6], removing)
	for _, n := range w.nodes[6:] {
		n.start()
	}
	if w.run(2 * window); stopped {
		for _, n := range jury {
			n.kill()
		}
	}
	w.setNetwork(rest, func(n *network.Network) { *n = listed })
	w.run(15 * time.Second)
	missed = w.nodes[0].publish(100)
	w.run(5 * time.Second)
	w.setNetwork(rest, removing)
	return w, jury, missed
}

func TestJurorsThatMissedAReturnTooDoNotOutvoteAStart(t *testing.T) {
	t.Parallel()
	w, jury, missed := returnMissedByAJury(t, true)
	w.isolate(1, 2, 3, 4)
	for _, n := range jury[:4] {
		n.restart(nil)
	}
	w.run(5 * time.Second)
	for _, n := range jury[:4] {
		n.turn(n.ForceReady)
	}
	w.ready(jury[:4]...)
	w.isolate()
	jury[4].restart(nil)
	if w.ready(jury[4]); !jury[4].holds(missed) {
		t.Error("it is ready without the confirmed block")
	}
}

func TestNodesThatAreToldLateOfAKeysReturnGetItsBlocks(t *testing.T) {
	t.Parallel()
	w, jury, missed := returnMissedByAJury(t, false)
	w.run(time.Minute)
	w.setNetwork(jury, replacing(w.nodes[0]))
	w.setNetwork(jury, removing)
	w.spread(missed)
}

// They look like peers that saw the key return while its jury was down: see journal/changes-of-producers.md.
func TestNewcomersCannotExtendARemovedKeyWhenAllOldNodesRestart(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the node has taken block")
	wantNoExtension(t, func(w *world) []*block.Header {
		forged := w.conspire(w.nodes[0])
		w.stopWhile(w.nodes[:10], func() {})
		w.ready(w.nodes[9])
		return forged
	})
}
