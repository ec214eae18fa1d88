package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A branch that comes after its numbers have expired contests no header. Any peer could call a block of the main line such a
// branch's end, so ExpiredForks passes no record of it on. A node takes one on the word of two trusted nodes instead.

// maxReused bounds the records that a trusted node states.
const maxReused = 1024

// reusedEnds is one trusted node's records.
type reusedEnds struct {
	ends []store.ExpiredEnd
	sum  uint32 // of the last whole answer
	// unseconded says that too few of the others have been heard to name one of them.
	unseconded bool
	inquiry    *trust.Inquiry
}

// listReused follows the store. It states the records that this node has from the others too, so that their callers notice them.
func (ag *Agreement) listReused() {
	st, all := &ag.statement, ag.node.Store.ReusedEnds()
	st.reused, st.reusedSum = nil, 0
	for _, e := range all[:min(len(all), maxReused)] {
		st.reused = append(st.reused, wire.End{Headers: []block.Header{*e.Header}, Last: e.Last, Top: e.Top, Until: e.Until})
		st.reusedSum += e.Fingerprint()
	}
}

func (ag *Agreement) serveReused(r trust.Request) {
	q := new(wire.ReusedQuery)
	if !ag.welcomes(r, q) {
		return
	}
	st := &ag.statement
	w := wire.ReusedWord{Sum: st.reusedSum}
	for _, end := range st.reused[min(int(q.Skip), len(st.reused)):] {
		if w.Ends = append(w.Ends, end); len(wire.Marshal(&w)) > trust.MaxPayload {
			w.Ends, w.More = w.Ends[:len(w.Ends)-1], true
			break
		}
	}
	r.Reply(wire.Marshal(&w))
}

// renewReused follows an answer that has named the sum of a trusted node's records.
func (ag *Agreement) renewReused(v *view, sum uint32) {
	switch {
	case sum == v.reused.sum:
		ag.learnReused(v) // its key may have been listed since
	case !v.reused.inquiry.Open():
		ag.fetchReused(v, sum, nil)
	}
}

// fetchReused asks for the records after some. If they change meanwhile, the next poll begins again.
func (ag *Agreement) fetchReused(v *view, sum uint32, ends []store.ExpiredEnd) {
	q := trust.Question{Kind: wire.WordReused, Query: wire.Marshal(&wire.ReusedQuery{Skip: uint16(len(ends))}), For: log.AnswerWait}
	v.reused.inquiry = askFor(ag, v, q, func(w *wire.ReusedWord, _ *wire.Quote) {
		for _, end := range w.Ends {
			h := &end.Headers[0]
			ends = append(ends, store.ExpiredEnd{Header: h, Rival: h, Last: end.Last, Top: end.Top, Until: end.Until, Attested: end.Last == 0})
		}
		switch {
		case w.Sum != sum || len(ends) > maxReused:
		case w.More && len(w.Ends) > 0:
			ag.fetchReused(v, sum, ends)
		default:
			v.reused.ends, v.reused.sum = ends, sum
			ag.learnReused(v)
		}
	})
}

// learnReused takes those of a trusted node's records that another names too, with the lower of their numbers.
func (ag *Agreement) learnReused(v *view) {
	if v.reused.unseconded = false; len(v.reused.ends) == 0 {
		return
	}
	type name struct {
		header block.Header
		last   uint64
	}
	others := slices.DeleteFunc(slices.Clone(ag.views), func(other *view) bool { return other == v || other.key == ag.node.Self })
	seconded := map[name]store.ExpiredEnd{}
	for _, other := range others {
		for _, e := range other.reused.ends {
			known := seconded[name{*e.Header, e.Last}]
			e.Top, e.Until = max(e.Top, known.Top), max(e.Until, known.Until)
			seconded[name{*e.Header, e.Last}] = e
		}
	}
	for _, e := range v.reused.ends {
		second, found := seconded[name{*e.Header, e.Last}]
		if found {
			e.Top, e.Until = min(e.Top, second.Top), min(e.Until, second.Until)
		}
		switch {
		case ag.node.Store.HasReusedEnd(e):
		case !found && len(others) > 0:
			v.reused.unseconded = true
		case ag.logs.Of(e.Header.Producer) != nil && !store.Contests(e.Rival, e.Header) && e.Header.WellFormed() && ag.node.Genuine(e.Header):
			ag.node.Store.LearnExpiredEnd(e, false)
		}
	}
}
