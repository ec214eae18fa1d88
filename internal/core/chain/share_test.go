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

func TestExpiredBlocksOfABackupDoNotMakeAStartSpareTheirProducer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 3)
	producer, n := w.nodes[0], w.nodes[4]
	n.disk.SetCapacity(12 << 20)
	publish := func(count int) (all []*block.Header) {
		for range count {
			all = append(all, producer.publish(100_000))
		}
		w.spread(all...)
		return all
	}
	publish(25)
	n.kill()
	w.run(window + grace + time.Minute)
	missed := append(publish(20), w.nodes[1].publish(100))
	w.run(15 * time.Second)
	if took := n.timeToReady(nil); !n.holds(missed...) || took > 5*time.Second {
		t.Errorf("it was ready after %v, at number %d of 45", took, n.Store.Head(producer.key))
	}
}

func TestAStartSparesAKeyThatIsStillOverItsShareAfterAPruning(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 3)
	n := w.nodes[4]
	n.disk.SetCapacity(12 << 20)
	n.kill()
	for range 60 {
		w.nodes[0].publish(100_000)
	}
	w.nodes[1].publish(100)
	for range 2 { // the second time its share is full from the beginning
		if took := n.timeToReady(nil); took > 5*time.Second || !n.limits(w.nodes[0], chain.OverShare) {
			t.Errorf("it was ready after %v: %+v", took, n.Status())
		}
	}
}

func TestAStartSparesAKeyOverItsShareWhoseBlocksAreLargeBesideTheLimit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	wide, n := w.nodes[0], w.nodes[4]
	n.disk.SetCapacity(13 << 20)
	for range 5 {
		wide.publish(2 << 20)
	}
	w.spread(w.nodes[1].publish(100))
	if w.run(15 * time.Second); !n.Ready() || !n.limits(wide, chain.OverShare) || n.Arrears() > 0 {
		t.Errorf("before the restart it has arrears of %d: %+v", n.Arrears(), n.Status())
	}
	n.kill()
	missed := w.nodes[1].publish(100)
	n.restart(nil)
	if w.until(15*time.Second, "it is ready", n.Ready); !n.holds(missed) || len(n.Status().Spared) > 0 {
		t.Errorf("it lacks the other key's block, or calls the wait a backlog: %+v", n.Status())
	}
}
