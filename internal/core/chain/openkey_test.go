package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestBothConfirmedVersionsOfARemovedKeySpread(t *testing.T) {
	t.Parallel()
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

func TestOneHolderBringsInARemovedKeysSiblingOnlyUntilTheDeadline(t *testing.T) {
	t.Parallel()
	for delay, taken := range map[time.Duration]bool{0: true, window + grace - 30*time.Second: true, sealedAfter: false} {
		w := newWorld(t, 7, 1)
		w.spread(w.nodes[0].publish(100))
		w.setNetwork(w.nodes[2:], removing)
		w.nodes[0].kill()
		w.run(delay)
		sibling := w.nodes[1].branch(nil, 1)[0]
		w.run(20 * time.Second)
		for _, n := range w.nodes[1:] {
			if n.holds(sibling) != (taken || n.index == 1) {
				t.Errorf("after %v node %d holds it: %v", delay, n.index, n.holds(sibling))
			}
		}
	}
}

func TestARemovedKeysOwnNodeSpreadsNoNewBlock(t *testing.T) {
	t.Parallel()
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

func TestANodeThatWasAwayTakesTheReplacementOfAClosedKeysBlock(t *testing.T) {
	t.Parallel()
	for _, retired := range []bool{true, false} {
		for _, wiped := range []bool{false, true} {
			w := newWorld(t, 7, 1)
			producer, away := w.nodes[0], w.nodes[6]
			for _, n := range w.nodes {
				n.alter = withoutReceipts
			}
			w.spread(producer.answer(w.body(100), 0).Header, producer.answer(w.body(100), 0).Header)
			away.kill()
			pending := producer.replace(1)
			for _, n := range w.nodes {
				n.alter = nil
			}
			replacement := w.confirm(pending)
			last := producer.publish(100)
			w.spread(replacement, last)
			w.setNetwork(w.nodes[:6], func(to *network.Network) {
				if removing(to); retired {
					to.Former, to.Retired = nil, []network.Retired{{Key: last.Producer, Seq: last.Seq, Hash: last.Hash}}
				}
			})
			if wiped {
				away.disk = memfs.New()
			}
			away.restart(nil)
			w.spread(replacement, last)
		}
	}
}

func TestAccomplicesDoNotBringInARetiredKeysRivalAfterTheDeadline(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11, 1)
	first, last := w.nodes[0].publish(100), w.nodes[0].publish(100)
	w.spread(first, last)
	accomplices, honest := w.nodes[:4], w.nodes[4:]
	w.setNetwork(honest, func(to *network.Network) {
		to.Producers, to.Retired = nil, []network.Retired{{Key: last.Producer, Seq: last.Seq, Hash: last.Hash}}
	})
	w.run(sealedAfter)
	body := w.body(100)
	rival := w.sign(0, 1, ident.Hash{}, body)
	for _, n := range accomplices {
		n.push(rival, body)
	}
	w.run(20 * time.Second)
	for _, n := range w.nodes {
		if n.holds(rival) != (n.index < len(accomplices)) {
			t.Errorf("node %d holds it: %v", n.index, n.holds(rival))
		}
	}
}

func TestAJoinerGetsTheConfirmedBlockOfAKeyThatIsRetiredAtItsRival(t *testing.T) {
	t.Parallel()
	w, primary, _, failed, confirmed := failedOver(t, "")
	w.isolate()
	w.spread(failed.Header)
	w.run(2 * time.Second)
	w.setNetwork(w.nodes, func(to *network.Network) {
		to.Producers, to.Retired = nil, []network.Retired{{Key: primary.key, Seq: confirmed.Seq, Hash: failed.Header.Hash}}
	})
	w.nodes[6].restart(memfs.New())
	w.spread(failed.Header, w.nodes[5].Store.FindHeader(primary.key, confirmed.Seq, crypto.Sum(confirmed.Body)))
}

func TestARemovedKeysOwnNodeSpreadsNoReplacement(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	w.history(1, 2, 100)
	w.setNetwork(w.nodes[1:], removing)
	p := w.nodes[0].submit(chain.Request{Body: w.body(100), Seq: 2, Replace: true})
	if w.run(30 * time.Second); p.Header == nil || p.Confirmed || w.nodes[4].holds(p.Header) {
		t.Errorf("the replacement stands at %+v", p)
	}
}
