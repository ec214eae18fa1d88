package chain_test

import (
	"testing"
	"time"
)

func TestRepeatingAPublishRestoresTheOnlyCopyOfAPendingBlock(t *testing.T) {
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(5000)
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
	if h := n.publish(1); h.Seq != 3 {
		t.Errorf("the next block is %d", h.Seq)
	}
}
