package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestReplicasAtACheckpointFetchPendingPredecessors(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) { wantPredecessorsSaved(t, newWorld(t, 5, 1), restart) })
		t.Run(name+" behind a sentry", func(t *testing.T) {
			w := sharedSentryWorld(t, 1, 0)
			wantPredecessorsSaved(t, w, restart)
		})
	}
}

// wantPredecessorsSaved has every replica begin at a checkpoint that names a pending block, and publishes the next.
func wantPredecessorsSaved(t *testing.T, w *world, restart bool) {
	producer, replicas := w.nodes[0], w.nodes[1:4]
	for _, n := range w.nodes[1:] {
		n.kill()
	}
	var pending []*block.Header
	for range 3 {
		pending = append(pending, producer.answer(w.body(100), 0).Header)
	}
	for _, n := range replicas {
		n.checkpoint = []store.Position{idOf(pending[2])}
		n.restart(memfs.New())
	}
	w.ready(w.nodes[:4]...)
	for _, n := range replicas {
		if n.holds(pending[0]) {
			t.Fatalf("node %d has not begun at its checkpoint", n.index)
		}
	}
	if restart {
		producer.restart(nil)
		w.ready(producer)
	}
	next := producer.answer(w.body(100), 0)
	w.until(10*time.Second, "the next block is confirmed", func() bool { return next.Confirmed })
	for _, n := range replicas {
		for _, h := range pending {
			if !n.holds(h) {
				t.Errorf("node %d has confirmed block %d without block %d", n.index, next.Header.Seq, h.Seq)
			}
		}
	}
}

// The replicas hold another version of the predecessor, so they have no hole to keep them from vouching.
func TestAReplacementExcusesNoPredecessorBelowIt(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			n, body := w.nodes[0], w.body(100)
			w.deferBad()
			n.alter = mute
			first, replaced, last := n.publishBad(), n.publishBad(), n.answer(w.body(100), 3)
			n.replace(2)
			sibling := w.sign(0, 1, ident.Hash{}, body)
			w.nodes[1].push(sibling, body)
			n.alter = nil
			w.spread(sibling, last.Header)
			if w.run(5 * time.Second); last.Confirmed {
				t.Fatal("block 3 is confirmed with no copy of block 1")
			}
			for _, replica := range w.nodes[1:] {
				replica.Validate = func(h *block.Header) judge.Verdict {
					if h.SameBlock(first.Header) {
						return judge.Accept
					}
					return deferLabel("bad")(h)
				}
			}
			if w.confirm(last); replaced.Confirmed {
				t.Error("the replaced block is confirmed with no copy")
			}
		})
	}
}

// wantCopiesWhenConfirmed waits for a block's confirmation, and checks that a predecessor has its copies by then.
func (w *world) wantCopiesWhenConfirmed(p *chain.Progress, predecessor *block.Header) {
	w.t.Helper()
	w.until(10*time.Second, "the block is confirmed", func() bool { return p.Confirmed })
	copies := 0
	for _, n := range w.nodes[1:] {
		if n.holds(predecessor) {
			copies++
		}
	}
	if copies < w.network.Confirmations {
		w.t.Errorf("block %d is confirmed with %d copies of block %d", p.Header.Seq, copies, predecessor.Seq)
	}
}

func TestAReplacedPredecessorThatPeersAcceptNeedsItsCopies(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			n := w.nodes[0]
			n.alter = mute
			first, next := n.answer(w.body(500_000), 1), n.answer(w.body(100), 2)
			n.replace(1)
			n.alter = nil
			w.wantCopiesWhenConfirmed(next, first.Header)
		})
	}
}

func TestAReplacedPredecessorThatPeersCannotTakeStopsNoKey(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		for why, refuse := range map[string]func(*world, *block.Header){
			"all defer it":     func(w *world, _ *block.Header) { w.deferBad() },
			"node 1 defers it": func(w *world, _ *block.Header) { w.nodes[1].Validate = deferLabel("bad") },
			"nobody serves it": func(w *world, h *block.Header) { w.nodes[0].alter = withoutChunksOf(h) },
		} {
			t.Run(name+" "+why, func(t *testing.T) {
				w := begin(t)
				n := w.nodes[0]
				w.isolate(0)
				first, next := n.publishBad(), n.answer(w.body(100), 2)
				n.replace(1)
				refuse(w, first.Header)
				w.isolate()
				w.until(time.Minute, "block 2 is confirmed", func() bool { return next.Confirmed })
			})
		}
	}
}

func withoutChunksOf(h *block.Header) func(wire.Message) wire.Message {
	return func(m wire.Message) wire.Message {
		if chunk, ok := m.(*wire.Chunk); ok && chunk.Block == h.Ref() {
			return nil
		}
		return m
	}
}

// loseBesideSiblings gives node 0 the pending blocks 1 to 3, and all nodes other versions of 1 and 2. Node 0 loses its own block 2.
// Before that, keep is given the block. The nodes are still apart.
func loseBesideSiblings(w *world, keep func(*block.Header, []byte)) (first, lost *block.Header, last *chain.Progress) {
	n, body := w.nodes[0], w.body(5000)
	w.isolate(0)
	first, lost, last = n.publishBad().Header, n.answer(body, 2).Header, n.answer(w.body(100), 3)
	keep(lost, body)
	var prev ident.Hash
	for seq := range uint64(2) { // as a standby would
		body := w.body(100)
		h := w.sign(0, seq+1, prev, body)
		n.push(h, body)
		w.nodes[1].push(h, body)
		prev = h.Hash
	}
	w.run(time.Second)
	n.disk.Flip("0000000000000001.seg", 3000)
	if _, err := n.Store.Read(lost); err == nil {
		w.t.Fatal("the damage was not found")
	}
	w.run(time.Second)
	return first, lost, last
}

func TestAMissingVersionExcusesNoPredecessorBelowIt(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			w.deferBad()
			first, _, last := loseBesideSiblings(w, func(*block.Header, []byte) {})
			w.isolate()
			if w.run(10 * time.Second); last.Confirmed {
				t.Fatal("block 3 is confirmed with no copy of block 1")
			}
			for _, n := range w.nodes {
				n.Validate = nil
			}
			w.nodes[0].wantLostBelow(last, 2)
			w.nodes[0].replace(2)
			w.wantCopiesWhenConfirmed(last, first)
		})
	}
}

func TestAMissingVersionThatAContactHoldsNeedsItsCopies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	holder := w.nodes[5]
	_, lost, last := loseBesideSiblings(w, func(h *block.Header, body []byte) {
		holder.alter = mute
		holder.push(h, body)
	})
	w.isolate()
	w.clock.After(2500*time.Millisecond, func() { holder.alter = nil })
	w.wantCopiesWhenConfirmed(last, lost)
}

// A Confirm has no room to name them all.
func TestEachOfALongRunOfReplacedPredecessorsNeedsItsCopies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[0]
	w.deferBad()
	first := n.answer(w.body(100), 1).Header
	n.alter = withoutChunksOf(first)
	for range 32 {
		n.publishBad()
	}
	next := n.answer(w.body(100), 0)
	for seq := range next.Header.Seq - 1 {
		n.replace(seq + 1)
	}
	w.clock.After(2*time.Second, func() { n.alter = nil })
	w.wantCopiesWhenConfirmed(next, first)
}

// Peers defer the whole run for good, apart from one block in its first, a middle or its last part.
func TestALongRunOfDeferredAndReplacedPredecessorsStopsNoKey(t *testing.T) {
	t.Parallel()
	const run = 70
	for name, begin := range openOrBehindASentry {
		for _, good := range []uint64{1, 33, run} {
			t.Run(fmt.Sprint(name, " ", good), func(t *testing.T) {
				w := begin(t)
				n := w.nodes[0]
				w.deferBad()
				var taken *block.Header
				for seq := uint64(1); seq <= run; seq++ {
					if seq != good {
						n.publishBad()
						continue
					}
					n.alter = mute
					taken = n.answer(w.body(100), seq).Header
					n.alter = withoutChunksOf(taken)
				}
				next := n.answer(w.body(100), run+1)
				for seq := range uint64(run) {
					n.replace(seq + 1)
				}
				w.clock.After(2*time.Second, func() { n.alter = nil })
				w.wantCopiesWhenConfirmed(next, taken)
				later := n.answer(w.body(100), run+2)
				w.until(10*time.Second, "the key goes on", func() bool { return later.Confirmed })
			})
		}
	}
}

func TestLostVersionsInARowExcuseNoPredecessorBelowThem(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		for _, siblings := range []int{0, 2*wire.MaxStretches + 1} {
			t.Run(fmt.Sprint(name, " beside ", siblings), func(t *testing.T) {
				w := begin(t)
				n := w.nodes[0]
				w.deferBad()
				w.isolate(0)
				first := n.publishBad().Header
				lost := []*block.Header{n.answer(w.body(5000), 2).Header, n.answer(w.body(5000), 3).Header}
				last := n.answer(w.body(100), 4)
				for i, h := range lost {
					n.disk.Flip("0000000000000001.seg", int64(3000+5000*i))
					if _, err := n.Store.Read(h); err == nil {
						t.Fatal("the damage was not found")
					}
				}
				w.nodes[1].branch(nil, 3) // as a standby would
				for range siblings {
					w.nodes[1].branch(nil, 1)
				}
				w.run(time.Second)
				w.isolate()
				w.run(10 * time.Second)
				n.replace(2)
				n.replace(3)
				if w.run(15 * time.Second); last.Confirmed {
					t.Fatal("block 4 is confirmed with no copy of block 1")
				}
				for _, n := range w.nodes {
					n.Validate = nil
				}
				w.wantCopiesWhenConfirmed(last, first)
			})
		}
	}
}

func TestALostVersionBelowAReplacedOneIsALostBlock(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) { wantLostBelowAReplacedVersion(t, begin(t), false) })
	}
}

// journal/bugs/predecessors-below-two-lost-versions.md shows that the node then sees the same if no block is lost.
func TestALostVersionThatNoHeaderNamesIsALostBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is confirmed with no copy of block 1")
	wantLostBelowAReplacedVersion(t, newWorld(t, 5, 1), true)
}

// wantLostBelowAReplacedVersion has a producer lose its blocks 1 to 3 beside a standby's, and replace all but the first.
func wantLostBelowAReplacedVersion(t *testing.T, w *world, headersToo bool) {
	n, body := w.nodes[0], w.body(100)
	w.isolate(0)
	lost := []*block.Header{n.answer(w.body(5000), 1).Header, n.answer(w.body(5000), 2).Header, n.answer(w.body(5000), 3).Header}
	n.answer(body, 4)
	for i, h := range lost {
		n.disk.Flip("0000000000000001.seg", int64(3000+5000*i))
		if _, err := n.Store.Read(h); err == nil {
			t.Fatal("the damage was not found")
		}
	}
	w.nodes[1].branch(nil, 3)
	w.run(time.Second)
	w.isolate()
	if w.run(10 * time.Second); headersToo {
		n.restart(memfs.New())
		w.ready(n)
	}
	n.replace(2)
	n.replace(3)
	last := n.submit(chain.Request{Seq: 4, Body: body})
	if w.run(15 * time.Second); last.Confirmed {
		t.Fatal("block 4 is confirmed with no copy of block 1")
	}
	n.wantLost(1)
	n.replace(1)
	w.confirm(last)
	n.publish(100)
}

func TestPredecessors_AReplacedOneThatPeersDeferHasItsCopies(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "copies of block 1")
	w := newWorld(t, 5, 1)
	n := w.nodes[0]
	w.isolate(0)
	first, next := n.publishBad(), n.answer(w.body(100), 2)
	n.replace(1)
	w.deferBad()
	w.isolate()
	if w.run(time.Minute); next.Confirmed {
		w.wantCopiesWhenConfirmed(next, first.Header)
	}
}
