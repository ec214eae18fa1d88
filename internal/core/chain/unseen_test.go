package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestAStartWaitsForLostBlocksThatAreBeingPublishedAgain(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "of the 20 confirmed blocks")
	w := newWorld(t, 5, 1)
	producer, n := w.nodes[0], w.nodes[4]
	var bodies [][]byte
	for i := range 20 {
		bodies = append(bodies, w.body(100))
		w.confirm(producer.offer(bodies[i], 0))
	}
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range w.nodes[:4] {
		n.restart(memfs.New())
	}
	w.forgetful = true
	w.ready(w.nodes[:4]...)
	for i, body := range bodies {
		w.clock.After(time.Duration(i)*time.Second, func() { producer.offer(body, uint64(i+1)) })
	}
	w.run(2 * time.Second)
	n.restart(memfs.New())
	if w.ready(n); n.Store.Count(producer.key) < 20 {
		t.Errorf("it is ready with %d of the 20 confirmed blocks", n.Store.Count(producer.key))
	}
}

func TestANodeIsBehindThoughItsTableMissesANarrowMajority(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 15, 1)
	n := w.nodes[1]
	n.strangers = 4
	w.parted = func(a, b int) bool { return min(a, b) == n.index && max(a, b) >= len(w.nodes)-n.strangers }
	for _, lacking := range w.nodes[:7] {
		lacking.Validate = always(judge.NotYet)
	}
	h := w.nodes[7].branch(nil, 1)[0]
	if w.run(12 * time.Second); w.nodes[2].Ready() {
		t.Fatal("a node that knows all the holders is ready too")
	}
	if n.Ready() && !n.holds(h) {
		t.Error("it is ready without a block that most nodes hold")
	}
}

// outOfSight gives a block to the last so many of 15 nodes, and has the others defer it. It returns one of those, which knows only two of the holders.
func outOfSight(t *testing.T, holders int) (w *world, n *node) {
	w = newWorld(t, 15, 1)
	n = w.nodes[1]
	n.strangers = holders - 2
	w.parted = func(a, b int) bool { return min(a, b) == n.index && max(a, b) >= len(w.nodes)-n.strangers }
	body := w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	for i, other := range w.nodes {
		if i < len(w.nodes)-holders {
			other.Validate = always(judge.NotYet)
		} else {
			other.push(h, body)
		}
	}
	return w, n
}

func TestAMajorityOutOfSightCountsInTimeAndOnlyWhileItLasts(t *testing.T) {
	t.Parallel()
	w, n := outOfSight(t, 8)
	w.run(10 * time.Second)
	n.stays(false, 20*time.Second)
	for _, holder := range w.nodes[12:] {
		holder.kill()
	}
	w.ready(w.nodes[:12]...)
	n.stays(true, 20*time.Second)
}

func TestAMinorityThatSaysItTrailsMakesNoNodeUnready(t *testing.T) {
	t.Parallel()
	w, n := outOfSight(t, 2)
	for _, liar := range w.nodes[7:13] {
		liar.alter = alterHeads(func(m *wire.Heads) { m.Trails = true })
	}
	n.stays(true, 30*time.Second)
}

func TestPeersThatTrailForABlockWhichTheNodeHoldsDoNotMakeItUnready(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 15, 1)
	n := w.nodes[7]
	n.strangers = 5
	bodies := [][]byte{w.body(100), w.body(100)}
	first := w.sign(0, 1, ident.Hash{}, bodies[0])
	for i, other := range w.nodes {
		if i >= n.index {
			other.push(first, bodies[0])
		}
		if i == 8 {
			other.push(w.sign(0, 2, first.Hash, bodies[1]), bodies[1])
		}
		other.Validate = always(judge.NotYet)
	}
	if n.stays(true, 30*time.Second); w.nodes[0].Ready() || w.nodes[8].Store.Count(first.Producer) != 2 {
		t.Error("the peers are not as far on as intended")
	}
}

// alterHeads returns an alter that changes each Heads.
func alterHeads(change func(*wire.Heads)) func(wire.Message) wire.Message {
	return func(m wire.Message) wire.Message {
		if heads, ok := m.(*wire.Heads); ok {
			change(heads)
		}
		return m
	}
}

func TestOneHolderOfTwoPeersMakesNoNodeUnreadyWhenTheOthersAnswerIsLate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	n, late := w.nodes[1], w.nodes[0]
	n.Validate, late.Validate = always(judge.NotYet), always(judge.NotYet)
	w.nodes[2].branch(nil, 1)
	n.stays(true, 15*time.Second)
	w.isolate(late.index)
	w.run(2 * time.Second)
	w.isolate()
	if w.run(5 * time.Second); !n.Ready() {
		t.Error("it is unready for one peer's block")
	}
}
