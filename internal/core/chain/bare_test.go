package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestAHeaderWithoutItsBlockReachesItsProducerThroughOtherNodes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, holder := w.nodes[0], w.nodes[4]
	h := n.publish(5000)
	w.spread(h)
	w.isolate(holder.index)
	holder.disk.Flip("0000000000000001.seg", 1000)
	if _, err := holder.Store.Read(h); err == nil {
		t.Fatal("the damage was not found")
	}
	for _, other := range w.nodes[:4] {
		other.kill()
	}
	w.run(time.Second) // nothing is in flight any more
	for _, other := range w.nodes[:4] {
		other.restart(memfs.New())
	}
	w.ready(w.nodes[:4]...)
	// The producer and the holder stay apart, as if both were behind NAT.
	w.parted = func(a, b int) bool { return min(a, b) == n.index && max(a, b) == holder.index }
	for _, other := range w.nodes[1:4] {
		other.meet(holder)
	}
	w.until(10*time.Second, "the producer has the header", func() bool { return n.Store.Latest(n.key) != nil })
	w.until(15*time.Second, "it names the block as lost", func() bool { return len(n.Status().Lost) == 1 })
	n.wantLost(1)
}
