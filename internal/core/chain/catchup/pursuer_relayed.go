package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// An initial sync behind sentries has one exchange with each trusted node. Its Digests are the queries of signed questions, and its Heads their answers.

// Relayed is such an exchange. Its row is not in the table: it has no say, and nothing can be sent to its peer.
// The blocks come from the sentries, which ask the trusted nodes too when a private peer starts.
type Relayed struct {
	peers.Row
	// Named is its claims that the node has yet to meet.
	Named []Named

	waiting []ident.Subtree // the ranges that are yet to be asked about
	open    []*trust.Inquiry
	unready bool // an answer has said so
}

// Named is a relayed claim on a producer.
type Named struct {
	Log   *log.Log
	Claim *peers.Claim
}

// Relayed returns the exchanges of the present initial sync.
func (pu *Pursuer) Relayed() []*Relayed { return pu.relayed }

// AskThroughSentries begins an exchange with each trusted node that has none.
func (pu *Pursuer) AskThroughSentries() {
	for _, key := range pu.node.TrustedKeys() {
		if !slices.ContainsFunc(pu.relayed, func(w *Relayed) bool { return w.Peer.Key == key }) {
			w := &Relayed{Row: peers.Row{Peer: &peer.Peer{Key: key}, State: peers.Asking}, waiting: []ident.Subtree{{}}}
			pu.relayed = append(pu.relayed, w)
			pu.heads.AddRelayed(&w.Row)
			pu.askRelayed(w)
		}
	}
}

// DropRelayed ends those exchanges, and forgets what they have brought.
func (pu *Pursuer) DropRelayed() {
	for _, w := range pu.relayed {
		for _, inq := range w.open {
			inq.Cancel()
		}
	}
	pu.relayed = nil
	pu.heads.ForgetRelayed()
}

// askRelayed sends the Digests that the exchange's window has room for.
func (pu *Pursuer) askRelayed(w *Relayed) {
	w.open = slices.DeleteFunc(w.open, func(inq *trust.Inquiry) bool { return len(inq.Awaited()) == 0 })
	for ; len(w.waiting) > 0 && len(w.open) < peers.DigestWindow; w.waiting = w.waiting[1:] {
		m := &wire.Digest{Nonce: pu.node.Env.Rand.Uint32(), Range: w.waiting[0], All: true}
		m.Sums = pu.logs.SumsOf(m.Range, m.All, m.Nonce)
		w.open = append(w.open, pu.node.Trust.Ask(trust.Question{
			Kind: wire.WordHeads, Query: wire.Marshal(m), To: []ident.Key{w.Peer.Key},
			Answer: func(word trust.Word) { pu.onRelayed(w, m, word.Payload) },
		}))
	}
}

// onRelayed takes the answer to one Digest. A node that signs a malformed one never completes its exchange.
func (pu *Pursuer) onRelayed(w *Relayed, asked *wire.Digest, payload []byte) {
	var m wire.Heads
	if wire.Unmarshal(payload, &m) != nil || m.Nonce != asked.Nonce {
		pu.node.Env.Count("drop_heads_malformed")
		w.State = peers.Silent
		return
	}
	w.unready = w.unready || !m.Ready
	for _, h := range m.Heads {
		h.Salt = m.Nonce
		l := pu.logs.Named(h.Producer)
		if l != nil && peers.WellFormed(h) && !slices.ContainsFunc(w.Named, func(n Named) bool { return n.Log == l }) {
			w.Named = append(w.Named, Named{l, &peers.Claim{Head: h, Row: &w.Row}})
		}
	}
	for i := range wire.Parts {
		if pu.heads.SplitsInto(asked.Range, &m, i) {
			w.waiting = append(w.waiting, log.Part(asked.Range, i))
		}
	}
	if pu.askRelayed(w); len(w.open) == 0 && w.State == peers.Asking {
		w.State, w.Ready, w.Complete = peers.Answered, !w.unready, true
	}
	pu.ReviewRelayed()
	pu.node.ReviewWithin(log.ReviewSoon)
}

// ReviewRelayed drops the relayed claims that are met.
func (pu *Pursuer) ReviewRelayed() {
	for _, w := range pu.relayed {
		w.Named = slices.DeleteFunc(w.Named, func(n Named) bool { return n.Log.Unlisted || !pu.lacks(n.Log, n.Claim, n.Claim.Top) })
	}
}

// MayHaveMore reports whether a row's peer may have blocks of a producer that the node has yet to save.
func (pu *Pursuer) MayHaveMore(l *log.Log, r *peers.Row) bool {
	if cl := pu.heads.ClaimOf(l, r); cl != nil {
		return cl.OffersMore(l)
	}
	return slices.ContainsFunc(pu.relayed, func(w *Relayed) bool {
		return r == &w.Row && slices.ContainsFunc(w.Named, func(n Named) bool { return n.Log == l })
	})
}
