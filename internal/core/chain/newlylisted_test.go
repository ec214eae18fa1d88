package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// rejoinAndListLate starts a node on an empty disk with only the first producer listed, and lists the others once it is ready.
func (n *node) rejoinAndListLate() { n.world.setNetwork([]*node{n}, n.rejoinWithOneProducer()) }

// rejoinWithOneProducer does the first half of that, and returns the change that lists the others.
func (n *node) rejoinWithOneProducer() func(*network.Network) {
	w, all := n.world, n.world.network.Producers
	w.setNetwork(nil, func(lists *network.Network) { lists.Producers = []ident.Key{w.nodes[0].key} })
	n.restart(memfs.New())
	w.ready(n)
	return func(lists *network.Network) { lists.Producers = all }
}

func TestANewStreamBeginsWhereTheHistoryOfANewlyListedKeyDoes(t *testing.T) {
	t.Parallel()
	wantNoGapAfterListing(t, (*node).rejoinAndListLate)
}

func TestANewStreamWaitsForAKeyThatIsListedJustAfterARestart(t *testing.T) {
	t.Parallel()
	wantNoGapAfterListing(t, func(n *node) {
		all := n.rejoinWithOneProducer()
		n.world.isolate(n.index)
		n.restart(nil)
		n.world.setNetwork([]*node{n}, all)
		n.world.run(2 * time.Second)
		n.world.isolate()
		n.world.redial()
	})
}

func TestANewStreamWaitsForAKeyThatWasListedDuringAStop(t *testing.T) {
	t.Parallel()
	wantNoGapAfterListing(t, func(n *node) {
		n.world.setNetwork(nil, n.rejoinWithOneProducer())
		n.restart(nil)
	})
}

func TestANewStreamWaitsForAKeyThatTheLastRunListedAndCouldNotAskAbout(t *testing.T) {
	t.Parallel()
	wantNoGapAfterListing(t, func(n *node) {
		n.world.setNetwork(nil, n.rejoinWithOneProducer())
		n.world.isolate(n.index)
		n.restart(nil)
		n.world.run(6 * time.Minute)
		n.world.isolate()
		n.restart(nil)
	})
}

func TestANewStreamWaitsForANewlyListedKeyOnANodeThatIsLongCutOff(t *testing.T) {
	t.Parallel()
	wantNoGapAfterListing(t, func(n *node) {
		n.world.setNetwork(nil, n.rejoinWithOneProducer())
		n.world.isolate(n.index)
		n.restart(nil)
		n.world.run(11 * time.Second)
		n.world.isolate()
		n.world.redial()
	})
}

func TestARestartWithTheSameKeysHoldsUpNoNewStream(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	n := w.nodes[4]
	w.isolate(n.index)
	n.restart(nil)
	if _, settled := stream.Origin(n.Store); !settled {
		t.Error("streams wait for keys that have never published")
	}
}

func wantNoGapAfterListing(t *testing.T, list func(*node)) {
	for _, live := range []int{0, 3} {
		w := newWorld(t, 5, 2)
		n := w.nodes[4]
		w.history(2, 5, 100)
		w.run(untilPruned)
		w.history(2, live, 100)
		list(n)
		var got []stream.Event
		for f, end := stream.FollowFromStart(n.Store), w.clock.Now()+8*time.Second; w.clock.Now() < end; w.run(100 * time.Millisecond) {
			got = append(got, events(f)...)
		}
		if slices.ContainsFunc(got, isGap) || len(got) != 1+2*live {
			t.Errorf("with %d live blocks of each key the stream has %d events, and a gap: %v", live, len(got), slices.ContainsFunc(got, isGap))
		}
	}
}

func TestAKeyThatHasNeverPublishedHoldsUpNewStreamsOnlyBriefly(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	list := func(key ident.Key) {
		w.setNetwork(w.nodes, func(lists *network.Network) {
			lists.Producers = slices.SortedFunc(slices.Values(append(slices.Clone(lists.Producers), key)), ident.Key.Compare)
		})
	}
	list(w.nodes[1].key)
	w.until(time.Second, "streams can start", n.Store.Settled)
	w.isolate(n.index)
	list(w.nodes[2].key)
	if w.clock.RunUntil(5*time.Minute, n.Store.Settled) {
		t.Fatal("streams start though no peer has answered")
	}
	w.isolate()
	w.redial()
	w.until(2*time.Second, "streams can start", n.Store.Settled)
}

func TestANewStreamWaitsForAKeyThatIsListedWhileItsRunningNodeIsCutOff(t *testing.T) {
	t.Parallel()
	for _, before := range []time.Duration{0, 15 * time.Second, window / 2} {
		wantNoGapAfterListing(t, func(n *node) {
			all := n.rejoinWithOneProducer()
			n.world.isolate(n.index)
			n.world.run(before)
			n.world.setNetwork(nil, all)
			n.world.setNetwork([]*node{n}, all)
			n.world.run(11 * time.Second)
			n.world.isolate()
			n.world.redial()
		})
	}
}

func TestExpiredBlocksOfAKeyThatNewNodesListLateAreNotTakenForSkipped(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	producer := w.nodes[1]
	w.history(2, 5, 100)
	w.run(untilPruned)
	live := w.history(2, 3, 100)
	for _, n := range append(w.nodes[2:], producer) {
		n.rejoinAndListLate()
		w.spread(live...)
		if w.run(5 * time.Second); len(n.Store.Skips(n.env.Now())) > 0 {
			t.Errorf("node %d has noted a skip", n.index)
		}
	}
	producer.publish(100)
}
