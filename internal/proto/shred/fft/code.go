// Package fft computes missing shreds, data or parity, on processors with AVX2, or with AVX-512 and GFNI. It has the same
// code as the library, and works in memory that fits the processor's cache. A fault here cannot pass for a block, since
// every rebuilt body is hashed.
//
// The code is the values of a polynomial f at numbered positions. With P the least power of two that is not
// below the number of data shreds, f has a degree below P. The data lies at the first positions, zeros follow up to P,
// and the parity begins there. If the parity does not fit below 2^16, its rest takes the place of the zeros, and f has a degree
// below the number of data shreds. By Lagrange's formula, a missing value is
//
//	f(x) = 1/w(x) · Σ w(c)·f(c) / (x − c)
//
// over the known positions c, where 1/w(y) is the product of y − c over those of them that are not y.
//
// The positions are cut into aligned spans of 2^s. For each span, the additive Fourier transform of Lin, Chung
// and Han finds the polynomial h of degree below 2^s with the values w·f, and zero where nothing is known. The span's part
// of the sum is then h'(x) if x lies in the span, and else h(x) divided by a constant of the two spans. So one
// transform into each span and one out of it give all the missing values.
package fft

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/proto/parallel"
)

//go:generate go run -C ../gen ./fft -out ../fft/rows_amd64.s -stubs ../fft/rows_amd64.go -pkg fft

const (
	// fewestShreds is the least data for which a decoding is worth its set-up.
	fewestShreds = 64
	allPositions = 1 << 16
)

// available has the loops that this processor runs. The first are used.
var available = usable()

// Suits reports whether Decode and Encode work on this processor, and for a code of this shape.
// The library places the shreds of other shapes differently.
func Suits(data, total, shredSize int) bool {
	return len(available) > 0 && data >= fewestShreds && total > 2*data && total <= allPositions && shredSize%rowBytes == 0
}

// dimensionOf returns the exponent of the least power of two that is not below n.
func dimensionOf(n int) int { return bits.Len(uint(n - 1)) }

// Decode fills in the empty ones among the first data shreds, and reports whether there were enough others.
// The shreds that are not empty have shredSize bytes, and the empty data shreds have room for that many.
func Decode(shreds [][]byte, data, shredSize int) bool {
	used, enough := choose(shreds, data)
	if enough {
		solve(task{shreds: shreds[:used], data: data, total: len(shreds), shredSize: shredSize, wantedBelow: data})
	}
	return enough
}

// Encode overwrites the parity shreds that are not nil. All shreds have one size.
func Encode(shreds [][]byte, data int) {
	emptied := slices.Clone(shreds)
	for i := data; i < len(shreds); i++ {
		emptied[i] = shreds[i][:0]
	}
	solve(task{shreds: emptied, data: data, total: len(shreds), shredSize: len(shreds[0]), wantedBelow: len(shreds)})
}

// task is as many known shreds as there are data shreds, among empty ones.
type task struct {
	shreds                 [][]byte // the first of the total
	data, total, shredSize int
	wantedBelow            int // the empty shreds from this index on are left alone, as nil ones are
}

// positions yields the position of each shred that is known or wanted.
func (t task) positions(yield func(position int, shred []byte) bool) {
	gap := 1<<dimensionOf(t.data) - t.data
	for i, shred := range t.shreds {
		position := i
		if i >= t.data {
			position += gap
		}
		if position >= allPositions {
			position += t.data - allPositions
		}
		if (len(shred) > 0 || i < t.wantedBelow && shred != nil) && !yield(position, shred) {
			return
		}
	}
}

// spills reports whether parity takes the place of the zeros.
func (t task) spills() bool { return 1<<dimensionOf(t.data)+t.total-t.data > allPositions }

func solve(t task) {
	d := spare.Swap(nil)
	if d == nil {
		d = &decoder{field: theField()}
	}
	d.loops = available[0]
	d.plan(t)
	// Rows take equally long, so a worker that does not save a round would only take memory.
	rows := t.shredSize / rowBytes
	workers := ceilDiv(rows, ceilDiv(rows, parallel.Workers(t.data*t.shredSize)))
	for len(d.rooms) < workers {
		d.rooms = append(d.rooms, nil)
	}
	parallel.Each(workers, rows, func(worker, i int) {
		d.rooms[worker] = resized(d.rooms[worker], d.roomRows())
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

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// resized returns n elements, which may hold anything. Growing the slice would copy megabytes that nobody reads.
func resized[T any](s []T, n int) []T {
	if cap(s) < n {
		return make([]T, n, n+n/2)
	}
	return s[:n]
}

func zeroed[T any](s []T, n int) []T {
	s = resized(s, n)
	clear(s)
	return s
}
