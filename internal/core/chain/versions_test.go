package chain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/stream"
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

// confirmBeside waits for a publish's confirmation, which must name another version of its number.
func (w *world) confirmBeside(p *chain.Progress, sibling *block.Header) *block.Header {
	w.t.Helper()
	if w.confirm(p); !slices.Contains(p.Siblings, sibling.Hash) || slices.Contains(p.Siblings, p.Header.Hash) {
		w.t.Errorf("block %d names the siblings %v, want %v", p.Header.Seq, p.Siblings, sibling.Hash)
	}
	return p.Header
}

// wantOnEveryStream waits until a new stream on each running node hands over each of some bodies exactly once.
func (w *world) wantOnEveryStream(bodies ...ident.Hash) {
	w.t.Helper()
	w.wantOnStreams(w.nodes, bodies...)
}

func (w *world) wantOnStreams(nodes []*node, bodies ...ident.Hash) {
	w.t.Helper()
	for _, n := range nodes {
		w.until(10*time.Second, fmt.Sprintf("a stream on node %d hands over each block once", n.index), func() bool {
			if n.env == nil {
				return true
			}
			times := map[ident.Hash]int{}
			for _, e := range events(stream.Follow(n.Store, nil)) {
				if e.Header != nil {
					times[e.Header.Hash]++
				}
			}
			return !slices.ContainsFunc(bodies, func(body ident.Hash) bool { return times[body] != 1 })
		})
	}
}

func TestAPublishThatMeetsASiblingNamesItAndTheKeyGoesOn(t *testing.T) {
	t.Parallel()
	w, a, b := sharedKey(t)
	w.isolate(a.index)
	second := w.confirm(b.submit(chain.Request{Producer: a.key, Body: w.body(100)}))
	third := w.confirm(b.submit(chain.Request{Producer: a.key, Body: w.body(100)}))
	body := w.body(100)
	late := a.answer(body, 0)
	w.isolate()
	w.wantOnEveryStream(second.Hash, third.Hash, w.confirmBeside(late, second).Hash)
	w.confirmBeside(a.answer(body, 2), second)
	if h := a.publish(100); h.Seq != 4 {
		t.Errorf("the key went on with number %d", h.Seq)
	}
}

func TestReplicasVouchForEveryVersionThatTheyHold(t *testing.T) {
	t.Parallel()
	w, a, b := sharedKey(t)
	w.isolate(a.index)
	first := w.confirm(b.submit(chain.Request{Producer: a.key, Body: w.body(100)}))
	w.run(2 * time.Second)
	for _, n := range w.nodes[1:] {
		n.alter = withoutHeaders
	}
	contested, next := a.answer(w.body(100), 0), a.answer(w.body(100), 0)
	w.isolate()
	w.confirm(next)
	if !contested.Confirmed {
		t.Error("the receipts for a block do not cover its predecessor")
	}
	w.wantOnStreams(w.nodes[1:], first.Hash, contested.Header.Hash, next.Header.Hash)
}

func TestAReplacementAndTheBlockThatItReplacesAreBothConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer := w.nodes[0]
	w.isolate(0, 1)
	original := producer.answer(w.body(100), 0)
	w.until(5*time.Second, "one node has it", func() bool { return w.nodes[1].holds(original.Header) })
	replacement := producer.submit(chain.Request{Seq: 1, Body: w.body(100), Replace: true})
	w.isolate(4)
	w.confirmBeside(replacement, original.Header) // which needs the node that saved the original first
	w.isolate()
	w.wantOnEveryStream(replacement.Header.Hash, w.confirmBeside(original, replacement.Header).Hash)
}

func TestANodeIsBehindWithoutARivalThatPeersFurtherBackHold(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		why    chain.Reason
		hinder func(*world, *node)
	}{
		"its disk is slow": {chain.Behind, func(_ *world, n *node) { n.sync = time.Minute }},
		"the producer is unlisted": {chain.StaleList, func(w *world, n *node) {
			n.turn(func() { n.SetNetwork(network.New("test", 3, []ident.Key{w.nodes[1].key}, nil)) })
		}},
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
			c.hinder(w, n)
			w.isolate()
			w.until(10*time.Second, "it says that it is behind", func() bool { return n.Why() == c.why })
		})
	}
}

// The producer's head is no different from the node's but for its hole, so only its offer shows the rival.
func TestANodeIsBehindWithoutARivalThatAPeerHoldsBelowAHole(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	w.until(10*time.Second, "it says that it is behind", func() bool { return n.Why() == chain.StaleList })
}

// withoutHeaders is an alter that keeps a node's blocks to itself.
func withoutHeaders(m wire.Message) wire.Message {
	if m.Type() == wire.TypeHeaders {
		return nil
	}
	return m
}

func TestAfterAFailoverTheKeyGoesOnThroughEitherNode(t *testing.T) {
	t.Parallel()
	for _, throughPrimary := range []bool{true, false} {
		w, primary, standby := sharedKey(t)
		w.isolate(primary.index)
		late := primary.answer(w.body(100), 0)
		confirmed := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
		w.isolate()
		w.wantOnEveryStream(w.confirmBeside(late, confirmed).Hash)
		n := standby
		if throughPrimary {
			n = primary
		}
		w.wantOnEveryStream(confirmed.Hash, w.confirm(n.submit(chain.Request{Producer: primary.key, Body: w.body(100)})).Hash)
	}
}
