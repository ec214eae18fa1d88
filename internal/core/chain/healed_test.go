package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// After a long partition a node's contacts are mostly of its own side, however small that side is.
// They get the blocks late themselves, so for a long while none of them has long held any.
func TestANodeIsBehindInTimeWhenItsContactsMissedTheSameBlocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	others, slowest, side := w.nodes[:2], w.nodes[2], w.nodes[3:]
	w.isolate(0, 1)
	body := w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, n := range others {
		n.push(h, body)
	}
	w.run(30 * time.Second)
	slowest.judgeAfter(time.Minute, always(judge.Accept)) // a disk that slow would count as hung, and make it unready by itself
	for _, n := range side {
		n.sync = 4 * time.Second
	}
	w.isolate()
	w.run(10 * time.Second)
	if slowest.holds(h) || !side[0].holds(h) {
		t.Fatal("the nodes are not as slow as intended")
	}
	for range 100 {
		if slowest.Why() != chain.Behind {
			t.Fatalf("without the block it is not behind, but %q", slowest.Why())
		}
		w.run(100 * time.Millisecond)
	}
}

// missFor30Seconds parts so many of ten nodes from the others, and gives them a block. When that has healed,
// the last node never gets it, and the others of its side need 3 s.
func missFor30Seconds(t *testing.T, holders int) (w *world, slowest *node) {
	w = newWorld(t, 10, 1)
	w.run(5 * time.Second)
	w.parted = func(a, b int) bool { return a < holders != (b < holders) }
	body := w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, n := range w.nodes[:holders] {
		n.push(h, body)
	}
	w.run(30 * time.Second)
	slowest = w.nodes[9]
	slowest.judgeAfter(time.Minute, always(judge.Accept))
	for _, n := range w.nodes[holders:9] {
		n.judgeAfter(3*time.Second, always(judge.Accept))
	}
	w.isolate()
	return w, slowest
}

func TestOnlyANodeThatLostManyContactsIsBehindEarlyAfterAPartition(t *testing.T) {
	t.Parallel()
	w, n := missFor30Seconds(t, 2)
	n.stays(true, 8*time.Second)
	w.until(2*time.Second, "it is behind", func() bool { return n.Why() == chain.Behind })

	w, n = missFor30Seconds(t, 4)
	w.until(7*time.Second, "it is behind", func() bool { return n.Why() == chain.Behind })
}

// The peers know of a later header, so their claims last through the whole wait.
func TestPeersThatHaveJustFetchedAnOldSiblingMakeNoNodeUnready(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	first := w.nodes[0].publish(100)
	w.spread(first)
	w.nodes[0].kill()
	holder, peers, n := w.nodes[1], w.nodes[2:5], w.nodes[5]
	for _, lacking := range w.nodes[2:] {
		lacking.Validate = always(judge.NotYet)
	}
	rivals := holder.branch(nil, 2)
	w.run(time.Second)
	for _, p := range peers {
		p.receive(holder, &wire.Record{Header: *rivals[1]})
	}
	n.stays(true, 20*time.Second)
	for _, p := range peers {
		p.Validate = nil
	}
	w.until(10*time.Second, "a peer has the sibling", func() bool { return peers[0].holds(rivals[0]) })
	n.stays(true, 4*time.Second)
	w.until(6*time.Second, "it is behind", func() bool { return n.Why() == chain.Behind })
}

// The partition is too short for any contact to be missed.
func TestANodeIsBehindInTimeForASiblingThatABriefPartitionHid(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	w.spread(w.nodes[0].publish(100))
	w.run(5 * time.Second)
	n := w.nodes[5]
	n.Validate = always(judge.NotYet)
	w.isolate(n.index)
	body := w.body(100)
	for _, holder := range w.nodes[1:5] {
		holder.push(w.sign(0, 1, ident.Hash{}, body), body)
	}
	w.run(4500 * time.Millisecond)
	w.isolate()
	if w.run(5500 * time.Millisecond); n.Ready() {
		t.Error("it is ready without a sibling that most peers have held for 10 s")
	}
}
