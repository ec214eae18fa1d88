package chain_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Only the peer that replays the block has it, so no answer in the start names it.
func TestABlockThatNoPeerNamesIsNotRelayedAgainAfterARestart(t *testing.T) {
	knownbug.Expect(t, "with a fresh bound")
	w := newWorld(t, 4, 1)
	n, body := w.nodes[1], w.body(100_000)
	h := w.sign(0, 1, ident.Hash{}, body)
	n.turn(func() { n.pushShreds(h, body, 10) })
	n.kill()
	n.restart(nil)
	w.ready(n)
	n.turn(func() { n.pushShreds(h, body, 10) })
	if !n.MayPredateRun(h) {
		t.Error("the replayed block would be relayed with a fresh bound")
	}
}
