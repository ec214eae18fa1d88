package store

import (
	"slices"
	"sort"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// subset is some of a history's entries, by sequence number.
type subset []*entry

// search returns the index of the first entry whose number is seq or more. Most searches are for one of the last.
func (s subset) search(seq uint64) int {
	const nearTheEnd = 3
	end := len(s)
	for ; end > max(0, len(s)-nearTheEnd); end-- {
		if s[end-1].Header.Seq < seq {
			return end
		}
	}
	return sort.Search(end, func(i int) bool { return s[i].Header.Seq >= seq })
}

func (s subset) versions(seq uint64) []*entry {
	first := s.search(seq)
	end := first
	for end < len(s) && s[end].Header.Seq == seq {
		end++
	}
	return s[first:end]
}

// add enters one of h's entries. nonEmpty is the histories whose subset of this kind has any.
func (s *subset) add(e *entry, h *history, nonEmpty *[]*history) {
	if len(*s) == 0 {
		*nonEmpty = append(*nonEmpty, h)
	}
	*s = slices.Insert(*s, s.search(e.Header.Seq+1), e)
}

// remove undoes add.
func (s *subset) remove(e *entry, h *history, nonEmpty *[]*history) {
	from := s.search(e.Header.Seq)
	if *s = deleteAt(*s, from+slices.Index((*s)[from:], e)); len(*s) == 0 {
		*nonEmpty = slices.DeleteFunc(*nonEmpty, func(other *history) bool { return other == h })
	}
}

func (x *index) enterSubsets(h *history, e *entry) {
	if e.Passed {
		h.passed.add(e, h, &x.withPassed)
	}
	if e.Rejected {
		h.rejected.add(e, h, &x.withRejected)
	}
}

func (x *index) leaveSubsets(h *history, e *entry) {
	if e.Passed {
		h.passed.remove(e, h, &x.withPassed)
	}
	if e.Rejected {
		h.rejected.remove(e, h, &x.withRejected)
	}
}

func producersOf(histories []*history) (producers []ident.Key) {
	for _, h := range histories {
		producers = append(producers, h.beforeBase.Producer)
	}
	return producers
}
