package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func (w *world) holders(headers ...*block.Header) (count int) {
	for _, n := range w.nodes[1:] {
		if n.env != nil && n.holds(headers...) {
			count++
		}
	}
	return count
}

func TestAPublishIsConfirmedByAsManyOthersAsTheNetworkFileSays(t *testing.T) {
	t.Parallel()
	for size := 1; size <= 6; size++ {
		w := newWorld(t, size, 1)
		h := w.nodes[0].publish(5000)
		if got := w.holders(h); got < min(3, size-1) {
			t.Errorf("of %d nodes, %d others held a confirmed block", size, got)
		}
		w.spread(h)
	}
}

func TestPublishesMadeAtOnceAreNumberedInOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	var all []*chain.Progress
	for i := range 40 {
		all = append(all, w.nodes[0].offer(w.body(1+(40-i)*500), uint64(i%2*(i+1))))
	}
	w.until(10*time.Second, "the last is confirmed", func() bool { return all[39].Confirmed })
	for i, p := range all {
		if !p.Confirmed || p.Header.Seq != uint64(i+1) || i > 0 && p.Header.Prev != all[i-1].Header.Hash {
			t.Fatalf("publish %d ended as %+v", i+1, p)
		}
	}
}

func TestABurstOfLargeBlocksWaitsForTheUplinkButNotForEver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	w.isolate(0)
	w.nodes[0].fillUplink(4 * 3 << 20 * 5 / 2) // as the push of the burst would
	var last *chain.Progress
	for range 4 {
		last = w.nodes[0].offer(w.body(3<<20), 0)
	}
	if w.run(500 * time.Millisecond); last.Header != nil {
		t.Error("the whole burst was let out at once")
	}
	w.until(2*time.Second, "the last is pending", func() bool { return last.Header != nil })
}

func TestABurstDoesNotWaitForAnUplinkThatIsIdle(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	w.isolate(0)
	var last *chain.Progress
	for range 4 {
		last = w.nodes[0].offer(w.body(3<<20), 0)
	}
	w.until(500*time.Millisecond, "the last is pending", func() bool { return last.Header != nil })
}

func TestARejectedBlockOfOneKeyMakesNoOtherWaitForWhatIsRelayed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	n, second := w.nodes[0], w.nodes[1]
	n.signers = []signer.Signer{signer.Of(second.private)}
	n.restart(nil)
	w.ready(n)
	for _, other := range w.nodes[1:] {
		other.Validate = rejectBad
	}
	bad := n.submit(chain.Request{Producer: second.key, Label: "bad", Body: w.body(100)})
	w.run(3 * time.Second)
	n.publish(100)

	n.fillUplink(linkRate / 2)
	next := n.offer(w.body(100), 0)
	if w.run(100 * time.Millisecond); next.Header == nil || bad.Header == nil || bad.Confirmed {
		t.Errorf("the draft is at %+v, and the rejected block at %+v", next, bad)
	}
}

// fillUplink queues so many bytes of a push.
func (n *node) fillUplink(bytes int) {
	shreds := slices.Repeat([]wire.Message{&wire.Shred{Data: make([]byte, 1024)}}, 16)
	n.turn(func() {
		for range bytes / (16 * 1024) {
			n.uplink.Queue(uplink.Run{To: n.Within(ident.Subtree{})[0], Class: wire.Live, Messages: shreds})
		}
	})
}

func TestBadPublishesAreRefusedAndARepeatIsNot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	first := n.answer(body, 1)
	for name, c := range map[string]struct {
		node *node
		body []byte
		seq  uint64
		want error
	}{
		"empty":       {n, nil, 0, chain.ErrSize},
		"too large":   {n, make([]byte, block.MaxSize+1), 0, chain.ErrSize},
		"skips":       {n, body, 3, chain.ErrSeq},
		"other bytes": {n, w.body(100), 1, chain.ErrOtherBytes},
		"not listed":  {w.nodes[1], body, 0, chain.ErrNotProducer},
	} {
		if err := c.node.answer(c.body, c.seq).Err; !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	n.restart(nil)
	if err := n.answer(body, 1).Err; !errors.Is(err, chain.ErrNotReady) {
		t.Errorf("a node that had just started answered %v", err)
	}
	w.ready(n)
	again := n.answer(body, 1)
	w.until(5*time.Second, "the repeat is confirmed", func() bool { return again.Confirmed })
	if *again.Header != *first.Header || n.publish(1).Seq != 2 {
		t.Error("the repeat made a new block")
	}
}

func TestAProducerIsHeldToItsOwnRateLimit(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 1, 1)
	w.network.Limits.BlocksPerSecond = 0.5
	n := w.nodes[0]
	n.start()
	w.ready(n)
	n.publish(1)
	n.publish(1)
	if err := n.answer(w.body(1), 0).Err; !errors.Is(err, chain.ErrRate) {
		t.Fatalf("got %v", err)
	}
	w.run(2 * time.Second)
	n.publish(1)
}

func TestAFailedSyncIsReportedAndTheBlockNeverLeaves(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	n.publish(10)
	n.disk.FailSyncs(1)
	if p := n.answer(w.body(10), 0); p.Err == nil {
		t.Fatalf("got %+v", p)
	}
	w.run(3 * time.Second)
	if h := n.publish(10); h.Seq != 2 || len(w.nodes[1].Store.Headers(n.key, 2)) != 1 {
		t.Errorf("the next block is %d", h.Seq)
	}
}

func TestAPartitionedProducerDoesNotTakeItselfForASmallNetwork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	w.isolate(0, 1)
	p := w.nodes[0].answer(w.body(100), 0)
	if w.run(20 * time.Second); p.Err != nil || p.Confirmed {
		t.Fatalf("inside the partition the publish came to %+v", p)
	}
	w.isolate()
	w.confirm(p)
}

func TestAVisitorDoesNotChangeWhatAConfirmationTakes(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	w.network.Confirmations = 2
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.run(2 * time.Second)
	for _, visitor := range w.nodes[3:] {
		visitor.kill()
	}
	w.run(10 * time.Second)
	for _, n := range w.nodes[1:3] {
		n.turn(n.ForceReady) // most of their peers have gone at once, as in a partition
	}
	w.nodes[0].restart(nil)
	w.ready(w.nodes[0])
	if h := w.nodes[0].publish(100); w.holders(h) != 2 {
		t.Error("it was confirmed before both others had it")
	}
}

func TestAProducerThatCannotReachAThirdNodeGetsItsReceiptThroughTheSecond(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 3, 1)
	w.parted = func(a, b int) bool { return a != 1 && b != 1 }
	w.seed, w.nodes[0].nat = w.nodes[1], true
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.run(2 * time.Second)
	if h := w.nodes[0].publish(5000); w.holders(h) != 2 {
		t.Error("it was confirmed before both others had it")
	}
}

func TestAReachableProducerTakesNoRelayedReceipts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, liar := w.nodes[0], w.nodes[1]
	w.isolate(0, 1)
	liar.alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok {
			invented := *receipt
			invented.Replica[0] = byte(w.clock.Rand.Uint32())
			return &invented
		}
		return m
	}
	p := n.answer(w.body(100), 0)
	if w.run(time.Minute); p.Confirmed || n.count("drop_receipt_not_awaited") == 0 {
		t.Errorf("with one peer the publish came to %+v", p)
	}
}

func TestAReplicaMustHoldThePredecessorsAndTheBytes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	n.alter = mute
	first, second := n.answer(w.body(100), 0), n.answer(body, 0)
	for _, other := range w.nodes[1:] {
		other.push(second.Header, body)
		n.receive(other, &wire.Receipt{Block: first.Header.Ref(), Replica: other.key})
	}
	w.run(5 * time.Second)
	if first.Confirmed || second.Confirmed || n.count("drop_receipt_false") != 3 {
		t.Fatalf("got %+v and %+v", first, second)
	}
	n.alter = nil
	w.until(10*time.Second, "both are confirmed", func() bool { return first.Confirmed && second.Confirmed })
}

func TestAnUnconfirmedBlockOutlastsARestartAndTheRetentionWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	n := w.nodes[0]
	w.isolate(0)
	h := n.answer(w.body(5000), 0).Header
	w.run(time.Minute)
	n.restart(nil)
	w.run(2 * (window + grace))
	w.isolate()
	w.nodes[1].restart(nil)
	w.spread(h)
}

func TestAProducerFindsItsPlaceFromAnyDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[0]
	n.publish(100)
	old := n.disk.Clone()
	last := n.publish(100)
	for _, c := range []struct {
		disk    *memfs.FS
		silence time.Duration
	}{{old, 0}, {memfs.New(), 0}, {memfs.New(), window + time.Minute}, {memfs.New(), 2 * (window + grace)}, {old.Clone(), 2 * (window + grace)}} {
		n.kill()
		w.run(c.silence + 3*time.Second)
		n.restart(c.disk)
		w.ready(n)
		h := n.publish(100)
		if h.Seq != last.Seq+1 || h.Prev != last.Hash {
			t.Fatalf("after %v of silence block %d was followed by %d", c.silence, last.Seq, h.Seq)
		}
		last = h
	}
}

func TestAFullDiskIsReportedAndLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	full := w.nodes[4]
	w.run(2 * time.Second)
	full.disk.SetCapacity(full.disk.Used())
	h := w.nodes[0].publish(5000)
	w.until(20*time.Second, "the node stops being ready", func() bool { return !full.Ready() })
	if s := full.Status(); !errors.Is(full.Store.Stats().Err, store.ErrFull) || s.Why != chain.CannotSave || full.holds(h) {
		t.Fatalf("got %+v", s)
	}
	full.disk.SetCapacity(-1)
	w.spread(h)
	w.ready(full)
}
