package catchup

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// seals is the signed answers that are kept of one trusted node's seals. Of each key, the latest that speaks of it counts.
type seals struct {
	// list is its answer to WordSeals, or nil. It has all seals, or else the latest few.
	list *signedSeals
	// spans has its answers to WordSealsPage, in order. They cover every place, or are none.
	spans []span

	// named is the date in its latest answer of this initial sync or since, or zero. No quote before floor is taken.
	named, floor uint64
	// checked is the date at which the pages were last compared with the view.
	checked uint64
	inquiry *trust.Inquiry
}

// signedSeals is one of those answers.
type signedSeals struct {
	quote *wire.Quote
	date  uint64
	keys  keyTable
	// covers is where it has every seal, unless it is partial.
	covers  wire.KeyRange
	partial bool
}

// span is a range of places for which one page counts, or none.
type span struct {
	wire.KeyRange
	page *signedSeals
}

// readSeals keeps q, and returns nil if that is no answer about seals.
func readSeals(q *wire.Quote) *signedSeals {
	s := &signedSeals{quote: q, covers: wire.AllKeys()}
	var (
		list   wire.SealsWord
		page   wire.SealsPage
		states []wire.KeyState
	)
	switch kind := q.Question.Kind; {
	case kind == wire.WordSeals && wire.Unmarshal(q.Payload, &list) == nil:
		s.date, s.partial, states = list.Date, list.More, list.Keys
	case kind == wire.WordSealsPage && wire.Unmarshal(q.Payload, &page) == nil && wire.Unmarshal(q.Question.Query, &s.covers) == nil && s.covers.Has(page.Last):
		s.date, s.covers.Last, states = page.Date, page.Last, page.Keys
	default:
		return nil
	}
	for _, state := range states {
		s.keys = append(s.keys, entryOf(state, 0))
	}
	s.keys.sorted()
	return s
}

func (s *signedSeals) isPage() bool { return s.quote.Question.Kind == wire.WordSealsPage }

// entryOf returns nil if the answer is nil, or does not have a key.
func (s *signedSeals) entryOf(key ident.Key) *keyEntry {
	if s != nil {
		for i := range s.keys {
			if s.keys[i].state.Key == key {
				return &s.keys[i]
			}
		}
	}
	return nil
}

// current reports whether the list is the one that the trusted node has last named.
func (s *seals) current() bool { return s.list != nil && s.named != 0 && s.list.date == s.named }

// entryOf returns nil unless the key is sealed.
func (s *seals) entryOf(key ident.Key) *keyEntry {
	listed := s.list.entryOf(key)
	if len(s.spans) == 0 {
		return listed
	}
	page := s.spans[s.spanAt(wire.PlaceOfKey(key))].page
	if page == nil || s.list != nil && s.list.date >= page.date && (listed != nil || !s.list.partial) {
		return listed
	}
	return page.entryOf(key)
}

func (s *seals) spanAt(place wire.KeyPlace) int {
	i, _ := slices.BinarySearchFunc(s.spans, place, func(sp span, place wire.KeyPlace) int { return cmp.Compare(sp.Last, place) })
	return i
}

// pages returns the pages that count, from the one at a place on and then from the first, and at most so many.
func (s *seals) pages(from wire.KeyPlace, most int) (pages []*signedSeals) {
	first := s.spanAt(from)
	for i := 0; i < len(s.spans) && len(pages) < most; i++ {
		if page := s.spans[(first+i)%len(s.spans)].page; page != nil {
			pages = append(pages, page)
		}
	}
	return pages
}

// eachKey calls each for the keys in all answers.
func (s *seals) eachKey(each func(ident.Key)) {
	for _, answer := range append(s.pages(0, len(s.spans)), s.list) {
		answer.eachKey(each)
	}
}

func (s *signedSeals) eachKey(each func(ident.Key)) {
	if s != nil {
		for i := range s.keys {
			each(s.keys[i].state.Key)
		}
	}
}

// overlapping returns the spans that share a place with a range.
func (s *seals) overlapping(r wire.KeyRange) []span {
	if len(s.spans) == 0 {
		return []span{{KeyRange: wire.AllKeys()}}
	}
	return s.spans[s.spanAt(r.First) : s.spanAt(r.Last)+1]
}

// cover has a page, or none, count for a range, wherever it replaces what counts there. It returns the pages that then count nowhere.
func (s *seals) cover(r wire.KeyRange, page *signedSeals, replaces func(*signedSeals) bool) (unused []*signedSeals) {
	var spans []span
	add := func(sp span) {
		if last := len(spans) - 1; last >= 0 && spans[last].page == sp.page {
			spans[last].Last = sp.Last
		} else {
			spans = append(spans, sp)
		}
	}
	for _, sp := range s.overlapping(wire.AllKeys()) {
		if sp.Last < r.First || sp.First > r.Last || !replaces(sp.page) {
			add(sp)
			continue
		}
		if sp.First < r.First {
			add(span{wire.KeyRange{First: sp.First, Last: r.First - 1}, sp.page})
		}
		add(span{wire.KeyRange{First: max(sp.First, r.First), Last: min(sp.Last, r.Last)}, page})
		if sp.Last > r.Last {
			add(span{wire.KeyRange{First: r.Last + 1, Last: sp.Last}, sp.page})
		}
		unused = append(unused, sp.page)
	}
	if s.spans = spans; len(spans) == 1 && spans[0].page == nil {
		s.spans = nil
	}
	return slices.DeleteFunc(append(unused, page), func(old *signedSeals) bool {
		return old == nil || slices.ContainsFunc(s.overlapping(old.covers), func(sp span) bool { return sp.page == old })
	})
}

func always(*signedSeals) bool { return true }

// isLater reports whether an answer is later than another, which may be nil.
func (s *signedSeals) isLater(other *signedSeals) bool { return other == nil || s.date > other.date }
