package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestLaterBlocksThatFillAShareDoNotKeepAnEarlierOneOut(t *testing.T) {
	t.Parallel()
	const capacity = 8 << 20
	w, producer, others := greedyWorld(t, 100)
	n := others[1]
	n.disk.SetCapacity(capacity)
	w.run(time.Minute)
	w.isolate(n.index)
	var missed []*block.Header
	for range 3 {
		missed = append(missed, producer.publish(100_000))
	}
	for range 50 {
		body := w.body(100_000)
		n.push(w.confirm(producer.offer(body, 0)), body)
	}
	if !n.limits(producer, chain.OverShare) || n.holds(missed[0]) {
		t.Fatalf("the later blocks have not filled the share: %+v", n.Status())
	}
	w.isolate()
	w.until(time.Minute, "it has the blocks that it missed", func() bool { return n.holds(missed...) })
	w.run(time.Minute)
	if used := n.disk.Used(); used > capacity*6/10 {
		t.Errorf("one producer takes %d of %d bytes", used, capacity)
	}
}

func TestABacklogOfLargeBlocksSharesTheSyncsOfASlowDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	n.kill()
	var missed []*block.Header
	for range 12 {
		missed = append(missed, w.nodes[0].publish(1_100_000))
	}
	w.run(time.Minute)
	n.sync = 900 * time.Millisecond
	n.restart(nil)
	w.until(10*time.Second, "it has the blocks", func() bool { return n.holds(missed...) })
}
