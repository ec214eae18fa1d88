package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestOneRelayCannotConfirmABlockWhileAnotherContactAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	n, liar, honest := w.nodes[0], w.nodes[1], w.nodes[2]
	w.network.Confirmations, n.nat = 3, true
	invented := byte(0)
	liar.alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok {
			invented++
			return &wire.Receipt{Block: receipt.Block, Replica: ident.Key{invented}, Sample: receipt.Sample, Base: receipt.Base}
		}
		return m
	}
	honest.alter = fetchNothing
	p := n.answer(w.body(100), 0)
	w.run(8 * time.Second)
	if p.Confirmed || invented < 3 {
		t.Fatalf("after %d invented receipts the block is confirmed: %v", invented, p.Confirmed)
	}
	honest.alter = nil
	if w.run(30 * time.Second); p.Confirmed || !honest.holds(p.Header) {
		t.Errorf("with two copies of three the block is confirmed: %v", p.Confirmed)
	}
}

func TestAReplicaWhoseReceiptWasRelayedIsAskedItself(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	n, second := w.nodes[0], w.nodes[2]
	n.nat = true
	w.parted = func(a, b int) bool { return a+b == second.index }
	w.until(10*time.Second, "it suspects the second", func() bool { return n.peers[second.index].Suspect() })
	// The second comes back while its receipt is on its way through the first.
	w.nodes[1].alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok && receipt.Replica == second.key {
			w.isolate()
			delete(n.peers, second.index)
			n.meet(second)
		}
		return m
	}
	n.publish(100)
}
