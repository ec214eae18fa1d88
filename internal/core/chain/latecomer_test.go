package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// All of a node's sessions end after its wait for answers, while it is still catching up.
func TestALongStartAsksPeersInTheirNewSessions(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	holders, n := w.nodes[:2], w.nodes[2]
	w.nodes[3].kill() // so that the start waits for answers
	n.restart(nil)
	w.run(time.Second)
	body := w.body(1_500_000)
	h := w.sign(0, 1, ident.Hash{}, body)
	for _, holder := range holders {
		holder.up = 40_000
		holder.push(h, body)
	}
	w.run(12 * time.Second)
	if n.Ready() || n.holds(h) {
		t.Fatal("the start did not last")
	}

	// The peers get a second block, and only their heads tell of it.
	nextBody := w.body(100)
	next := w.sign(0, 2, h.Hash, nextBody)
	w.isolate(n.index)
	for _, holder := range holders {
		holder.push(next, nextBody)
		n.peers[holder.index].Gone = true
		delete(n.peers, holder.index)
		n.meet(holder)
	}
	w.run(2 * time.Second)
	w.isolate()
	w.until(time.Minute, "it is ready", n.Ready)
	if !n.holds(h, next) {
		t.Errorf("it was ready with %d of the 2 blocks that both of its peers hold", n.Store.Count(h.Producer))
	}
}
