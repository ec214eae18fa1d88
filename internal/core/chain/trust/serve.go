package trust

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// An answer costs a signature on the event loop, about 25 µs. Each peer has a rate of questions of its own, and those that exceed it share one more.
const (
	peerQuestions, peerBurst     = 20, 100
	sharedQuestions, sharedBurst = 1000, 1000
)

// Request is a question to this node.
type Request struct {
	// From may be anybody: the node that wants to know, or its sentry.
	From  *peer.Peer
	Query []byte

	nodes    *Nodes
	question *wire.AskWord
}

// Serve names the function that takes the questions of a kind. It may reply at once, later or never, and is called for each repeat.
// Every node serves, since any may be somebody's own trusted peer.
func (t *Nodes) Serve(kind wire.WordKind, serve func(Request)) { t.servers[kind] = serve }

func (t *Nodes) answer(from *peer.Peer, m *wire.AskWord) {
	switch serve := t.servers[m.Kind]; {
	case serve == nil:
		t.env.Count("drop_word_unknown_kind")
	case t.withinRate(from):
		serve(Request{From: from, Query: m.Query, nodes: t, question: m})
	}
}

func (t *Nodes) withinRate(from *peer.Peer) bool {
	now := t.env.Now()
	ok := t.asked.Of(from).Take(now, 1, peerQuestions, peerBurst) || t.askedByAll.Take(now, 1, sharedQuestions, sharedBurst)
	if !ok {
		t.env.Count("drop_word_rate")
	}
	return ok
}

// Reply signs and sends a payload of MaxPayload bytes at most, if the asker's budget allows.
func (r Request) Reply(payload []byte) {
	t, m := r.nodes, &wire.Word{Signer: r.question.Signer, Salt: r.question.Salt, Payload: payload}
	if !r.From.Gone && t.spend(r.From, uplink.WireSize(m)) {
		m.Sig = t.suite.Sign(t.private, r.question.Signed(t.network, payload))
		t.uplink.Send(r.From, wire.Control, m)
	}
}
