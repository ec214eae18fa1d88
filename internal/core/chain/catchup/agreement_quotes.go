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
// signed seals, and an initial sync that cannot hear one takes the latest that its peers quote for its answer.
// An empty list is kept too: it is what beats the quote of a seal that has been withdrawn.

const (
	// quotedPages is how many pages of seals one peer is sent at once: about what the least budget for answers carries.
	quotedPages = 32
	// maxSpans bounds the pages that are kept of one trusted node. An honest one needs 1,500 for a full statement of seals with one end each.
	maxSpans = 4096
	// goldenStep spreads any number of its multiples evenly over all places.
	goldenStep = 0x9e3779b97f4a7c15
)

// renewSeals follows an answer that has named the date of a trusted node's seals.
func (ag *Agreement) renewSeals(v *view, date uint64) {
	s := &v.seals
	if s.named != date {
		s.named, s.floor = date, date
		s.inquiry.Cancel()
		if s.current() {
			ag.setList(v, s.list) // it counts from now on
		} else {
			ag.setList(v, nil)
		}
	}
	ag.fetchSeals(v)
}

// fetchSeals asks a trusted node for its list, and then for the pages that are missing. An answer replaces what is kept even if
// it is dated earlier, as after a restart with an empty disk and a clock that was set back.
func (ag *Agreement) fetchSeals(v *view) {
	s := &v.seals
	q := trust.Question{Kind: wire.WordSeals, To: []ident.Key{v.key}, For: log.AnswerWait}
	switch {
	case s.inquiry.Open() && len(s.inquiry.Awaited()) > 0 || s.named == 0:
		return
	case s.list == nil:
	case !s.list.partial:
		ag.setPage(v, wire.AllKeys(), nil, always)
		return
	default:
		ag.checkPages(v)
		spans := s.overlapping(wire.AllKeys())
		i := slices.IndexFunc(spans, func(sp span) bool { return sp.page == nil })
		if i < 0 || len(spans) >= maxSpans {
			return
		}
		q.Kind, q.Query = wire.WordSealsPage, wire.Marshal(&wire.KeyRange{First: spans[i].First, Last: wire.LastPlace})
	}
	answered := false
	q.Done = func() { v.due = v.due || !answered } // no routine poll may follow
	q.Answer = func(word trust.Word) {
		answered = true
		switch answer := readSeals(word.Quote); {
		case answer == nil:
			ag.node.Env.Count("drop_word_malformed")
			return
		case answer.isPage():
			ag.setPage(v, answer.covers, answer, always)
		default:
			ag.setList(v, answer)
		}
		ag.fetchSeals(v)
	}
	s.inquiry = ag.node.Trust.Ask(q)
}

// checkPages drops the pages that a whole view contradicts. The others hold whatever their dates, so one new seal costs one page.
func (ag *Agreement) checkPages(v *view) {
	s := &v.seals
	if !v.whole || !v.fresh || s.checked == s.named {
		return
	}
	s.checked = s.named
	sealed := slices.DeleteFunc(v.table(), func(e keyEntry) bool { return !e.state.Sealed })
	for _, sp := range s.spans {
		if sp.page != nil && sp.page.keys.within(sp.KeyRange).sum() != sealed.within(sp.KeyRange).sum() {
			ag.setPage(v, sp.KeyRange, nil, always)
		}
	}
}

// setList replaces the list that is kept of a trusted node. It may be nil.
func (ag *Agreement) setList(v *view, list *signedSeals) {
	list.eachKey(func(key ident.Key) { ag.stale[key] = true })
	if old := v.seals.list; old != list {
		v.seals.list = list
		ag.storeList(v)
	}
	if list != nil && len(list.keys) > 0 {
		ag.node.ReviewWithin(log.ReviewSoon)
	}
}

// setPage is seals.cover, on disk too.
func (ag *Agreement) setPage(v *view, r wire.KeyRange, page *signedSeals, replaces func(*signedSeals) bool) {
	if page != nil {
		ag.storePage(v, page, true)
	}
	for _, unused := range v.seals.cover(r, page, replaces) {
		ag.storePage(v, unused, false)
	}
}

// OnAskQuotes sends a peer the lists, and some pages of each trusted node.
func (ag *Agreement) OnAskQuotes(from *peer.Peer, m *wire.AskQuotes) {
	var quotes []*wire.Quote
	var pages [][]*signedSeals
	for _, v := range ag.views {
		if v.seals.list != nil {
			quotes = append(quotes, v.seals.list.quote)
		}
		if m.Pages {
			pages = append(pages, v.seals.pages(m.From, quotedPages/len(ag.views)))
		}
	}
	for i := range quotedPages { // in turns, since a seal needs the pages of most, and the budget may end
		for _, ofOne := range pages {
			if i < len(ofOne) {
				quotes = append(quotes, ofOne[i].quote)
			}
		}
	}
	ag.node.Trust.SendQuotes(from, quotes)
}

// askQuotes asks a few more peers in each tick for which blocks are held, each for other pages.
func (ag *Agreement) askQuotes() {
	now := ag.node.Now()
	if !ag.holding || now-max(ag.heardAt, ag.quotesAsked) < log.TickEvery {
		return
	}
	ag.quotesAsked = now
	rows := slices.DeleteFunc(slices.Clone(ag.heads.Rows()), func(r *peers.Row) bool { return !r.HasSay() })
	for range min(len(rows), log.Panel) {
		ag.quotesTurn++
		ag.node.Trust.AskQuotes(rows[ag.quotesTurn%uint64(len(rows))].Peer, wire.KeyPlace(ag.quotesTurn*goldenStep))
	}
}

// OnQuote keeps a later answer of a trusted node that the present initial sync has not heard.
func (ag *Agreement) OnQuote(from *peer.Peer, q *wire.Quote) {
	i := slices.IndexFunc(ag.views, func(v *view) bool { return v.key == q.Question.Signer })
	if !ag.holding || i < 0 || ag.views[i].fresh {
		ag.node.Env.Count("drop_word_not_awaited")
		return
	}
	kept := *q // the message's bytes are not the node's to keep
	kept.Question.Query, kept.Payload = slices.Clone(q.Question.Query), slices.Clone(q.Payload)
	v, answer := ag.views[i], readSeals(&kept)
	switch s := &v.seals; {
	case answer == nil:
		ag.node.Env.Count("drop_word_malformed")
	case !answer.isPage():
		if answer.date >= s.floor && answer.isLater(s.list) && ag.node.Trust.Genuine(from, q) {
			ag.setList(v, answer)
		}
	case len(s.spans) < maxSpans:
		outdated := func(sp span) bool { return answer.isLater(sp.page) }
		if slices.ContainsFunc(s.overlapping(answer.covers), outdated) && ag.node.Trust.Genuine(from, q) {
			ag.setPage(v, answer.covers, answer, answer.isLater)
			s.checked = 0
		}
	}
}
