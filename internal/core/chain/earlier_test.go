package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Only the peer that replays the block has it, so no answer in the start names it. The node dies before it has recorded the number.
func TestABlockThatNoPeerNamesIsNotRelayedAgainAfterARestart(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "with a fresh bound")
	w := newWorld(t, 4, 1)
	n, body := w.nodes[1], w.body(100_000)
	h := w.sign(0, 1, ident.Hash{}, body)
	n.turn(func() { n.pushShreds(h, body, 10) })
	n.kill()
	n.restart(nil)
	w.ready(n)
	n.turn(func() { n.pushShreds(h, body, 10) })
	if !n.bulk.MayPredateRun(h) {
		t.Error("the replayed block would be relayed with a fresh bound")
	}
}

// No peer names this block either, but the node has had time to record its number.
func TestAPushedBlockThatStayedUnsavedIsNotRelayedAgainAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[1], w.body(100_000)
	h := w.sign(0, 1, ident.Hash{}, body)
	n.turn(func() { n.pushShreds(h, body, 10) })
	w.run(2 * time.Second)
	n.kill()
	n.restart(nil)
	w.ready(n)
	n.turn(func() { n.pushShreds(h, body, 10) })
	if !n.bulk.MayPredateRun(h) {
		t.Error("the replayed block would be relayed with a fresh bound")
	}
	if next := w.sign(0, 2, h.Hash, body); n.bulk.MayPredateRun(next) {
		t.Error("the next block would not be relayed")
	}
}
