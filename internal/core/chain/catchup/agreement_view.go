package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxPaged is how many changes of one run are fetched page by page, which takes a round trip for each 12 to 23 of them.
// A comparison takes fewer round trips for more changes, and more bytes for fewer.
const maxPaged = 128

// view is what one trusted node says.
//
// Invariant: each state is the one at the revision in query, or a later one.
type view struct {
	key    ident.Key
	query  wire.KeysQuery // for what has changed since
	states map[ident.Key]*keyEntry
	whole  bool // in this run of the node, the last part of an answer has come, and no part of another since
	fresh  bool // a last part has come in the present or latest initial sync
	// wholeAsOf is when the last whole answer was asked for.
	wholeAsOf env.Time
	// forgetsSeals says that the node runs dfdd41a6, whose seals end with their entries, and which states no returns.
	forgetsSeals bool
	// newParts counts the parts before that one which have changed a state, and renews wait. learned says that the part in hand has.
	newParts int64
	wait     env.Wait
	learned  bool

	inquiry    *trust.Inquiry
	comparison *comparison
	asked      env.Time
	pages      int // since the last whole answer
	due        bool
	// Its sum makes the node ask all again only from quietUntil on.
	pause      time.Duration
	quietUntil env.Time
	listedSum  uint64 // in its latest answer

	seals  seals
	reused reusedEnds
}

func newView(key ident.Key) *view {
	return &view{key: key, states: map[ident.Key]*keyEntry{}, due: true}
}

func (v *view) table() keyTable {
	entries := make(keyTable, 0, len(v.states))
	for _, e := range v.states {
		entries = append(entries, *e)
	}
	return entries.sorted()
}

// askFor asks one trusted node. An answer that has the form of payload P is handed over.
func askFor[P any, F interface {
	*P
	wire.Fields
}](ag *Agreement, v *view, q trust.Question, answer func(F, *wire.Quote)) *trust.Inquiry {
	q.To = []ident.Key{v.key}
	q.Answer = func(word trust.Word) {
		if payload := F(new(P)); wire.Unmarshal(word.Payload, payload) == nil {
			answer(payload, word.Quote)
		} else {
			ag.node.Env.Count("drop_word_malformed")
		}
	}
	return ag.node.Trust.Ask(q)
}

// ask asks a trusted node what has changed.
func (ag *Agreement) ask(v *view) {
	v.asked, v.due = ag.node.Now(), false
	if v.key == ag.node.Self {
		for ag.take(v, ag.page(v.query)) {
		}
		return
	}
	answered := false
	q := trust.Question{Kind: wire.WordKeys, Query: wire.Marshal(&v.query), For: log.AnswerWait, Done: func() {
		// A node that no longer lists itself keeps its sessions, and tells nobody of a seal.
		if !answered && ag.polls(v) {
			ag.askAll()
		}
	}}
	v.inquiry = askFor(ag, v, q, func(w *wire.KeysWord, _ *wire.Quote) {
		answered, v.forgetsSeals = true, w.Revision == 0
		ag.compareSums(v, w)
		switch {
		case w.More && w.Revision > w.Through && (w.Run != v.query.Run || w.Revision-w.Through > maxPaged):
			ag.beginComparison(v, wire.KeysQuery{Run: w.Run, After: w.Revision})
		case ag.take(v, w):
			ag.ask(v)
		}
		ag.renewSeals(v, w.SealsDate)
		ag.renewReused(v, w.Reused)
	})
}

// OnSummary takes the Keys of a listed node's summary for the answer to a routine question, if no state has changed.
// It comes on that node's own session and is never quoted, so it needs no signature. But it may be from before a dispute.
func (ag *Agreement) OnSummary(from ident.Key, keys []byte) {
	var w wire.KeysWord
	i := slices.IndexFunc(ag.views, func(v *view) bool { return v.key == from })
	if i < 0 || wire.Unmarshal(keys, &w) != nil {
		return
	}
	if v := ag.views[i]; v.whole && v.fresh && !ag.awaitsOnDispute(v) && !v.inquiry.Open() && v.query == (wire.KeysQuery{Run: w.Run, After: w.Through}) {
		v.asked = ag.node.Now()
		ag.compareSums(v, &w)
		ag.renewSeals(v, w.SealsDate)
		ag.renewReused(v, w.Reused)
	}
}

// take enters one page of an answer, and reports whether the next is to be asked for.
func (ag *Agreement) take(v *view, w *wire.KeysWord) (more bool) {
	if w.Run != v.query.Run {
		for key := range v.states {
			ag.withdraw(v, key)
		}
	}
	for _, s := range w.Keys {
		if s.Withdrawn {
			ag.withdraw(v, s.Key)
		} else {
			ag.enter(v, entryOf(s, ag.node.Now()))
		}
	}
	ag.advance(v, wire.KeysQuery{Run: w.Run, After: w.Through})
	if !w.More {
		ag.noteWhole(v)
		return false
	}
	ag.notePart(v)
	v.pages++
	return v.pages < maxStated // no honest answer is longer
}

func (ag *Agreement) enter(v *view, e keyEntry) {
	key := e.state.Key
	if old, known := v.states[key]; known && old.sum == e.sum && sameTime(old.sealAt, e.sealAt, ag.node.Now()) || !known && len(v.states) >= maxStated {
		return
	}
	v.states[key], v.learned, ag.stale[key] = &e, true, true
	ag.storeState(v, key)
}

// sameTime reports whether two times of sealing have both passed, or differ by no more than rounding and delay.
func sameTime(a, b, now env.Time) bool { return (max(a, now) - max(b, now)).Abs() <= keysEvery }

func (ag *Agreement) withdraw(v *view, key ident.Key) {
	if _, known := v.states[key]; known {
		delete(v.states, key)
		ag.stale[key] = true
		ag.storeState(v, key)
	}
}

// advance notes the revision that a view has reached.
func (ag *Agreement) advance(v *view, reached wire.KeysQuery) {
	if v.query != reached {
		v.query = reached
		ag.storeRevision(v)
	}
}

// notePart follows a part of an answer that is not its last.
func (ag *Agreement) notePart(v *view) {
	if v.whole = false; v.learned && !v.fresh {
		v.newParts++
		v.wait.Advance(ag.node.Now(), v.newParts, 1)
	}
	v.learned = false
}

// noteWhole follows the last part of an answer.
func (ag *Agreement) noteWhole(v *view) {
	if ag.allStale = ag.allStale || !v.whole || !v.fresh; ag.awaitsOnDispute(v) {
		maps.Copy(ag.stale, ag.disputed)
	}
	v.whole, v.fresh, v.learned, v.pages, v.wholeAsOf = true, true, false, 0, v.asked
	if ag.allStale || len(ag.stale) > 0 {
		ag.node.ReviewWithin(log.ReviewSoon)
	}
}

// forget ends the view of a node that is no longer listed.
func (ag *Agreement) forget(v *view) {
	v.endComparison() // its other inquiries have ended with its listing
	for key := range v.states {
		ag.withdraw(v, key)
	}
	ag.advance(v, wire.KeysQuery{})
	ag.setList(v, nil)
	ag.setPage(v, wire.AllKeys(), nil, always)
}
