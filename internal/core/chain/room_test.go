package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

func TestAProducerThatCannotSaveItsOwnBlocksIsNotReady(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(n *node, on bool){
		"full": func(n *node, on bool) {
			n.disk.SetCapacity(map[bool]int64{true: n.disk.Used() + 20_000, false: -1}[on])
		},
		"failing": func(n *node, on bool) { n.disk.FailSyncs(map[bool]int{true: 1 << 30}[on]) },
	} {
		w := newWorld(t, 4, 1)
		n := w.nodes[0]
		n.publish(100_000)
		fault(n, true)
		for range 13 {
			if n.answer(w.body(100_000), 0).Err == nil {
				t.Fatalf("a %s disk took a block", name)
			}
			w.run(time.Second)
		}
		w.run(time.Minute)
		if n.Why() != chain.CannotSave {
			t.Fatalf("with a %s disk the reason not to be ready is %q", name, n.Why())
		}
		fault(n, false)
		w.until(10*time.Second, "it is ready again", n.Ready)
		n.publish(100_000)
	}
}

func TestOneBlockThatIsTooLargeLeavesAProducerReady(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	n.publish(200_000)
	n.disk.SetCapacity(n.disk.Used() + 50_000)
	if err := n.answer(w.body(100_000), 0).Err; !errors.Is(err, store.ErrFull) {
		t.Fatal(err)
	}
	w.run(30 * time.Second)
	n.publish(100)
}

// publishFor publishes a block every 20 s, and returns the last.
func (n *node) publishFor(d time.Duration) (last *block.Header) {
	for end := n.world.clock.Now() + d; n.world.clock.Now() < end; n.world.run(20 * time.Second) {
		last = n.publish(50_000)
	}
	return last
}

func TestANodeWithRoomForOneRetentionPeriodCatchesUpAfterALongStop(t *testing.T) {
	t.Parallel()
	for _, index := range []int{0, 3} { // the producer from a backup, and a relay
		w := newWorld(t, 4, 1)
		producer, n := w.nodes[0], w.nodes[index]
		producer.publishFor(window + grace)
		backup := n.disk.Clone()
		backup.SetCapacity(backup.Used() * 4 / 3)
		last := producer.publishFor(window + grace)
		n.kill()
		n.restart(backup)
		w.until(time.Minute, "it has caught up", func() bool { return n.Ready() && n.holds(last) })
	}
}

func TestUnconfirmedBlocksOutlastRetentionWhenTheLastIsDamaged(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	for _, other := range w.nodes[1:] {
		other.disk.SetCapacity(other.disk.Used())
	}
	n.alter = mute
	first, last := n.answer(w.body(1000), 0).Header, n.answer(w.body(1000), 0).Header
	n.kill()
	files, err := n.disk.List()
	if err != nil {
		t.Fatal(err)
	}
	n.disk.Flip("0000000000000001.seg", files["0000000000000001.seg"]-1)
	n.restart(nil)
	w.ready(n)
	w.run(2 * (window + grace))
	if !n.holds(first) || n.holds(last) {
		t.Errorf("it holds the only copy of block 1: %v, and the damaged block 2: %v", n.holds(first), n.holds(last))
	}
}

func TestBlocksThatAreBeingPrunedAreNotFetchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	producer, n, keeper := w.nodes[0], w.nodes[1], w.nodes[2]
	if err := keeper.Store.Consumers.Create("never", nil); err != nil {
		t.Fatal(err)
	}
	w.spread(producer.publish(1000), producer.publish(1000))
	keeper.disk.SetCapacity(keeper.disk.Used())
	w.run(window)
	producer.answer(w.body(1000), 0)
	w.run(5 * time.Second)
	saved := n.count("saved_blocks")
	n.reportDelay = 20 * time.Second // as while it deletes large files
	w.run(grace + 2*time.Minute)
	if again := n.count("saved_blocks") - saved; again > 0 || n.Store.Base(producer.key) != 3 {
		t.Errorf("it saved %d blocks again, and its base is %d", again, n.Store.Base(producer.key))
	}
}

// A save ends on another goroutine, so it can come between a reader's look at the store and its question.
func TestABlockThatHasJustBeenSavedIsNotDenied(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	h := w.nodes[0].publish(100)
	for _, p := range []store.Position{{Producer: h.Producer, Seq: 1}, {Producer: h.Producer, Seq: 1, Hash: h.Hash}} {
		if why := w.nodes[0].Lacking(p); why != chain.Fetching {
			t.Errorf("the block is lacking for the reason %v", why)
		}
	}
}

// ackAll acknowledges what a stream can reach, and returns its number.
func (n *node) ackAll(producer ident.Key) uint64 {
	head := n.Store.Head(producer)
	for _, h := range n.Store.Headers(producer, head) {
		if err := n.Store.Consumers.Ack("app", []store.Mark{{Position: store.Position{Producer: producer, Seq: h.Seq, Hash: h.Hash}}}); err != nil {
			n.world.t.Fatal(err)
		}
	}
	return head
}

func TestRoomThatAConsumerFreesGoesToTheBlocksThatItWaitsFor(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for delay := range 4 {
		w := newWorld(t, 5, 1)
		n := w.nodes[4]
		if err := n.Store.Consumers.Create("app", nil); err != nil {
			t.Fatal(err)
		}
		n.disk.SetCapacity(8 << 20)
		for range 40 {
			w.nodes[0].publish(500_000)
		}
		w.run(window + grace + time.Minute + time.Duration(delay)*3*time.Second)
		before := n.ackAll(w.nodes[0].key)
		w.run(2 * time.Minute)
		if head := n.Store.Head(w.nodes[0].key); head < before+5 || len(n.Store.Ranges(w.nodes[0].key)) > 1 {
			t.Fatalf("after block %d was acknowledged the node holds %v", before, n.Store.Ranges(w.nodes[0].key))
		}
	}
}
