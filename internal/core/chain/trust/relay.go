package trust

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxRelayed bounds the questions of one private peer whose answers a sentry waits for.
const maxRelayed = 1024

// relayed is a private peer's question to a trusted node.
type relayed struct {
	question *wire.AskWord
	at       env.Time
}

// relay passes a private peer's question on. The peer repeats it, so the sentry does not.
func (t *Nodes) relay(from *peer.Peer, m *wire.AskWord) {
	if !t.Trusts(m.Signer) || !slices.Contains(t.sessions.Private(), from) {
		t.env.Count("drop_word_not_relayed")
		return
	}
	open := t.relayed.Of(from)
	*open = slices.DeleteFunc(*open, func(r relayed) bool { return r.question.Salt == m.Salt && r.question.Signer == m.Signer })
	*open = env.AppendLatest(*open, maxRelayed, relayed{m, t.env.Now()})
	t.send(t.Peer(m.Signer), m)
}

// relayTo sends a trusted node the questions that have come while it was being dialed.
func (t *Nodes) relayTo(to *peer.Peer) {
	for _, private := range t.sessions.Private() {
		for _, r := range t.relayed.Get(private) {
			if r.question.Signer == to.Key && t.env.Now()-r.at <= repeats.Last {
				t.send(to, r.question)
			}
		}
	}
}

// passBack hands an answer to the private peer that has asked for it, and reports whether one has.
func (t *Nodes) passBack(from *peer.Peer, m *wire.Word) bool {
	answered := func(r relayed) bool { return r.question.Salt == m.Salt && r.question.Signer == from.Key }
	for _, private := range t.sessions.Private() {
		if i := slices.IndexFunc(t.relayed.Get(private), answered); i >= 0 {
			open := t.relayed.Of(private)
			*open = slices.Delete(*open, i, i+1)
			t.send(private, m)
			return true
		}
	}
	return false
}
