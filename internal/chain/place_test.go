package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/shred"
)

// pushCounter counts the pushes that a producer starts, by sequence number.
type pushCounter struct {
	noPush
	pushes map[uint64]int
}

func (c pushCounter) Originate(h *block.Header, _ *shred.Coded) { c.pushes[h.Seq]++ }

func TestRepeatingAPublishRestoresTheOnlyCopyOfAPendingBlock(t *testing.T) {
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(5000)
	pushes := map[uint64]int{}
	n.SetStrategy(pushCounter{pushes: pushes})
	w.isolate(0)
	lost, next := n.answer(body, 1), n.answer(w.body(100), 2)
	n.disk.Flip("0000000000000001.seg", 1000)
	if _, err := n.Store.Read(lost.Header); err == nil {
		t.Fatal("the damage was not found")
	}
	w.run(2 * time.Second)
	again := n.answer(body, 1)
	if again.Err != nil || *again.Header != *lost.Header {
		t.Fatalf("the repeat gave %+v", again)
	}
	w.isolate()
	w.until(10*time.Second, "all are confirmed", func() bool { return lost.Confirmed && again.Confirmed && next.Confirmed })
	if pushes[1] != 1 {
		t.Errorf("the block was pushed %d times, and the bound on upload allows for one", pushes[1])
	}
	if h := n.publish(1); h.Seq != 3 {
		t.Errorf("the next block is %d", h.Seq)
	}
}
