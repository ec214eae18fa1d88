package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// pushCounter counts the pushes that a producer starts, by sequence number.
type pushCounter struct {
	noPush
	pushes map[uint64]int
}

func (c pushCounter) Originate(h *block.Header, _ *shred.Coded, _ *listing.Coded) { c.pushes[h.Seq]++ }

func TestRepeatingAPublishRestoresTheOnlyCopyOfAPendingBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(5000)
	pushes := map[uint64]int{}
	n.pusher.Strategy = pushCounter{pushes: pushes}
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

// wantLost checks that a publish fails for a lost block.
func (n *node) wantLost(seq uint64) {
	n.world.t.Helper()
	err := n.submit(chain.Request{Body: n.world.body(10)}).Err
	if lost, ok := errors.AsType[*chain.LostError](err); !ok || *lost != (chain.LostError{Producer: n.key, Seq: seq}) {
		n.world.t.Fatalf("the publish gave %v, and block %d is lost", err, seq)
	}
}

func TestADamagedBlockDoesNotFreeItsNumber(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]bool{"its holders answer": false, "its holders are away": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 1)
			n := w.nodes[0]
			first := n.publish(5000)
			n.publish(100)
			n.publish(100)
			n.kill()
			n.disk.Flip("0000000000000001.seg", 1000)
			n.restart(nil)
			w.ready(n)
			if w.run(6 * time.Second); away {
				w.isolate(0)
			}
			if _, err := n.Store.Read(first); err == nil {
				t.Fatal("the damage was not found")
			}
			w.until(2*time.Second, "the chain hears of it", func() bool { return n.count("damaged_blocks") > 0 })
			p := n.answer(w.body(100), 0)
			w.isolate()
			if h := w.confirm(p); h.Seq != 4 {
				t.Errorf("it signed number %d", h.Seq)
			}
			w.spread(first)
		})
	}
}

func TestAProducerThatStartsEmptyAsAPartitionHealsFindsItsFewReplicas(t *testing.T) {
	t.Parallel()
	for round := range 8 {
		w := newWorld(t, 16, 1)
		w.run(time.Duration(round) * 130 * time.Millisecond)
		n := w.nodes[0]
		w.history(1, 3, 100)
		w.isolate(0, 3+round, 4+round, 5+round)
		for range 3 {
			n.publish(100)
		}
		w.run(40 * time.Second)
		// It starts among the others, and its replicas take up to 3.5 s to call.
		w.isolate(3+round, 4+round, 5+round)
		if n.restart(memfs.New()); w.clock.RunUntil(time.Duration(round)*500*time.Millisecond, n.Ready) {
			t.Fatal("it was ready before they called")
		}
		w.isolate()
		for _, replica := range w.nodes[3+round : 6+round] {
			n.meet(replica)
		}
		w.ready(n)
		if h := n.publish(100); h.Seq != 7 {
			t.Fatalf("it signed number %d", h.Seq)
		}
	}
}

func TestARecordedHeadOutlivesEveryCopyOfItsBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	n := w.nodes[0]
	n.publish(100)
	// Three nodes take blocks. The others get only the record.
	for _, deaf := range w.nodes[4:] {
		deaf.alter = func(m wire.Message) wire.Message {
			if m.Type().Family() == wire.FamilyPull {
				return nil
			}
			return m
		}
	}
	n.publish(100)
	w.run(2 * time.Second)
	for _, replica := range w.nodes[:4] {
		replica.kill()
	}
	for _, recorder := range w.nodes[4:] {
		recorder.alter = nil
		recorder.restart(nil)
	}
	n.restart(memfs.New())
	w.ready(n)
	n.wantLost(2)
}

func TestALostBlockStopsPublishingUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, body := w.nodes[0], w.body(100)
	n.alter = mute
	n.answer(w.body(100), 0)
	survivor := n.answer(body, 0).Header
	w.nodes[1].push(survivor, body)
	n.alter = nil
	n.restart(memfs.New())
	w.ready(n)
	n.wantLost(1)
	if err := n.submit(chain.Request{Seq: 3, Body: body, Replace: true}).Err; err == nil {
		t.Fatal("a number that is not lost was replaced")
	}
	w.confirm(n.submit(chain.Request{Seq: 1, Body: w.body(100), Replace: true}))
	for _, seq := range []uint64{3, 4} {
		if h := n.publish(100); h.Seq != seq {
			t.Fatalf("block %d got number %d", seq, h.Seq)
		}
	}
	if err := n.submit(chain.Request{Seq: 4, Body: body}).Err; !errors.Is(err, chain.ErrOtherBytes) {
		t.Errorf("other bytes for a confirmed block gave %v", err)
	}
	w.run(3 * time.Second)
	var kinds []stream.Kind
	for _, e := range events(stream.Follow(w.nodes[2].Store, nil)) {
		kinds = append(kinds, e.Kind)
		if e.Kind == stream.Conflict && e.Seq != 1 || e.Kind == stream.Block &&
			(e.Seq == 2 && *e.Header != *survivor || e.Seq == 3 && e.Header.Prev != survivor.Hash) {
			t.Errorf("the stream gave %+v", e)
		}
	}
	if want := []stream.Kind{stream.Block, stream.Conflict, stream.Block, stream.Block, stream.Block}; !slices.Equal(kinds, want) {
		t.Errorf("the stream gave %v", kinds)
	}
}

func TestALastBlockThatIsLostKeepsItsNumberAndCanBeRestored(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, body := w.nodes[0], w.body(5000)
	w.isolate(0)
	lost := n.answer(body, 0).Header
	n.disk.Flip("0000000000000001.seg", 1000)
	if _, err := n.Store.Read(lost); err == nil {
		t.Fatal("the damage was not found")
	}
	w.isolate()
	w.until(10*time.Second, "the status names the block", func() bool { return len(n.Status().Lost) == 1 })
	n.wantLost(1)
	if again := w.confirm(n.answer(body, 1)); *again != *lost || n.publish(1).Seq != 2 {
		t.Errorf("the repeat gave %+v", again)
	}
}

func TestAKeyFailsOverToAStandbyThatHasNotSeenItsLastBlock(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 12, 1)
	active, standby := w.nodes[0], w.nodes[11]
	standby.signers = []signer.Signer{signer.Of(active.private)}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(active.publish(100))
	w.isolate(0, 1, 2, 3)
	last := active.publish(100)
	active.kill()
	w.run(5 * time.Second)
	w.isolate()
	if h := w.confirm(standby.submit(chain.Request{Producer: active.key, Body: w.body(100)})); h.Seq != 3 || h.Prev != last.Hash {
		t.Errorf("the standby signed %+v", h)
	}
}

func TestAPublishThatWaitsForItsPeersIsRefusedWhenItsNodeWakes(t *testing.T) {
	t.Parallel()
	w, _, standby := sharedKey(t)
	w.isolate(standby.index)
	var progress chain.Progress
	standby.turn(func() {
		standby.Publish(chain.Request{Producer: w.nodes[0].key, Body: w.body(100)}, func(p chain.Progress) { progress = p })
	})
	w.run(100 * time.Millisecond)
	standby.pause(true)
	w.run(5 * time.Second)
	standby.pause(false)
	w.until(time.Second, "the publish is refused", func() bool { return errors.Is(progress.Err, chain.ErrNotReady) })
}

func TestAProducerKeepsItsNumbersIfItsOnlyPeerStopsAfterOneAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	n, replica := w.nodes[0], w.nodes[1]
	n.publish(100)
	answered := false
	replica.alter = func(m wire.Message) wire.Message {
		if answered {
			return nil
		}
		answered = m.Type() == wire.TypeHeads
		return m
	}
	n.restart(memfs.New())
	w.until(5*time.Second, "the replica answers", func() bool { return answered })
	w.run(time.Second)
	replica.alter = nil
	replica.restart(memfs.New())
	w.ready(n)
	n.wantLost(1)
}

func TestAStandbyKeepsItsKeysNumbersIfItsOnlyPeerStopsAfterOneAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	active, standby := w.nodes[0], w.nodes[1]
	h := active.publish(100)
	answered := false
	active.alter = func(m wire.Message) wire.Message {
		if answered {
			return nil
		}
		answered = m.Type() == wire.TypeHeads
		return m
	}
	standby.signers = []signer.Signer{signer.Of(active.private)}
	standby.restart(memfs.New())
	w.run(3 * time.Second)
	if latest := standby.Store.Latest(active.key); !answered || latest == nil || *latest != *h {
		t.Errorf("the standby's highest header is %v", latest)
	}
}

func TestAProducerKeepsANumberThatItsPeersAreStillFetching(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, body := w.nodes[0], w.body(100_000)
	n.kill()
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, other := range w.nodes[1:] {
		other.turn(func() { other.pushShreds(h, body, 1) })
	}
	n.restart(memfs.New())
	w.ready(n)
	if p := n.submit(chain.Request{Body: w.body(100)}); p.Header != nil {
		t.Errorf("it signed another block %d", p.Header.Seq)
	}
}

func TestAProducerKeepsANumberThatOnlyOneDatagramNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	n, replica := w.nodes[0], w.nodes[1]
	n.publish(100)
	answered := false
	replica.alter = func(m wire.Message) wire.Message {
		if answered || m.Type() != wire.TypeHeads {
			return nil
		}
		answered = true
		return m
	}
	n.restart(memfs.New())
	w.until(5*time.Second, "the replica answers", func() bool { return answered })
	w.run(time.Second)
	replica.alter = nil
	replica.restart(memfs.New())
	w.ready(n)
	n.wantLost(1)
}

// listedOverItsShare has a producer that has just been listed, on an empty disk that is too small for its history.
func listedOverItsShare(t *testing.T) (w *world, producer *node) {
	w = newWorld(t, 5, 2)
	producer = w.nodes[0]
	w.nodes[1].publish(100)
	for range 3 { // the window would hold a single burst back
		w.history(1, 10, 1<<20)
	}
	listed, small := *w.network, memfs.New()
	small.SetCapacity(24 << 20)
	w.setNetwork(nil, func(to *network.Network) { to.Producers = []ident.Key{w.nodes[1].key} })
	w.seed = w.nodes[1]
	producer.restart(small)
	w.ready(producer)
	w.setNetwork([]*node{producer}, func(to *network.Network) { *to = listed })
	return w, producer
}

func TestAKeyWithNoRoomForItsEarlierBlocksPublishesOneThatFits(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, producer := listedOverItsShare(t)
	w.run(10 * time.Second)
	if h := w.confirm(producer.answer(w.body(100), 31)); !h.Follows(w.nodes[1].Store.Preferred(producer.key, 30)) {
		t.Error("the block does not follow the key's last")
	}
}

func TestAKeyWithNoRoomForItsEarlierBlocksLeavesRoomForOtherKeys(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, producer := listedOverItsShare(t)
	w.run(10 * time.Second)
	p := new(chain.Progress)
	for seq := uint64(31); seq < 35 && p.Err == nil; seq++ {
		p = producer.answer(w.body(1<<20), seq)
	}
	for range 4 {
		w.spread(w.nodes[1].publish(1 << 20))
	}
	if !errors.Is(p.Err, store.ErrShare) {
		t.Errorf("the publish gave %+v", p)
	}
}
