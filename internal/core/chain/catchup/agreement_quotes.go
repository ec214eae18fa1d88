package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A start must save blocks while the trusted nodes are down, and no peer's own word may stop that. So each node keeps the signed
// pages in which they seal a key, and a start that cannot hear one takes its peers' quotes of those for its answer.

// maxQuoted is how many pages a node keeps of each trusted node: the latest.
const maxQuoted = 8

// sealing is a signed page, with the keys that it seals.
type sealing struct {
	quote *wire.Quote
	keys  []ident.Key
}

// keepSeals keeps a page that seals a key, and drops the earlier ones that it outdates.
func (v *view) keepSeals(w *wire.KeysWord, quote *wire.Quote) {
	if w.Run != v.query.Run {
		v.sealings = nil
	}
	page := sealing{quote: quote}
	for _, s := range w.Keys {
		v.sealings = slices.DeleteFunc(v.sealings, func(old sealing) bool { return slices.Contains(old.keys, s.Key) })
		if s.Sealed && !s.Withdrawn {
			page.keys = append(page.keys, s.Key)
		}
	}
	if page.keys != nil {
		v.sealings = env.AppendLatest(v.sealings, maxQuoted, page)
	}
}

// OnAskQuotes sends a peer those pages.
func (ag *Agreement) OnAskQuotes(from *peer.Peer) {
	var quotes []*wire.Quote
	for _, v := range ag.views {
		for _, page := range v.sealings {
			quotes = append(quotes, page.quote)
		}
	}
	ag.node.Trust.SendQuotes(from, quotes)
}

// askQuotes asks a few more peers in each tick for which blocks are held.
func (ag *Agreement) askQuotes() {
	now := ag.node.Now()
	if !ag.holding || now-max(ag.heardAt, ag.quotesAsked) < log.TickEvery {
		return
	}
	ag.quotesAsked = now
	rows := slices.DeleteFunc(slices.Clone(ag.heads.Rows()), func(r *peers.Row) bool { return !r.HasSay() })
	for range min(len(rows), log.Panel) {
		ag.quotesTurn++
		ag.node.Trust.AskQuotes(rows[ag.quotesTurn%len(rows)].Peer)
	}
}

// OnQuote notes the seals of a trusted node that the present start has not heard, unless the node knows of something later.
func (ag *Agreement) OnQuote(from *peer.Peer, q *wire.Quote) {
	i := slices.IndexFunc(ag.views, func(v *view) bool { return v.key == q.Question.Signer })
	var w wire.KeysWord
	if !ag.holding || i < 0 || ag.views[i].fresh || q.Question.Kind != wire.WordKeys || wire.Unmarshal(q.Payload, &w) != nil {
		ag.node.Env.Count("drop_word_not_awaited")
		return
	}
	v := ag.views[i]
	var news []fact
	for _, s := range w.Keys {
		if s.Sealed && !s.Withdrawn {
			news = append(news, slices.DeleteFunc(factsOf(s), func(f fact) bool { return v.quoted[f] })...)
		}
	}
	outdated := w.Run == v.query.Run && w.Through <= v.query.After
	if len(news) > 0 && !outdated && len(v.quoted) < maxStated && ag.node.Trust.Genuine(from, q) {
		for _, f := range news {
			v.quoted[f] = true
		}
	}
}

// quotedByMost returns the facts that most trusted nodes say, if quotes stand in for those that the start has not heard.
// They count only once its blocks can wait no longer.
func (ag *Agreement) quotedByMost() (facts []fact) {
	for _, v := range ag.views {
		if v.fresh || !ag.quotesCount {
			continue
		}
		for f := range v.quoted {
			says := func(v *view) bool {
				return v.fresh && slices.Contains(v.states[f.Key].facts, f) || !v.fresh && v.quoted[f]
			}
			if log.Count(ag.views, says) >= ag.node.Trust.Majority() {
				facts = append(facts, f)
			}
		}
	}
	return facts
}
