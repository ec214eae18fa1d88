package chain_test

import (
	"math"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// A pushed block may be older than the start, if its producer could not spread it earlier.
func TestAStartWaitsForAHeaderThatCameWhileItCaughtUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	n := w.nodes[1]
	w.nodes[7].kill()
	first, second := w.body(100), w.body(100_000)
	h1 := w.sign(0, 1, ident.Hash{}, first)
	h2 := w.sign(0, 2, h1.Hash, second)
	n.restart(nil)
	w.run(time.Second)
	n.sync = 9 * time.Second
	// Only n can fetch the first block, so the others make a quorum without it.
	w.parted = func(a, b int) bool { return (a == 2 || b == 2) && a != n.index && b != n.index }
	w.nodes[2].push(h1, first)
	w.run(2 * time.Second)
	n.sync = 0
	w.run(6 * time.Second)
	n.turn(func() { n.pushShreds(h2, second, 1) })
	w.until(3*time.Second, "the first block is saved", func() bool { return n.holds(h1) })
	if w.clock.RunUntil(time.Second, n.Ready) {
		t.Error("it was ready without the second block")
	}
	n.push(h2, second)
	w.until(time.Second, "it is ready", n.Ready)
}

func TestAStartWaitsForAHeaderThatCameWhileItsDiskWasFull(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	n, body := w.nodes[1], w.body(100_000)
	h := w.sign(0, 1, ident.Hash{}, body)
	w.nodes[7].kill()
	n.restart(memfs.New())
	n.disk.SetCapacity(0)
	w.run(12 * time.Second)
	n.disk.SetCapacity(1 << 30)
	n.turn(func() { n.pushShreds(h, body, 1) })
	if w.clock.RunUntil(1500*time.Millisecond, n.Ready) {
		t.Error("it was ready without the block")
	}
	n.push(h, body)
	w.until(time.Second, "it is ready", n.Ready)
}

func TestANodeIsBehindAgainWhenABlockThatWasNotServedBeginsToArrive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[3], w.body(100_000)
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, holder := range w.nodes[:3] {
		holder.alter = mute
		holder.push(h, body)
	}
	w.run(time.Minute)
	if !n.Ready() {
		t.Fatal("a block that nobody serves keeps it unready")
	}
	n.turn(func() { n.pushShreds(h, body, h.Layout().Data/2) })
	w.until(3*time.Second, "it is behind", func() bool { return n.Why() == chain.Behind })
}

func TestANodeIsBehindInTimeWhenABareMajorityHoldsAnUnlistedProducersBlock(t *testing.T) {
	t.Parallel()
	const peers = 49
	w := newWorld(t, peers+1, 1)
	holders, others := w.nodes[:peers/2+1], w.nodes[peers/2+1:]
	for _, n := range others {
		n.turn(func() { n.SetNetwork(network.New("test", 3, []ident.Key{w.nodes[1].key}, nil)) })
	}
	body := w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, each := range holders {
		each.push(h, body)
	}
	w.run(10 * time.Second)
	for _, n := range others {
		if n.Ready() {
			t.Errorf("node %d is still ready", n.index)
		}
	}
}

func TestAFalseAgeDoesNotTakeADamagedBlockOutOfTheWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	h := w.history(1, 3, 5000)[0]
	n := w.nodes[2]
	for _, liar := range w.nodes {
		liar.alter = func(m wire.Message) wire.Message {
			if headers, ok := m.(*wire.Headers); ok {
				for i := range headers.Entries {
					headers.Entries[i].AgeMs = math.MaxUint32
				}
			}
			return m
		}
	}
	n.disk.Flip("0000000000000001.seg", 1000)
	if _, err := n.Store.Read(h); err == nil {
		t.Fatal("the damage was not found")
	}
	w.spread(h)
	if start := n.Store.WindowStart(h.Producer, n.env.Now()); start != h.Seq {
		t.Errorf("it offers joiners the blocks from %d on", start)
	}
}

func TestANodeWithNoTimeToPollIsBehindByTheAgeOfWhatItAwaits(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 300 * time.Millisecond} {
		w := newWorld(t, 6, 1)
		n, body := w.nodes[5], w.body(100)
		h := w.sign(0, 1, ident.Hash{}, body)
		n.sync, n.late = time.Minute, late
		for _, each := range w.nodes {
			each.alter = func(m wire.Message) wire.Message {
				if m.Type() == wire.TypeHeads {
					return nil
				}
				return m
			}
			each.push(h, body)
		}
		w.run(9 * time.Second)
		if behind := n.Why() == chain.Behind; behind != (late > 0) {
			t.Errorf("with timers %v late, it says %q", late, n.Why())
		}
	}
}

func TestAStartGivesTheBlocksOfALaterAnswerTheirOwnFiveSeconds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	n, first, second := w.nodes[1], w.body(100), w.body(200)
	h1 := w.sign(0, 1, ident.Hash{}, first)
	// Only the holder's heads tell of its blocks.
	holder := w.nodes[2]
	holder.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeHeads {
			return m
		}
		return nil
	}
	holder.push(h1, first)
	w.run(100 * time.Millisecond)
	n.restart(nil)
	w.run(2 * time.Second)
	holder.push(w.sign(0, 2, h1.Hash, second), second)
	if w.clock.RunUntil(5*time.Second, n.Ready) {
		t.Error("it was ready within 5 s of the answer")
	}
	w.until(2*time.Second, "it is ready", n.Ready)
}

func TestANodeWithTheLongestLagIsUnreadyForOneProducerOfSeveral(t *testing.T) {
	t.Parallel()
	for late, wantReady := range map[time.Duration]bool{300 * time.Millisecond: true, 1200 * time.Millisecond: false} {
		w := newWorld(t, 6, 2)
		n, body := w.nodes[5], w.body(100)
		w.spread(w.nodes[1].publish(100))
		n.sync, n.late = time.Minute, late
		w.isolate(n.index) // here a message gives a node its turn at once, which would shorten the lag
		for _, each := range w.nodes {
			each.push(w.sign(0, 1, ident.Hash{}, body), body)
		}
		w.run(9 * time.Second)
		if n.Ready() != wantReady {
			t.Errorf("with timers %v late, it says %q", late, n.Why())
		}
	}
}
