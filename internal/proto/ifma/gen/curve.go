package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The formulas and their letters are those of RFC 8032, section 5.1.4. They hold for all points of the
// curve: equal ones, the identity and those of small order too.

// The coordinates of a point in memory, in their order.
const (
	coordX = iota
	coordY
	coordZ
	coordT
	coords
)

// point is the address of eight points in extended coordinates, which are loose.
type point struct{ operand.Mem }

func (p point) load(coord int) element {
	return load(p.Offset(coord*elementSize), loose)
}

func (p point) store(coord int, a element) {
	store(a, p.Offset(coord*elementSize), loose)
}

// differenceAndSum returns a-b and a+b, ready to be multiplied.
func differenceAndSum(a, b element) (difference, sum element) {
	difference, sum = sub(a, b), add(a, b)
	return carry(difference), carry(sum)
}

// The order of the steps in an addition matters only for speed. Each product is followed by work that
// does not need it, so that the processor has something to do while it waits.

// finish ends every addition, and hands each coordinate to store.
func finish(store func(coord int, a element), e, f, g, h spilled) {
	store(coordZ, mul(f.load(), g.load()))
	store(coordT, mul(e.load(), h.load()))
	store(coordX, mul(e.load(), f.load()))
	store(coordY, mul(g.load(), h.load()))
}

func (s *stack) spillBoth(a, b element) (spilled, spilled) {
	return s.spill(a), s.spill(b)
}

func emitAddPoints() {
	begin("addPoints", "out, p, q, twoD *byte")
	out, p, q := point{pointer("out")}, point{pointer("p")}, point{pointer("q")}
	s := newStack(8 * elementSize)

	scaledT := mul(carry(p.load(coordT)), load(pointer("twoD"), tight))
	pZ := p.load(coordZ)
	d := mul(carry(add(pZ, pZ)), carry(q.load(coordZ)))
	c := mul(carry(scaledT), carry(q.load(coordT)))
	pDifference, pSum := s.spillBoth(differenceAndSum(p.load(coordY), p.load(coordX)))
	qDifference, qSum := s.spillBoth(differenceAndSum(q.load(coordY), q.load(coordX)))
	f, g := s.spillBoth(differenceAndSum(d, c))
	a := mul(pDifference.load(), qDifference.load())
	b := mul(pSum.load(), qSum.load())
	e, h := s.spillBoth(differenceAndSum(b, a))
	finish(out.store, e, f, g, h)
	end()
}

func emitDoublePoint() {
	begin("doublePoint", "p *byte, times int")
	p := point{pointer("p")}
	s := newStack(3 * elementSize)
	var e, h spilled
	repeat("double", parameter("times"), func() {
		x, y := p.load(coordX), p.load(coordY)
		sum := carry(add(x, y))
		a := square(carry(x))
		b := square(carry(y))
		sumSquared := square(sum)
		g := sub(a, b)
		hLoose := add(a, b)
		e = s.spill(carry(sub(hLoose, sumSquared)))
		h = s.spill(carry(hLoose))
		halfC := square(carry(p.load(coordZ)))
		f := carry(add(add(halfC, halfC), g))
		g = carry(g)
		p.store(coordY, mul(g, h.load()))
		p.store(coordX, mul(e.load(), f))
		p.store(coordZ, mul(f, g))
	})
	// Doubling does not read T, so only the last round needs it.
	p.store(coordT, mul(e.load(), h.load()))
	end()
}

// The offsets in the Go type term.
const (
	termYPlusX  = 0
	termYMinusX = limbs * wordSize
	termXY2D    = 2 * limbs * wordSize
	termScalar  = 3 * limbs * wordSize
	termSize    = termScalar + 16
)

// addTerm adds one affine point to eight buckets, negated in the lanes of the mask.
// The negative of (x, y) is (-x, y), so y+x and y-x change places and 2dxy changes its sign.
func addTerm(s *stack, p *buckets, term operand.Mem, negative reg.Register) {
	either := func(ifNegative, ifPositive int) (out element) {
		for i := range out {
			word := term.Offset(i * wordSize)
			out[i] = broadcastEither(negative, word.Offset(ifNegative), word.Offset(ifPositive), tight)
		}
		return out
	}
	var xy2d element
	for i := range xy2d {
		xy2d[i] = broadcast(term.Offset(termXY2D+i*wordSize), tight)
	}
	for i, pad := range padFor(xy2d) {
		xy2d[i].negate(negative, pad)
	}
	c := mul(carry(p.load(coordT)), xy2d)
	difference, sum := differenceAndSum(p.load(coordY), p.load(coordX))
	z := p.load(coordZ)
	f, g := s.spillBoth(differenceAndSum(add(z, z), c))
	a := mul(difference, either(termYPlusX, termYMinusX))
	b := mul(sum, either(termYMinusX, termYPlusX))
	e, h := s.spillBoth(differenceAndSum(b, a))
	finish(p.store, e, f, g, h)
}
