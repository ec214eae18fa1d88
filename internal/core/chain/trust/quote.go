package trust

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A quote is a trusted node's answer to another node's question. It shows what was once said, and not that it still holds.

// AskQuotes asks a peer for the answers that it has kept, and for its pages of seals from a place on.
func (t *Nodes) AskQuotes(p *peer.Peer, from wire.KeyPlace) {
	t.send(p, &wire.AskQuotes{Pages: true, From: from})
}

// SendQuotes answers that, as far as the peer's budget allows.
func (t *Nodes) SendQuotes(to *peer.Peer, quotes []*wire.Quote) {
	for _, q := range quotes {
		if !t.spend(to, uplink.WireSize(q)) {
			return
		}
		t.send(to, q)
	}
}

// Genuine reports whether the signer of a peer's quote has said that. The check counts as one of the peer's questions.
func (t *Nodes) Genuine(from *peer.Peer, q *wire.Quote) bool {
	return t.withinRate(from) && t.signed(q)
}

func (t *Nodes) signed(q *wire.Quote) bool {
	ok := t.suite.Verify([]suite.Signed{{Key: q.Question.Signer, Message: q.Question.Signed(t.network, q.Payload), Sig: q.Sig}})[0]
	if !ok {
		t.env.Count("drop_word_signature") // no blame: a sentry passes on what it has not checked
	}
	return ok
}
