package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// stranding is a scene that leaves some nodes without a confirmed block of a key that they have sealed.
type stranding func(t *testing.T) (w *world, without []*node, last *block.Header)

// wantLoudAndMended checks that each of those nodes names the block and stays ready, and that either remedy brings it.
func wantLoudAndMended(t *testing.T, strand stranding) {
	for name, mend := range map[string]func(w *world, nodes []*node, named *block.Header){
		"by naming the end": func(w *world, nodes []*node, named *block.Header) {
			w.setNetwork(nodes, func(n *network.Network) { n.Former, n.Retired = nil, []network.Retired{network.EndAt(named)} })
		},
		"by listing the key for a moment": func(w *world, nodes []*node, _ *block.Header) {
			w.setNetwork(nodes, replacing(w.nodes[0]))
			w.setNetwork(nodes, removing)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, without, last := strand(t)
			w.run(30 * time.Second)
			for _, n := range without {
				if n.wantExcluded(last); t.Failed() {
					return
				}
			}
			mend(w, without, without[0].Status().Excluded[0].Header)
			w.spread(last)
			for _, n := range without {
				if s := n.Status(); s.Excluded != nil {
					t.Errorf("node %d still says %+v", n.index, s.Excluded)
				}
			}
		})
	}
}

// returnMissed has a key removed among the first few of 14 nodes. Much later it returns, publishes and leaves
// again, and those nodes but its own hear nothing of that.
func returnMissed(t *testing.T, few int, stopped bool) (w *world, untold []*node, missed *block.Header) {
	w = idleWorld(t, 14, 1)
	listed, untold, rest := *w.network, w.nodes[1:few], slices.Concat(w.nodes[:1], w.nodes[few:])
	for _, n := range w.nodes[:few] {
		n.start()
	}
	w.ready(w.nodes[:few]...)
	w.run(time.Minute)
	w.setNetwork(w.nodes[:few], removing)
	for _, n := range w.nodes[few:] {
		n.start()
	}
	returns := func() {
		w.setNetwork(rest, func(n *network.Network) { *n = listed })
		w.run(15 * time.Second)
		missed = w.nodes[0].publish(100)
		w.run(5 * time.Second)
		w.setNetwork(rest, removing)
	}
	if w.run(2 * window); stopped {
		w.stopWhile(untold, returns)
	} else {
		returns()
	}
	return w, untold, missed
}

func TestARunningNodeThatWasNeverToldOfAKeysReturnNamesItsBlocks(t *testing.T) {
	t.Parallel()
	wantLoudAndMended(t, func(t *testing.T) (*world, []*node, *block.Header) { return returnMissed(t, 3, false) })
}

func TestNodesThatWereStoppedDuringAKeysReturnNameItsBlocks(t *testing.T) {
	t.Parallel()
	wantLoudAndMended(t, func(t *testing.T) (*world, []*node, *block.Header) { return returnMissed(t, 6, true) })
}

func TestANodeThatMissesAKeysReturnNamesItsBlocks(t *testing.T) {
	t.Parallel()
	wantLoudAndMended(t, func(t *testing.T) (*world, []*node, *block.Header) {
		w, away, missed := missedTenure(t)
		away.restart(nil)
		w.ready(away)
		away.wantExcluded(missed) // as soon as it is ready
		return w, []*node{away}, missed
	})
}

func TestANodeThatRemovesAKeyLongBeforeTheOthersNamesWhatTheyConfirm(t *testing.T) {
	t.Parallel()
	wantLoudAndMended(t, func(t *testing.T) (w *world, early []*node, last *block.Header) {
		w = newWorld(t, 7, 1)
		w.setNetwork(w.nodes[6:], removing)
		for range 2 * window / time.Minute {
			last = w.nodes[0].publish(100)
			w.run(time.Minute)
		}
		w.setNetwork(w.nodes[:6], func(*network.Network) {})
		if held := w.nodes[6].Store.Head(last.Producer); held < uint64((window+grace)/time.Minute) {
			t.Errorf("while the key was open the node took only %d blocks", held)
		}
		return w, w.nodes[6:], last
	})
}

func TestABlockWhoseHoldersReturnAfterItsKeyIsSealedIsNamed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	wantLoudAndMended(t, func(t *testing.T) (*world, []*node, *block.Header) {
		w, last := partedWorld(t, 24, 1)
		w.setNetwork(w.nodes, removing)
		w.stopWhile(w.nodes[:4], func() { w.run(2 * window) })
		return w, w.nodes[4:], last
	})
}

func TestASealedKeysFirstBlockIsNamedThoughTheOthersHaveRestarted(t *testing.T) {
	t.Parallel()
	wantLoudAndMended(t, func(t *testing.T) (*world, []*node, *block.Header) {
		w, first := partedWorld(t, 12, 0)
		w.setNetwork(w.nodes, removing)
		w.stopWhile(w.nodes[:4], func() {
			w.run(2 * window)
			for _, n := range w.nodes[4:] {
				n.restart(nil)
			}
			w.ready(w.nodes[4:]...)
		})
		return w, w.nodes[4:], first
	})
}
