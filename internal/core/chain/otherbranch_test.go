package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestAConfirmedSiblingDoesNotStandForAPredecessor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, body := w.nodes[0], w.body(100)
	confirmed := n.publish(100)
	w.spread(confirmed)
	for _, replica := range w.nodes[1:] {
		replica.restartAt(memfs.New(), idOf(confirmed))
		w.ready(replica)
	}
	w.deferBad()
	elsewhere := w.sign(0, 1, ident.Hash{}, body)
	elsewhere.Label, elsewhere.Replaces = "bad", true
	elsewhere.Sig = crypto.Sign(n.private, elsewhere.Signed(w.network.Name))
	n.push(elsewhere, body)
	w.until(time.Second, "it holds both", func() bool { return n.holds(elsewhere) })
	next := n.submit(chain.Request{Body: w.body(100)})
	if w.run(5 * time.Second); next.Confirmed || !next.Header.Follows(elsewhere) {
		t.Fatalf("with no copy of its predecessor, block 2 stands at %+v", next)
	}
	for _, replica := range w.nodes[1:] {
		replica.Validate = nil
	}
	w.confirm(next)
}
