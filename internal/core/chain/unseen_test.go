package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/judge"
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
	knownbug.Expect(t, "it is ready without a block that most nodes hold")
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
