package heads

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A start behind sentries has one exchange with each trusted node. Its Digests are the queries of signed questions, and its Heads their answers.

// Relayed is such an exchange. Its row is not in the table: it has no say, and nothing can be sent to its peer.
// The blocks come from the sentries, which ask the trusted nodes too when a private peer starts.
type Relayed struct {
	Row
	// Named is its claims that the node has yet to meet.
	Named []Named

	waiting []ident.Subtree // the ranges that are yet to be asked about
	open    []*trust.Inquiry
}

// Named is a relayed claim on a producer.
type Named struct {
	Log   *logs.Log
	Claim *Claim
}

// Relayed returns the exchanges of the present start.
func (tb *Table) Relayed() []*Relayed { return tb.relayed }

// AskThroughSentries begins an exchange with each trusted node that has none.
func (tb *Table) AskThroughSentries() {
	for _, key := range tb.node.TrustedKeys() {
		if !slices.ContainsFunc(tb.relayed, func(w *Relayed) bool { return w.Peer.Key == key }) {
			w := &Relayed{Row: Row{Peer: &peer.Peer{Key: key}, State: Asking}, waiting: []ident.Subtree{{}}}
			tb.relayed = append(tb.relayed, w)
			tb.askRelayed(w)
		}
	}
}

// DropRelayed ends those exchanges, and forgets what they have brought.
func (tb *Table) DropRelayed() {
	for _, w := range tb.relayed {
		for _, inq := range w.open {
			inq.Cancel()
		}
	}
	tb.relayed = nil
}

// askRelayed sends the Digests that the exchange's window has room for.
func (tb *Table) askRelayed(w *Relayed) {
	w.open = slices.DeleteFunc(w.open, func(inq *trust.Inquiry) bool { return len(inq.Awaited()) == 0 })
	for ; len(w.waiting) > 0 && len(w.open) < digestWindow; w.waiting = w.waiting[1:] {
		m := &wire.Digest{Nonce: tb.node.Env.Rand.Uint32(), Range: w.waiting[0], All: true}
		m.Sums = tb.logs.SumsOf(m.Range, m.All, m.Nonce)
		w.open = append(w.open, tb.node.Trust.Ask(trust.Question{
			Kind: wire.WordHeads, Query: wire.Marshal(m), To: []ident.Key{w.Peer.Key},
			Answer: func(word trust.Word) { tb.onRelayed(w, m, word.Payload) },
		}))
	}
}

// onRelayed takes the answer to one Digest. A node that signs a malformed one never completes its exchange.
func (tb *Table) onRelayed(w *Relayed, asked *wire.Digest, payload []byte) {
	var m wire.Heads
	if wire.Unmarshal(payload, &m) != nil || m.Nonce != asked.Nonce {
		tb.node.Env.Count("drop_heads_malformed")
		w.State = Silent
		return
	}
	w.unready = w.unready || !m.Ready
	for _, h := range m.Heads {
		h.Salt = m.Nonce
		l := tb.logs.Named(h.Producer)
		if l != nil && wellFormed(h) && !slices.ContainsFunc(w.Named, func(n Named) bool { return n.Log == l }) {
			w.Named = append(w.Named, Named{l, &Claim{Head: h, Row: &w.Row}})
		}
	}
	for i := range wire.Parts {
		if tb.splitsInto(asked.Range, &m, i) {
			w.waiting = append(w.waiting, logs.Part(asked.Range, i))
		}
	}
	if tb.askRelayed(w); len(w.open) == 0 && w.State == Asking {
		w.State, w.Ready, w.Complete = Answered, !w.unready, true
	}
	tb.reviewRelayed()
	tb.node.ReviewWithin(local.ReviewSoon)
}

// reviewRelayed drops the relayed claims that are met.
func (tb *Table) reviewRelayed() {
	for _, w := range tb.relayed {
		w.Named = slices.DeleteFunc(w.Named, func(n Named) bool { return n.Log.Unlisted || !tb.lacks(n.Log, n.Claim, n.Claim.Top) })
	}
}

// serveWord answers a Digest that is the query of a signed question.
func (tb *Table) serveWord(r trust.Request) {
	var m wire.Digest
	if wire.Unmarshal(r.Query, &m) != nil {
		tb.node.Env.Count("drop_digest_malformed")
		return
	}
	reply := &wire.Heads{Nonce: m.Nonce, Ready: tb.node.Sync.Ready()}
	tb.addHeads(reply, &m, new(wire.Own()), m.Nonce, trust.MaxPayload, func(*logs.Log) bool { return false })
	r.Reply(wire.Marshal(reply))
}
