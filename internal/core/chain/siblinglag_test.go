package chain_test

import (
	"testing"
	"time"
)

// The heads of peers that have pruned a fork differ from the node's for good. Only one slow peer has the sibling.
func TestSibling_PeersThatHavePrunedItsNumberMakeNoNodeBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	producer, holder, n := w.nodes[0], w.nodes[1], w.nodes[2]
	holder.up = 20e3
	for _, keeper := range []*node{holder, n} {
		keeper.window = 10 * window
		keeper.restart(nil)
		w.ready(keeper)
	}
	blocks := w.history(1, 12, 100)
	w.spread(blocks...)
	w.spread(w.confirm(producer.replace(2)))
	w.run(untilPruned)
	w.spread(producer.publish(100))
	w.parted = func(a, b int) bool { return (a == holder.index || b == holder.index) && a != n.index && b != n.index }
	body := w.body(400_000)
	sibling := w.sign(0, 4, blocks[2].Hash, body)
	holder.push(sibling, body)
	w.until(2*time.Minute, "the sibling is here", func() bool {
		if !n.Ready() {
			t.Fatalf("the node is not ready: %s", n.Why())
		}
		return n.holds(sibling)
	})
}
