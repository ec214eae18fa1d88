package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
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
