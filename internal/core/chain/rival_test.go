package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// sharedKey returns a network in which node 1 signs with the key of node 0 too, and block 1 has spread.
func sharedKey(t *testing.T) (w *world, a, b *node) {
	w = idleWorld(t, 7, 1)
	a, b = w.nodes[0], w.nodes[1]
	b.signers = []signer.Signer{signer.Of(a.private)}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(a.publish(100))
	return w, a, b
}

func wantRival(t *testing.T, w *world, p *chain.Progress, rival *block.Header) {
	t.Helper()
	w.until(10*time.Second, "the publish ends", func() bool { return p.Confirmed || p.Err != nil })
	got, ok := errors.AsType[*chain.RivalError](p.Err)
	if !ok || got.Seq != rival.Seq || got.Rival != rival.Hash || got.Hash != p.Header.Hash {
		t.Fatalf("the publish ended with %+v", *p)
	}
}

func TestAPublishThatMeetsARivalFailsAndTheKeyGoesOn(t *testing.T) {
	w, a, b := sharedKey(t)
	w.isolate(a.index)
	second := w.confirm(b.submit(chain.Request{Producer: a.key, Body: w.body(100)}))
	third := w.confirm(b.submit(chain.Request{Producer: a.key, Body: w.body(100)}))
	body := w.body(100)
	late := a.answer(body, 0)
	w.isolate()
	wantRival(t, w, late, second)
	w.spread(second, third, late.Header)
	wantRival(t, w, a.answer(body, 2), second)
	if h := a.publish(100); h.Seq != 4 {
		t.Errorf("the key went on with number %d", h.Seq)
	}
}

// The producer is shown no header here, so only the replicas stand between it and a second confirmation.
func TestReplicasVouchForOneVersionAndNoContestedPredecessor(t *testing.T) {
	w, a, b := sharedKey(t)
	w.isolate(a.index)
	w.confirm(b.submit(chain.Request{Producer: a.key, Body: w.body(100)}))
	w.run(2 * time.Second)
	for _, n := range w.nodes[1:] {
		n.alter = withoutHeaders
	}
	contested, next := a.answer(w.body(100), 0), a.answer(w.body(100), 0)
	w.isolate()
	w.confirm(next)
	w.until(10*time.Second, "all hold the contested block", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.holds(contested.Header) })
	})
	for _, n := range w.nodes[2:] {
		n.restart(nil)
	}
	if w.run(20 * time.Second); contested.Confirmed {
		t.Error("number 2 was confirmed twice")
	}
}

func TestAReplacementIsConfirmedAndFailsThePublishThatItReplaces(t *testing.T) {
	w := newWorld(t, 5, 1)
	producer := w.nodes[0]
	w.isolate(0, 1)
	original := producer.answer(w.body(100), 0)
	w.until(5*time.Second, "one node has it", func() bool { return w.nodes[1].holds(original.Header) })
	replacement := producer.submit(chain.Request{Seq: 1, Body: w.body(100), Replace: true})
	wantRival(t, w, original, replacement.Header)
	w.isolate(4)
	w.confirm(replacement) // which needs the node that saved the original first
}

func TestAReceiptCoversNoRivalThatIsSavedAndNotYetReported(t *testing.T) {
	w := newWorld(t, 4, 1)
	producer, replica := w.nodes[0], w.nodes[3]
	w.isolate(replica.index)
	var receipts []*wire.Receipt
	replica.alter = func(m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok {
			receipts = append(receipts, receipt)
		}
		return m
	}
	bodies := [][]byte{w.body(100), w.body(100), w.body(100)}
	first, rival := w.sign(0, 1, ident.Hash{}, bodies[0]), w.sign(0, 1, ident.Hash{}, bodies[1])
	next := w.sign(0, 2, rival.Hash, bodies[2])
	replica.push(first, bodies[0])
	replica.push(next, bodies[2])
	w.run(time.Second)
	replica.reportDelay = time.Second
	replica.push(rival, bodies[1])
	w.until(3*time.Second, "the store has the rival", func() bool { return replica.holds(rival) })
	replica.receive(producer, &wire.Confirm{Producer: wire.ProducerOf(producer.key), Block: next.Ref()})
	w.until(3*time.Second, "it gives a receipt", func() bool { return len(receipts) > 0 })
	if receipts[0].Base != 2 {
		t.Errorf("the receipt goes back to number %d", receipts[0].Base)
	}
}

func TestANodeIsBehindWithoutARivalThatPeersFurtherBackHold(t *testing.T) {
	for name, hinder := range map[string]func(*world, *node){
		"its disk is slow": func(_ *world, n *node) { n.sync = time.Minute },
		"the producer is unlisted": func(w *world, n *node) {
			n.turn(func() { n.SetNetwork(network.New("test", 3, []ident.Key{w.nodes[1].key}, nil)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 1)
			n := w.nodes[5]
			w.isolate(n.index)
			bodies := [][]byte{w.body(100), w.body(100)}
			first := w.sign(0, 1, ident.Hash{}, bodies[0])
			n.push(first, bodies[0])
			n.push(w.sign(0, 2, first.Hash, bodies[1]), bodies[1])
			w.nodes[0].publish(100)
			n.alter = withoutHeaders
			hinder(w, n)
			w.isolate()
			w.until(10*time.Second, "it says that it is behind", func() bool { return n.Why() == chain.Behind })
		})
	}
}

// The producer's head is no different from the node's but for its hole, so only its offer shows the rival.
func TestANodeIsBehindWithoutARivalThatAPeerHoldsBelowAHole(t *testing.T) {
	w := newWorld(t, 3, 1)
	producer, n := w.nodes[0], w.nodes[2]
	w.isolate(n.index)
	bodies := [][]byte{w.body(100), w.body(100)}
	first := w.sign(0, 1, ident.Hash{}, bodies[0])
	second := w.sign(0, 2, first.Hash, bodies[1])
	n.push(first, bodies[0])
	n.push(second, bodies[1])
	producer.answer(w.body(100), 0)
	w.run(time.Second)
	producer.sync, n.sync = time.Minute, time.Minute
	w.isolate()
	w.until(10*time.Second, "it says that it is behind", func() bool { return n.Why() == chain.Behind })
}

// The producer learns the node's last header but not its body, so its head differs from the node's only below the top.
func TestANodeIsBehindWithoutAnUnlistedProducersRivalBelowATopThatItShares(t *testing.T) {
	w := newWorld(t, 2, 1)
	n := w.nodes[1]
	w.isolate(n.index)
	bodies := [][]byte{w.body(100), w.body(100)}
	first := w.sign(0, 1, ident.Hash{}, bodies[0])
	n.push(first, bodies[0])
	n.push(w.sign(0, 2, first.Hash, bodies[1]), bodies[1])
	w.nodes[0].answer(w.body(100), 0)
	n.alter = mute
	n.turn(func() { n.SetNetwork(network.New("test", 3, []ident.Key{w.nodes[1].key}, nil)) })
	w.isolate()
	w.until(10*time.Second, "it says that it is behind", func() bool { return n.Why() == chain.Behind })
}

// withoutHeaders is an alter that keeps a node's blocks to itself.
func withoutHeaders(m wire.Message) wire.Message {
	if m.Type() == wire.TypeHeaders {
		return nil
	}
	return m
}

func TestAfterAFailoverTheKeyGoesOnFromTheConfirmedVersion(t *testing.T) {
	for _, throughPrimary := range []bool{true, false} {
		w, primary, standby := sharedKey(t)
		w.isolate(primary.index)
		failed := primary.answer(w.body(100), 0)
		confirmed := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
		w.isolate()
		wantRival(t, w, failed, confirmed)
		w.spread(confirmed, failed.Header)
		n := standby
		if throughPrimary {
			n = primary
		}
		if next := w.confirm(n.submit(chain.Request{Producer: primary.key, Body: w.body(100)})); next.Prev != confirmed.Hash {
			t.Errorf("node %d builds on the version that failed", n.index)
		}
	}
}
