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

// An initial sync must save blocks while the trusted nodes are down, and no peer's own word may stop that. So each node keeps each one's
// signed list of seals, and an initial sync that cannot hear one takes the latest list that its peers quote for its answer.
// An empty list is kept too: it is what beats the quote of a seal that has been withdrawn.

// seals is the latest list that is known of one trusted node. It has no quote while none is.
type seals struct {
	quote *wire.Quote
	date  uint64
	facts []fact
}

func sealsOf(q *wire.Quote) (list seals, ok bool) {
	var w wire.SealsWord
	if q.Question.Kind != wire.WordSeals || wire.Unmarshal(q.Payload, &w) != nil {
		return seals{}, false
	}
	list = seals{quote: q, date: w.Date}
	for _, s := range w.Keys {
		list.facts = append(list.facts, factsOf(s)...)
	}
	return list, true
}

// renewSeals asks a trusted node for its list, unless the one that is kept has the date that it has just named.
// The answer replaces that even if it is dated earlier, as after a restart with a clock that was set back.
func (ag *Agreement) renewSeals(v *view, date uint64) {
	if date == v.seals.date {
		return
	}
	v.seals = seals{date: date - 1} // no earlier list counts meanwhile
	v.sealsInquiry.Cancel()
	v.sealsInquiry = ag.node.Trust.Ask(trust.Question{
		Kind: wire.WordSeals, To: []ident.Key{v.key}, For: log.AnswerWait,
		Answer: func(word trust.Word) {
			if list, ok := sealsOf(word.Quote); ok {
				v.seals = list
			} else {
				ag.node.Env.Count("drop_word_malformed")
			}
		},
	})
}

// OnAskQuotes sends a peer those lists.
func (ag *Agreement) OnAskQuotes(from *peer.Peer) {
	var quotes []*wire.Quote
	for _, v := range ag.views {
		if v.seals.quote != nil {
			quotes = append(quotes, v.seals.quote)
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

// OnQuote keeps a later list of a trusted node that the present initial sync has not heard.
func (ag *Agreement) OnQuote(from *peer.Peer, q *wire.Quote) {
	i := slices.IndexFunc(ag.views, func(v *view) bool { return v.key == q.Question.Signer })
	if !ag.holding || i < 0 || ag.views[i].fresh {
		ag.node.Env.Count("drop_word_not_awaited")
		return
	}
	kept := *q // the message's bytes are not the node's to keep
	kept.Question.Query, kept.Payload = slices.Clone(q.Question.Query), slices.Clone(q.Payload)
	if list, ok := sealsOf(&kept); !ok {
		ag.node.Env.Count("drop_word_malformed")
	} else if v := ag.views[i]; list.date > v.seals.date && ag.node.Trust.Genuine(from, q) {
		v.seals = list
	}
}

// quotedByMost returns the facts that most trusted nodes say, if their lists stand in for those that the initial sync has not heard.
// They count only once its blocks can wait no longer.
func (ag *Agreement) quotedByMost() (facts []fact) {
	for _, v := range ag.views {
		if v.fresh || !ag.quotesCount {
			continue
		}
		for _, f := range v.seals.facts {
			says := func(v *view) bool {
				return v.fresh && slices.Contains(v.states[f.Key].facts, f) || !v.fresh && slices.Contains(v.seals.facts, f)
			}
			if log.Count(ag.views, says) >= ag.node.Trust.Majority() {
				facts = append(facts, f)
			}
		}
	}
	return facts
}
