package shred

import (
	"iter"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// The bytes at one place of all shreds are a codeword by themselves. So a body of which much is known beforehand is decoded
// in columns, each with its own erasures, and a missing transaction spoils only those that it touches.
const (
	columnWidth = 128
	maxColumns  = block.MaxShred / columnWidth
)

// Columns has bit i set for a shred's column i.
type Columns uint16

// Holes has, for each data shred, the columns of which some byte is unknown.
type Holes []Columns

// HolesOf returns what is left of a body beside some ranges of it. Each is an offset and a length, and they are in order.
func HolesOf(l block.Layout, ranges iter.Seq2[int, int]) Holes {
	holes, covered := make(Holes, l.Data), 0
	gapUntil := func(end int) {
		for covered < end {
			shred, first := covered/l.ShredSize, covered%l.ShredSize/columnWidth
			covered = min(end, (shred+1)*l.ShredSize)
			last := (covered - 1) % l.ShredSize / columnWidth
			holes[shred] |= 2<<last - 1<<first
		}
	}
	for offset, length := range ranges {
		gapUntil(offset)
		covered = max(covered, offset+length)
	}
	gapUntil(l.Size)
	return holes
}

// Tally counts the holes of the data shreds that are not held.
func (h Holes) Tally(held func(shred int) bool) (t Tally) {
	for shred, columns := range h {
		if columns != 0 && !held(shred) {
			t.add(columns, 1)
		}
	}
	return t
}

// Parity returns how many parity shreds fill all the holes.
func (h Holes) Parity() int {
	t := h.Tally(func(int) bool { return false })
	return t.Parity()
}

// Tally is a count of holes.
type Tally struct {
	columns [maxColumns]int
	shreds  int
}

func (t *Tally) add(columns Columns, n int) {
	for i := range t.columns {
		t.columns[i] += n * int(columns>>i&1)
	}
	if columns != 0 {
		t.shreds += n
	}
}

// Fill takes off the holes of a data shred that has come.
func (t *Tally) Fill(columns Columns) { t.add(columns, -1) }

// Parity returns how many parity shreds fill the holes: as many as the worst column has.
func (t *Tally) Parity() int { return slices.Max(t.columns[:]) }

// Shreds returns how many data shreds have a hole.
func (t *Tally) Shreds() int { return t.shreds }

// Span is bytes that are taken for a part of a body. Nobody changes them.
type Span struct {
	Offset int
	Data   []byte
}

// Known is what a node believes of a body before its shreds come. Any of it may be wrong. It never changes.
type Known struct {
	Spans []Span
	Holes Holes
}

// Know takes spans that are in order, and lie within the body.
func Know(l block.Layout, spans []Span) *Known {
	return &Known{Spans: spans, Holes: HolesOf(l, func(yield func(int, int) bool) {
		for _, s := range spans {
			if !yield(s.Offset, len(s.Data)) {
				return
			}
		}
	})}
}

// decode is that of the package, with the help of the spans. It writes to no shred that is there.
func (k *Known) decode(l block.Layout, body []byte, shreds [][]byte) bool {
	for _, s := range k.Spans {
		for at, rest := s.Offset, s.Data; len(rest) > 0; {
			n := min(len(rest), l.ShredSize-at%l.ShredSize)
			if shreds[at/l.ShredSize] == nil {
				copy(body[at:], rest[:n])
			}
			at, rest = at+n, rest[n:]
		}
	}
	column := make([][]byte, l.Total)
	for at := 0; at < l.ShredSize; at += columnWidth {
		width := min(columnWidth, l.ShredSize-at)
		for i, shred := range shreds {
			switch {
			case i < l.Data && shred == nil && k.Holes[i]>>(at/columnWidth)&1 == 1:
				column[i] = body[i*l.ShredSize+at:][:0:width]
			case i < l.Data:
				column[i] = body[i*l.ShredSize+at:][:width:width]
			case shred != nil:
				column[i] = shred[at:][:width:width]
			default:
				column[i] = nil
			}
		}
		if !solve(l, column, width) {
			return false
		}
	}
	return true
}
