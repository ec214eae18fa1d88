// Package gfni computes missing shreds, data or parity, on processors with AVX-512 and GFNI. It has the same code as
// the library, and works in memory that fits the processor's cache. A fault here cannot pass for a block, since
// every rebuilt body is hashed.
//
// The code is the values of a polynomial f at numbered positions. With P the least power of two that is not
// below the number of data shreds, f has a degree below P. The data lies at the first positions, zeros follow up to P,
// and the parity begins there. By Lagrange's formula, a missing value is
//
//	f(x) = 1/w(x) · Σ w(c)·f(c) / (x − c)
//
// over P known positions c, where 1/w(y) is the product of y − c over those of them that are not y.
//
// The positions are cut into aligned spans of 2^s. For each span, the additive Fourier transform of Lin, Chung
// and Han finds the polynomial h of degree below 2^s with the values w·f, and zero where nothing is known. The span's part
// of the sum is then h'(x) if x lies in the span, and else h(x) divided by a constant of the two spans. So one
// transform into each span and one out of it give all the missing values.
package gfni

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/proto/parallel"
)

//go:generate go run -C ../gen ./gfni -out ../gfni/rows_amd64.s -stubs ../gfni/rows_amd64.go -pkg gfni

// row is 64 symbols of one position: their low bytes, and then their high bytes. Shreds are decoded a row at a time.
type row = [rowBytes]byte

const (
	rowBytes = 128
	// P is cut into 2^spanBits spans. More makes the transforms shorter, and the mixing of spans longer.
	spanBits = 3
	// fewestShreds is the least data for which a decoding is worth its set-up.
	fewestShreds = 64
	allPositions = 1 << 16
)

// Suits reports whether Decode and Encode work on this processor, and for a code of this shape.
// The library places the shreds of other shapes differently.
func Suits(data, total, shredSize int) bool {
	parity := total - data
	return supported && data >= fewestShreds && parity > data && 1<<dimensionOf(data)+parity <= allPositions && shredSize%rowBytes == 0
}

// dimensionOf returns the exponent of the least power of two that is not below n.
func dimensionOf(n int) int { return bits.Len(uint(n - 1)) }

// Decode fills in the empty ones among the first data shreds, and reports whether there were enough others.
// The shreds that are not empty have shredSize bytes, and the empty data shreds have room for that many.
func Decode(shreds [][]byte, data, shredSize int) bool {
	used, enough := choose(shreds, data)
	if enough {
		solve(task{shreds: shreds[:used], data: data, shredSize: shredSize, wantedBelow: data})
	}
	return enough
}

// Encode overwrites the parity shreds. All shreds have one size.
func Encode(shreds [][]byte, data int) {
	emptied := slices.Clone(shreds)
	for i := data; i < len(shreds); i++ {
		emptied[i] = shreds[i][:0]
	}
	solve(task{shreds: emptied, data: data, shredSize: len(shreds[0]), wantedBelow: len(shreds)})
}

// task is as many known shreds as there are data shreds, among empty ones.
type task struct {
	shreds          [][]byte
	data, shredSize int
	wantedBelow     int // the empty shreds from this index on are left alone
}

// positions yields the position of each shred that is known or wanted, in order.
func (t task) positions(yield func(position int, shred []byte) bool) {
	for i, shred := range t.shreds {
		if (len(shred) > 0 || i < t.wantedBelow) && !yield(t.positionOf(i), shred) {
			return
		}
	}
}

func (t task) positionOf(index int) int {
	if index < t.data {
		return index
	}
	return 1<<dimensionOf(t.data) + index - t.data
}

func solve(t task) {
	d := spare.Swap(nil)
	if d == nil {
		d = &decoder{field: theField()}
	}
	d.plan(t)
	workers := parallel.Workers(t.data * t.shredSize)
	for len(d.rooms) < workers {
		d.rooms = append(d.rooms, nil)
	}
	parallel.Each(workers, t.shredSize/rowBytes, func(worker, i int) {
		d.rooms[worker] = resized(d.rooms[worker], (d.knownSpans+1)<<d.stages)
		d.decodeRow(d.rooms[worker], i*rowBytes)
	})
	clear(d.shreds) // so that they can be freed
	spare.Store(d)
}

// spare keeps one decoder's memory. A sync.Pool would lose it between two blocks.
var spare atomic.Pointer[decoder]

// choose returns how many of the leading shreds hold exactly as many as there are data shreds.
func choose(shreds [][]byte, data int) (used int, enough bool) {
	held := 0
	for i, shred := range shreds {
		if len(shred) > 0 {
			held++
		}
		if held == data {
			return i + 1, true
		}
	}
	return 0, false
}

type decoder struct {
	*field
	stages int // s
	spans  []span
	// These are the memory behind the spans.
	logs    []int64
	shreds  []*byte
	factors []factor

	knownSpans int
	// rooms has each worker's rows: those of the span that it is recovering, and then each known span's coefficients.
	rooms [][]row
}

// span is 2^s positions, of which some are known or missing.
type span struct {
	first int
	// known and missing are the shreds to read and to write, by position, and nil for the others.
	known, missing       []*byte
	anyKnown, anyMissing bool
	weights              []factor // w for a known shred, and 1/w for a missing one
	// twiddles has those of a stage with n groups from index n on.
	twiddles []factor
	// mixing has, for each of the other spans, what its polynomial is multiplied by here.
	mixing []factor
	// coefficients is where those of a span with anything known begin in a room.
	coefficients int
}

// plan works out all that is the same for every row.
func (d *decoder) plan(t task) {
	dimension := dimensionOf(t.data)
	d.stages = dimension - spanBits
	size, firstParity := 1<<d.stages, 1<<dimension

	// The known positions are the first P, without the missing data, and with the known parity. The product
	// over the first P is 1 at any of them, and vanish at the others.
	all := dimensionOf(t.positionOf(len(t.shreds)-1) + 1)
	d.logs = zeroed(d.logs, 1<<all)
	d.spans = d.spans[:0]
	for position, shred := range t.positions {
		switch known := len(shred) > 0; {
		case !known && position < firstParity:
			d.logs[position] = 1
		case known && position >= firstParity:
			d.logs[position] = -1
		}
		first := position &^ (size - 1)
		if len(d.spans) == 0 || d.spans[len(d.spans)-1].first != first {
			d.spans = append(d.spans, span{first: first})
		}
	}
	sumLogs(d.logs, all)
	d.layOutSpans()

	next := 0
	for position, shred := range t.positions {
		if position >= d.spans[next].first+size {
			next++
		}
		s, at := &d.spans[next], position&(size-1)
		logWeight := d.logs[position] - d.logVanish(dimension, position&^(firstParity-1))
		start := &shred[:t.shredSize][0] // which also checks the room that the assembly code relies on
		if len(shred) > 0 {
			s.known[at], s.weights[at], s.anyKnown = start, d.power(logWeight), true
		} else {
			s.missing[at], s.weights[at], s.anyMissing = start, d.power(-logWeight), true
		}
	}
	d.knownSpans = 0
	for i := range d.spans {
		if s := &d.spans[i]; s.anyKnown {
			d.knownSpans++
			s.coefficients = d.knownSpans * size
		}
	}
}

// layOutSpans gives each span its memory, and the factors that follow from its place alone.
func (d *decoder) layOutSpans() {
	size, count := 1<<d.stages, len(d.spans)
	d.shreds = zeroed(d.shreds, count*2*size)
	d.factors = resized(d.factors, count*(2*size+count))
	shreds, factors := d.shreds, d.factors
	for i := range d.spans {
		s := &d.spans[i]
		s.known, s.missing = cut(&shreds, size), cut(&shreds, size)
		s.weights, s.twiddles, s.mixing = cut(&factors, size), cut(&factors, size), cut(&factors, count)
		for stage := range d.stages {
			groups := size >> (stage + 1)
			for group := range groups {
				s.twiddles[groups+group] = d.factorOf(d.vanish(stage, s.first+group<<(stage+1)))
			}
		}
		for j := range d.spans {
			s.mixing[j] = d.power(-d.logVanish(d.stages, s.first^d.spans[j].first))
		}
	}
}

// decodeRow recovers 128 bytes of each missing shred.
func (d *decoder) decodeRow(room []row, offset int) {
	size := 1 << d.stages
	sum := room[:size]
	for i := range d.spans {
		s := &d.spans[i]
		if !s.anyKnown {
			continue
		}
		gather(&room[s.coefficients], &s.known[0], &s.weights[0], size, offset)
		for groups := size / 2; groups >= 1; groups /= 2 {
			inverseStage(&room[s.coefficients], groups, size/groups/2, &s.twiddles[groups])
		}
	}
	for i := range d.spans {
		s := &d.spans[i]
		if !s.anyMissing {
			continue
		}
		// In this basis, the derivative moves each coefficient to every index that lacks one of its index's bits.
		clear(sum)
		for groups := 1; s.anyKnown && groups < size; groups *= 2 {
			addUpperHalves(&sum[0], &room[s.coefficients], groups, size/groups/2)
		}
		for j := range d.spans {
			if j != i && d.spans[j].anyKnown {
				addScaled(&sum[0], &room[d.spans[j].coefficients], size, &s.mixing[j])
			}
		}
		for groups := 1; groups < size; groups *= 2 {
			forwardStage(&sum[0], groups, size/groups/2, &s.twiddles[groups])
		}
		scatter(&sum[0], &s.missing[0], &s.weights[0], size, offset)
	}
}

func resized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

func zeroed[T any](s []T, n int) []T {
	s = resized(s, n)
	clear(s)
	return s
}

// cut takes the first n elements off s.
func cut[T any](s *[]T, n int) []T {
	first := (*s)[:n]
	*s = (*s)[n:]
	return first
}
