package known

import (
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Search holds the proven pieces of one block's list, for the push to pass on. Once there are enough, it looks up the spans.
type Search struct {
	Outline *wire.Outline
	// Began is when the lookup did, or env.Never.
	Began env.Time

	finder  *Finder
	header  *block.Header
	layout  block.Layout // of the list
	pieces  []*wire.ListPiece
	missing int
	found   func(held *shred.Known, needs int) // nil if no lookup is to begin
	hinted  *hinted
}

// Search begins on an outline that fits its header and is signed. Unless it is nil, found is called with what the node
// holds of the body and the parity shreds that it needs, and again while hints arrive.
func (f *Finder) Search(h *block.Header, o *wire.Outline, found func(held *shred.Known, needs int)) *Search {
	l := listing.LayoutOf(o)
	return &Search{Outline: o, Began: env.Never, finder: f, header: h, layout: l, pieces: make([]*wire.ListPiece, l.Total), missing: l.Data, found: found}
}

// Own returns all the pieces of the node's own list.
func (f *Finder) Own(h *block.Header, list *listing.Coded) *Search {
	s, ref := f.Search(h, new(list.Outline), nil), h.Ref()
	for i := range s.pieces {
		s.pieces[i] = list.Piece(ref, i)
	}
	return s
}

// Stripes returns how many stripes bring enough pieces.
func (s *Search) Stripes() int {
	return (s.layout.Data + int(s.Outline.PerStripe) - 1) / int(s.Outline.PerStripe)
}

// Append appends the pieces that go with the stripe at some place in the push, as far as they are here.
func (s *Search) Append(to []wire.Message, place int) []wire.Message {
	per := int(s.Outline.PerStripe)
	for _, p := range s.pieces[min(place*per, len(s.pieces)):min((place+1)*per, len(s.pieces))] {
		if p != nil {
			to = append(to, p)
		}
	}
	return to
}

// Add takes a piece. A false one blames nobody, since a producer may sign two outlines.
func (s *Search) Add(p *wire.ListPiece) {
	if int(p.Index) < len(s.pieces) && s.pieces[p.Index] != nil {
		return
	}
	if !listing.Proves(s.Outline, p) {
		s.finder.env.Count("drop_bad_list_piece")
		return
	}
	s.pieces[p.Index] = p
	if s.missing--; s.missing == 0 && s.found != nil {
		s.lookUp()
	}
}

// Shed lets go of the pieces, and of the lookup if it has not begun.
func (s *Search) Shed() {
	clear(s.pieces)
	s.found, s.hinted = nil, nil
}

func (s *Search) lookUp() {
	f, h, l, found := s.finder, s.header, s.layout, s.found
	pool, hasHints := f.pool, f.hints != nil && int(s.Outline.Unpooled) < h.Layout().Data
	if s.Outline.Least == s.Outline.Unpooled {
		pool = nil // it has nothing to add
	}
	if pool != nil && f.lookups >= maxLookups {
		f.env.Count("drop_list_pool_busy")
		pool = nil
	}
	pieces := make([][]byte, l.Total)
	for i, p := range s.pieces {
		if p != nil {
			pieces[i] = p.Data
		}
	}
	var (
		list *listing.List
		held *shred.Known
		err  error
	)
	f.lookups, s.Began = f.lookups+1, f.env.Now()
	f.env.Start(env.Job{
		Work: env.Lookup, Units: l.Size,
		Run: func() {
			var spans []shred.Span
			if list, err = listing.Parse(shred.Decode(l, pieces), h.Hash, int(h.Size)); err == nil && pool != nil {
				spans = list.Match(pool)
			}
			held = shred.Know(h.Layout(), spans)
		},
		Done: func() {
			if f.lookups--; err != nil {
				f.env.Count("drop_bad_list")
			}
			if err == nil && hasHints && s.found != nil {
				s.hinted = &hinted{list, held.Spans}
				s.findHints()
			} else {
				found(held, held.Holes.Parity())
			}
		},
	})
}
