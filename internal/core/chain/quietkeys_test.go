package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// quietKeyWorld has a last node that stopped with its disk nearly full of the first key's blocks, of which old is the last.
func quietKeyWorld(t *testing.T) (w *world, n *node, old *block.Header) {
	w = newWorld(t, 5, 2)
	n = w.nodes[4]
	old = w.nodes[0].publishFor(window / 2)
	w.spread(old)
	return w, n, old
}

func (n *node) stopNearlyFull() {
	n.kill()
	n.disk.SetCapacity(n.disk.Used() + 160_000)
}

func TestAFullNodeMakesRoomFromAQuietKeyAfterALongStop(t *testing.T) {
	t.Parallel()
	w, n, _ := quietKeyWorld(t)
	n.stopNearlyFull()
	w.run(window + grace)
	last := w.nodes[1].publishFor(window / 4)
	n.restart(nil)
	w.until(time.Minute, "it has caught up", func() bool { return n.Ready() && n.holds(last) })
}

func TestAFullNodeKeepsAQuietKeysBlocksForItsConsumer(t *testing.T) {
	t.Parallel()
	w, n, old := quietKeyWorld(t)
	if err := n.Store.Consumers.Create("app", nil); err != nil {
		t.Fatal(err)
	}
	n.stopNearlyFull()
	w.run(window + grace)
	w.nodes[1].publishFor(window / 4)
	n.restart(nil)
	w.run(time.Minute)
	n.wantsRoomAndKeeps(old)
}

// Most peers stop too, so that only the wall clock and one peer call the blocks outdated.
func TestAFullNodeKeepsAQuietKeysBlocksThatAreInMostPeersWindows(t *testing.T) {
	t.Parallel()
	w, n, old := quietKeyWorld(t)
	n.stopNearlyFull()
	for _, other := range w.nodes[:3] {
		other.kill()
	}
	w.run(window + grace + time.Minute)
	for _, other := range w.nodes[:3] {
		other.restart(nil)
	}
	w.ready(w.nodes[:4]...)
	w.nodes[1].publishFor(window / 4)
	n.restart(nil)
	w.run(time.Minute)
	n.wantsRoomAndKeeps(old)
}

// wantsRoomAndKeeps checks that a node is too full to catch up, and yet holds all of a producer's blocks up to one.
func (n *node) wantsRoomAndKeeps(last *block.Header) {
	t := n.world.t
	t.Helper()
	if other := n.world.nodes[1]; n.Store.Head(other.key) == other.Store.Head(other.key) {
		t.Error("it has had room to catch up")
	}
	if held, _ := n.Store.RangeFrom(last.Producer, 1); held.First != 1 || held.Last != last.Seq {
		t.Errorf("it holds %v of %d blocks", held, last.Seq)
	}
}

// The disk has shrunk, so that the store stays short until every key has had its turn.
func TestAFullNodeMakesRoomFromMoreQuietKeysThanItAsksAboutAtOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const keys = 40
	w := newWorld(t, keys+1, keys)
	n := w.nodes[keys]
	var old []*block.Header
	for _, producer := range w.nodes[:keys] {
		old = append(old, producer.publish(20_000))
	}
	w.spread(old...)
	n.kill()
	w.run(window + grace + time.Minute)
	n.disk.SetCapacity(n.disk.Used() / 20)
	n.restart(nil)
	w.until(3*time.Minute, "it holds no block", func() bool { return n.Store.Stats().Blocks == 0 })
}
