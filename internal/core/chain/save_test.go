package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestAProducersBlocksShareTheirSyncsWithThoseItReceives(t *testing.T) {
	t.Parallel()
	const blocks, sync = 10, 400 * time.Millisecond
	w := newWorld(t, 4, 2)
	n := w.nodes[0]
	w.run(2 * time.Second)
	n.sync = sync
	var (
		received []*block.Header
		prev     ident.Hash
	)
	began := w.clock.Now()
	for seq := uint64(1); seq <= blocks; seq++ {
		p := n.offer(w.body(100), seq)
		w.run(sync / 2)
		body := w.body(100)
		received = append(received, w.sign(1, seq, prev, body))
		prev = received[seq-1].Hash
		n.push(received[seq-1], body)
		w.until(5*sync, "the publish is answered", func() bool { return p.Header != nil })
	}
	if syncs := (w.clock.Now() - began) / sync; syncs > blocks {
		t.Errorf("%d blocks took the time of %d syncs", blocks, syncs)
	}
	if !n.holds(received[:blocks-1]...) {
		t.Error("received blocks were kept waiting")
	}
	w.until(2*sync, "the last received block is saved", func() bool { return n.holds(received...) })
}

func TestABlockThatOnlyAFullDiskHasIsFetchedByANodeThatGotPartOfIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	full, short := w.nodes[1], w.nodes[2]
	w.run(2 * time.Second)
	body := w.body(5000)
	h := w.sign(0, 1, ident.Hash{}, body)
	full.disk.SetCapacity(full.disk.Used())
	full.push(h, body)
	short.turn(func() { short.pushShreds(h, body, 1) })
	if w.until(5*time.Second, "it is fetched", func() bool { return short.holds(h) }); full.holds(h) {
		t.Error("the disk was not full")
	}
}

func TestOnlyItsPublisherHasMadeABlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	for _, size := range []int{1, 100_000} {
		h := w.nodes[0].publish(size)
		w.spread(h)
		for i, n := range w.nodes {
			if n.Store.MadeHere(h) != (i == 0) {
				t.Errorf("node %d has made the block of %d bytes: %v", i, size, i != 0)
			}
		}
	}
}

func TestAProducersNextBlockEntersASaveQueueThatItsLaterOnesHaveFilled(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	w := newWorld(t, 4, 1)
	n := w.nodes[3]
	if err := n.Store.Consumers.Create("app", nil); err != nil {
		t.Fatal(err)
	}
	n.disk.SetCapacity(2 * size) // room for the next block, and for none above a hole
	body := w.body(size)
	first := w.sign(0, 1, ident.Hash{}, body)
	for seq := uint64(2); n.count("blocks_waiting_for_disk") == 0; seq++ {
		if seq > 30 {
			t.Fatal("the queue is still not full")
		}
		n.push(w.sign(0, seq, first.Hash, body), body)
		w.run(time.Second)
	}
	n.push(first, body)
	w.until(5*time.Second, "it has saved the first block", func() bool { return n.holds(first) })
}
