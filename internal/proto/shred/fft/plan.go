package fft

import (
	"math/bits"
	"slices"
)

const (
	// P is cut into 2^spanBits spans. More makes the transforms shorter, and the mixing of spans longer.
	spanBits = 2
	// prefetched is how many pointers gather and scatter may read beyond their last.
	prefetched = 16
)

// decoder is the plan for one task: all that is the same for every row.
type decoder struct {
	*field
	*loops
	stages int // s
	// known and missing are the spans that have such shreds. One may be among both.
	known, missing []span
	// mixing has, for each missing span and then each known one, what the second's polynomial is multiplied by in the first.
	mixing []symbol

	// By position: the shreds to read and then those to write, or nil; w for a known shred and 1/w for a missing one.
	shreds  []*byte
	weights []symbol
	// twiddles has each span's from its first position on. Among them, those of a stage with n groups begin at index n.
	twiddles []symbol
	logs     []int64

	// rooms has each worker's rows.
	rooms [][]row
}

// span is the known shreds of 2^s positions, or the missing ones.
type span struct {
	first  int
	shreds []*byte
	// held has, for each node of the transform's tree down to its leaves, whether any of its shreds is there. The root is node 1.
	held []bool
}

func (d *decoder) plan(t task) {
	dimension, last := dimensionOf(t.data), 0
	d.stages = dimension - spanBits
	firstParity := 1 << dimension
	for position := range t.positions {
		last = max(last, position)
	}
	all := max(dimension, bits.Len(uint(last)))

	// The known positions are the first P, without those that are not known, and with the known parity. The product
	// over the first P is 1 at any of them, and vanish at the others.
	d.logs, d.shreds = zeroed(d.logs, 1<<all), zeroed(d.shreds, 2<<all+prefetched)
	unknownBelow := t.data
	if t.spills() {
		unknownBelow = firstParity
	}
	for position := range unknownBelow {
		d.logs[position] = 1
	}
	known, missing := d.shreds[:1<<all], d.shreds[1<<all:2<<all]
	for position, shred := range t.positions {
		start := &shred[:t.shredSize][0] // which also checks the room that the assembly code relies on
		if len(shred) > 0 {
			known[position] = start
			d.logs[position]--
		} else {
			missing[position] = start
		}
	}
	sumLogs(d.logs, all)

	d.weights, d.twiddles = resized(d.weights, 1<<all), resized(d.twiddles, 1<<all)
	d.known, d.missing = d.spansOf(d.known[:0], known, 1, dimension), d.spansOf(d.missing[:0], missing, -1, dimension)
	d.mixing = d.mixing[:0]
	for _, to := range d.missing {
		for _, from := range d.known {
			d.mixing = append(d.mixing, d.power(-d.logVanish(d.stages, to.first^from.first)))
		}
	}
}

// spansOf appends the spans that have any of some shreds, and sets their twiddles, and their weights to w to the power of sign.
func (d *decoder) spansOf(spans []span, shreds []*byte, sign int64, dimension int) []span {
	size := 1 << d.stages
	leaves := max(1, size/leafRows)
	for first := 0; first < len(shreds); first += size {
		s := span{first: first, shreds: shreds[first : first+size]}
		if !slices.ContainsFunc(s.shreds, func(start *byte) bool { return start != nil }) {
			continue
		}
		s.held = make([]bool, 2*leaves)
		outside := d.logVanish(dimension, first>>dimension<<dimension)
		for at, start := range s.shreds {
			if start != nil {
				d.weights[first+at], s.held[leaves+at/leafRows] = d.power(sign*(d.logs[first+at]-outside)), true
			}
		}
		for node := leaves - 1; node > 0; node-- {
			s.held[node] = s.held[2*node] || s.held[2*node+1]
		}
		d.setTwiddles(first)
		spans = append(spans, s)
	}
	return spans
}

func (d *decoder) setTwiddles(first int) {
	for stage := range d.stages {
		groups := 1 << (d.stages - stage - 1)
		twiddles := d.twiddles[first+groups:][:groups]
		twiddles[0] = d.vanish(stage, first)
		for group := 1; group < groups; group++ { // vanish is additive
			twiddles[group] = twiddles[group&(group-1)] ^ d.vanishing[stage][stage+1+bits.TrailingZeros(uint(group))]
		}
	}
}
