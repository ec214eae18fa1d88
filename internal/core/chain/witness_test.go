package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/signer"
)

func TestBothConfirmedVersionsOfARemovedKeySpread(t *testing.T) {
	w := idleWorld(t, 11, 1)
	a, b := w.nodes[0], w.nodes[10]
	b.signers = []signer.Signer{signer.Of(a.private)}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(a.publish(100))
	w.isolate(0, 1, 2, 3)
	few := a.publish(100)
	most := w.confirm(b.submit(chain.Request{Producer: a.key, Body: w.body(100)}))
	w.run(8 * time.Second)
	w.setNetwork(w.nodes, removing)
	w.isolate()
	w.spread(few, most)
}

func TestOneHolderDoesNotBringInARemovedKeysRival(t *testing.T) {
	w := newWorld(t, 7, 1)
	w.spread(w.nodes[0].publish(100))
	w.setNetwork(w.nodes[2:], removing)
	w.nodes[0].kill()
	body := w.body(100)
	rival := w.sign(0, 1, ident.Hash{}, body)
	w.nodes[1].push(rival, body)
	w.run(20 * time.Second)
	for _, n := range w.nodes[1:] {
		if n.holds(rival) != (n.index == 1) {
			t.Errorf("node %d holds it: %v", n.index, n.holds(rival))
		}
	}
}

func TestTheNodeThatSignsForARemovedKeyIsNoWitness(t *testing.T) {
	w := idleWorld(t, 5, 1)
	w.network.Confirmations = 1
	key, host := w.nodes[0].key, w.nodes[1]
	host.signers = []signer.Signer{signer.Of(w.nodes[0].private)}
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.ready(w.nodes[1:]...)
	w.spread(w.confirm(host.submit(chain.Request{Producer: key, Body: w.body(100)})))
	w.setNetwork(w.nodes[2:], removing)
	w.run(12 * time.Second)
	late := host.submit(chain.Request{Producer: key, Body: w.body(100)})
	w.run(15 * time.Second)
	if late.Err != nil || late.Confirmed {
		t.Fatalf("the publish stands at %+v", late)
	}
	w.nodes[2].wantExcluded(late.Header)
}
