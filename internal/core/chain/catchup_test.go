package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// history has each of the first producers publish some blocks at once, and waits until they have spread.
func (w *world) history(producers, each, size int) (headers []*block.Header) {
	w.t.Helper()
	for range each {
		for _, n := range w.nodes[:producers] {
			headers = append(headers, n.answer(w.body(size), 0).Header)
		}
	}
	w.spread(headers...)
	return headers
}

func TestANodeIsReadyOnlyOnceItHasCaughtUpThroughLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 2)
	n := w.nodes[5]
	n.kill()
	headers := w.history(2, 150, 3000)
	w.run(time.Minute)
	w.paths.Loss = 0.15
	n.restart(nil)
	w.until(20*time.Second, "it reports a backlog", func() bool {
		s := n.Status()
		return s.Why == chain.Behind && s.BacklogBlocks > 200 && s.BacklogBytes > 200*3000
	})
	w.ready(n)
	if !n.holds(headers...) {
		t.Fatal("it was ready too early")
	}
	if age, _ := n.Store.Age(headers[0], n.env.Now()); age < time.Minute {
		t.Errorf("a block that was a minute old is now %v old", age)
	}
}

func TestTheNewestBlocksComeBeforeALongCatchUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	n := w.nodes[2]
	n.kill()
	var old []*block.Header
	for range 3 {
		old = append(old, w.history(1, 300, 100)...)
		w.run(15 * time.Second)
	}
	live := w.history(1, 5, 100)
	n.restart(nil)
	w.until(10*time.Second, "it has the newest blocks", func() bool { return n.holds(live...) })
	if n.holds(old[300]) {
		t.Error("old blocks came first")
	}
}

func TestANetworkThatWasAllDownStartsAgainAndHeals(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	headers := w.history(1, 3, 100)
	for _, n := range w.nodes {
		n.kill()
	}
	for i, n := range w.nodes {
		if i != 3 {
			n.disk = memfs.New()
		}
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(headers...)
	if h := w.nodes[0].publish(1); h.Seq != 4 {
		t.Errorf("the next block is %d", h.Seq)
	}
}

func TestAPausedOrCutOffNodeIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[5]
	for _, away := range []func(bool){n.pause, func(on bool) { w.parted = func(a, b int) bool { return on && (a == 5 || b == 5) } }} {
		away(true)
		h := w.nodes[0].publish(50_000)
		w.run(20 * time.Second)
		away(false)
		if n.env.SetClock(w.clock.Now(), w.wall()); n.Ready() {
			t.Fatal("it is ready at its return")
		}
		if w.ready(n); !n.holds(h) {
			t.Fatal("it was ready too early")
		}
	}
}

func TestANodeStaysReadyWhenItWasTheProducersThatWereCutOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 3)
	w.isolate(0, 1)
	var headers []*block.Header
	for i := range 200 {
		headers = append(headers, w.nodes[i%2].answer(w.body(2000), 0).Header)
	}
	w.run(20 * time.Second)
	w.nodes[2].publish(100)
	w.isolate()
	if w.spread(headers...); w.nodes[7].count("became_unready") > 0 {
		t.Error("it became unready")
	}
}

func TestAJoinerStartsInsideTheWindowAndAnOldCursorGetsWhatIsLeft(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 6, 1)
	for _, n := range w.nodes[:5] {
		n.start()
	}
	w.ready(w.nodes[:5]...)
	producer, joiner := w.nodes[0], w.nodes[5]
	w.history(1, 2, 100)
	w.run(grace + time.Minute)
	w.history(1, 2, 100)
	w.run(window + time.Minute)
	w.history(1, 2, 100)

	joiner.start()
	w.ready(joiner)
	if got := events(stream.FollowFromStart(joiner.Store)); len(got) != 3 || got[0].Kind != stream.Start || got[1].Seq != 5 {
		t.Fatalf("a new stream gave %+v", got)
	}
	follow := func(after uint64) (got []stream.Event) {
		f := stream.Follow(joiner.Store, stream.Cursor{}.Advance(store.Position{Producer: producer.key, Seq: after}))
		w.until(10*time.Second, "the stream ends or reaches the head", func() bool {
			got = append(got, events(f)...)
			return slices.ContainsFunc(got, isGap) || f.Cursor().At(producer.key).Seq == 6
		})
		return got
	}
	if got := follow(0); len(got) != 1 || got[0].Kind != stream.Gap || got[0].Seq != 1 || got[0].Last != 2 {
		t.Fatalf("a cursor before the pruned blocks gave %+v", got)
	}
	if got := follow(2); len(got) != 4 {
		t.Fatalf("a cursor before the blocks in grace gave %+v", got)
	}
}

func TestAJoinerGetsANumberThatWasUsedAgainBelowExpiredBlocks(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 5, 1)
	running, joiner := w.nodes[1:4], w.nodes[4]
	for _, n := range running {
		n.start()
	}
	w.ready(running...)
	push := func(seq uint64) *block.Header {
		body := w.body(10)
		h := w.sign(0, seq, ident.Hash{}, body)
		running[0].push(h, body)
		w.spread(h)
		return h
	}
	above := push(2)
	w.run(window)
	again := push(1)
	w.run(grace + time.Minute)
	joiner.start()
	if w.ready(joiner); !joiner.holds(again, above) {
		t.Errorf("it holds %v", joiner.Store.Ranges(again.Producer))
	}
}

func TestAMajorityThatMissedAWholeWindowStepsOverTheGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 1)
	w.history(1, 1, 100)
	w.isolate(0, 1, 2, 3)
	w.nodes[0].publish(100)
	w.run(window + grace + time.Minute)
	h := w.nodes[0].publish(100)
	w.isolate()
	w.until(20*time.Second, "every head is at the last block", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.Store.Head(h.Producer) != 3 })
	})
}

func TestBlocksAboveAHoleThatNobodyCanFillStillSpread(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 4)
	body := w.body(10)
	middle, top := w.sign(3, 2, ident.Hash{}, body), w.sign(3, 3, ident.Hash{}, body)
	w.isolate(0)
	w.nodes[0].push(middle, body)
	for _, n := range w.nodes {
		n.push(top, body)
	}
	w.run(5 * time.Second)
	w.isolate()
	w.spread(middle)
}

func TestADamagedBlockIsFetchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	h := w.history(1, 3, 5000)[0]
	n := w.nodes[2]
	n.disk.Flip("0000000000000001.seg", 1000)
	if _, err := n.Store.Read(h); err == nil || n.holds(h) {
		t.Fatal("the damage was not found")
	}
	w.spread(h)
	if _, err := n.Store.Read(h); err != nil {
		t.Fatal(err)
	}
}

func TestBothBranchesOfAConflictReachEveryone(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.ready(w.nodes[1:]...)
	w.isolate(1, 2, 3)
	var headers []*block.Header
	for side, length := range []uint64{1: 25, 4: 20} {
		prev := ident.Hash{}
		for seq := range length {
			body := []byte{byte(side), byte(seq)}
			h := w.sign(0, seq+1, prev, body)
			w.nodes[side].push(h, body)
			headers, prev = append(headers, h), h.Hash
		}
	}
	w.run(15 * time.Second)
	w.isolate()
	w.spread(headers...)
}

// The first peer to list the blocks no longer has them, and the other is met later and is slow.
func TestAHolderThatFailsDoesNotMakeANodeReadyWithoutAnothersBlocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	slow, emptied, n := w.nodes[0], w.nodes[1], w.nodes[2]
	n.kill()
	w.network.Confirmations = 1
	headers := w.history(1, 3, 100)
	w.run(15 * time.Second)
	emptied.alter = func(m wire.Message) wire.Message {
		if chunk, ok := m.(*wire.Chunk); ok {
			return &wire.Lack{Block: chunk.Block, ID: chunk.ID}
		} else if m.Type() == wire.TypeProofs {
			return nil
		}
		return m
	}
	slow.alter = func(wire.Message) wire.Message { return nil }
	n.restart(nil)
	w.until(10*time.Second, "the blocks are given up", func() bool { return n.count("drop_block_unserved") >= 3 })
	slow.alter = mute
	w.until(3*time.Second, "the other's claim counts", func() bool { return n.Status().BacklogBlocks == 3 })
	slow.alter = nil
	w.spread(headers...)
}

func TestAJoinerGetsBlocksThatItsPeerHoldsBelowItsOwnBase(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 3, 1)
	w.network.Confirmations = 1
	producer, holder, joiner := w.nodes[0], w.nodes[1], w.nodes[2]
	w.seed = holder
	producer.start()
	holder.start()
	w.ready(producer, holder)
	headers := w.history(1, 3, 100)
	producer.kill()
	if err := holder.Store.BeginAfter(store.Position{Producer: producer.key, Seq: 2, Hash: headers[1].Hash}); err != nil {
		t.Fatal(err)
	}
	holder.restart(nil)
	holder.turn(holder.ForceReady)
	joiner.start()
	if w.ready(joiner); !joiner.holds(headers...) {
		t.Errorf("it holds %v", joiner.Store.Ranges(producer.key))
	}
}

func TestAHolderThatServesAgainIsBelievedAboutTheBlocksThatItFailed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	holder, n := w.nodes[0], w.nodes[1]
	headers := w.history(1, 2, 100)
	withheld := func(block.Ref) bool { return true }
	holder.alter = func(m wire.Message) wire.Message {
		if chunk, ok := m.(*wire.Chunk); ok && withheld(chunk.Block) {
			return nil
		}
		return m
	}
	n.restart(memfs.New())
	w.until(time.Minute, "the blocks are given up", func() bool { return n.count("drop_block_unserved") >= 2 })
	withheld = func(ref block.Ref) bool { return ref == headers[0].Ref() }
	w.until(10*time.Second, "the second is fetched", func() bool { return n.holds(headers[1]) })
	w.until(3*time.Second, "the first counts as missing again", func() bool { return n.Status().BacklogBlocks == 1 })
}

func isGap(e stream.Event) bool { return e.Kind == stream.Gap }
