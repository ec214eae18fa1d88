package known

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// Hints is the source of the spans that were pushed while their block was being built.
type Hints interface {
	// Find returns those of a list that the node holds, and those that are arriving. It calls changed when one of the latter has.
	Find(h *block.Header, l *listing.List, changed func()) (held []shred.Span, coming []listing.Entry)
	// Bytes returns how much of a block may have been pushed so.
	Bytes(h *block.Header) int
}

// hinted is the state of a search whose list has hints, for as long as any is arriving.
type hinted struct {
	list   *listing.List
	pooled []shred.Span
}

// AwaitsHints reports whether hints were arriving at the last look, and looks again.
func (s *Search) AwaitsHints() bool {
	awaited := s.hinted != nil
	s.findHints()
	return awaited
}

// findHints reports what the node holds by now. The hints that are arriving are left out of its need.
func (s *Search) findHints() {
	if s.hinted == nil {
		return
	}
	held, coming := s.finder.hints.Find(s.header, s.hinted.list, s.findHints)
	held = append(held, s.hinted.pooled...)
	if len(coming) == 0 {
		s.hinted = nil
	}
	slices.SortFunc(held, func(a, b shred.Span) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, span := range held {
		coming = append(coming, listing.Entry{Offset: span.Offset, Length: len(span.Data)})
	}
	slices.SortFunc(coming, func(a, b listing.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	l := s.header.Layout()
	s.found(shred.Know(l, held), shred.HolesOf(l, func(yield func(int, int) bool) {
		for _, e := range coming {
			if !yield(e.Offset, e.Length) {
				return
			}
		}
	}).Parity())
}
