package main

import "github.com/mmcloughlin/avo/operand"

// The formulas and their letters are those of RFC 8032, section 5.1.4. They hold for all points of the
// curve: equal ones, the identity and those of small order too.
//
// The order of their steps matters only for speed. Where it can be, a product is followed by work that
// does not need it, so that the processor has something to do while it waits.

// The coordinates of a point in memory, in their order.
const (
	coordX = iota
	coordY
	coordZ
	coordT
	coords
)

// point is the address of a point in each lane, in extended coordinates, which are loose.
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

// finish ends every addition, and hands each coordinate to store.
func finish(store func(coord int, a element), e, f, g, h element) {
	store(coordZ, cpu.mul(f, g))
	store(coordT, cpu.mul(e, h))
	store(coordX, cpu.mul(e, f))
	store(coordY, cpu.mul(g, h))
}

func emitAddPoints() {
	function("addPoints", "out, p, q, twoD *byte", func() {
		out, p, q := point{elements("out")}, point{elements("p")}, point{elements("q")}
		twoD := elements("twoD")
		scaledT := cpu.mul(carry(p.load(coordT)), load(twoD, tight))
		pZ := p.load(coordZ)
		d := cpu.mul(carry(add(pZ, pZ)), carry(q.load(coordZ)))
		c := cpu.mul(carry(scaledT), carry(q.load(coordT)))
		pDifference, pSum := differenceAndSum(p.load(coordY), p.load(coordX))
		qDifference, qSum := differenceAndSum(q.load(coordY), q.load(coordX))
		f, g := differenceAndSum(d, c)
		a := cpu.mul(pDifference, qDifference)
		b := cpu.mul(pSum, qSum)
		e, h := differenceAndSum(b, a)
		finish(out.store, e, f, g, h)
	})
}

func emitDoublePoint() {
	function("doublePoint", "p *byte, times int", func() {
		p := point{elements("p")}
		lastE, lastH := local(elementSize), local(elementSize)
		repeat("double", parameter("times"), func() {
			x, y := p.load(coordX), p.load(coordY)
			sum := carry(add(x, y))
			a := cpu.square(carry(x))
			b := cpu.square(carry(y))
			sumSquared := cpu.square(sum)
			g, h := sub(a, b), add(a, b)
			halfC := cpu.square(carry(p.load(coordZ)))
			e := carry(sub(h, sumSquared))
			f := carry(add(add(halfC, halfC), g))
			g, h = carry(g), carry(h)
			store(e, lastE, tight)
			store(h, lastH, tight)
			p.store(coordY, cpu.mul(g, h))
			p.store(coordX, cpu.mul(e, f))
			p.store(coordZ, cpu.mul(f, g))
		})
		// Doubling does not read T, so only the last round needs it.
		p.store(coordT, cpu.mul(load(lastE, tight), load(lastH, tight)))
	})
}

// The offsets in the Go type term.
const (
	termYPlusX  = 0
	termYMinusX = limbs * wordSize
	termXY2D    = 2 * limbs * wordSize
	termScalar  = 3 * limbs * wordSize
	termSize    = termScalar + 16
)

// addTerm adds one affine point to a bucket in each lane, negated in those that negative chooses.
// The negative of (x, y) is (-x, y), so y+x and y-x change places. 2dxy changes its sign, and so f and g change places too.
func addTerm(p *buckets, term operand.Mem, negative chooser) {
	field := func(offset int) (out element) {
		for i := range out {
			out[i] = broadcast(term.Offset(offset+i*wordSize), tight)
		}
		return out
	}
	c := cpu.mul(carry(p.load(coordT)), field(termXY2D))
	difference, sum := differenceAndSum(p.load(coordY), p.load(coordX))
	z := p.load(coordZ)
	f, g := negative.swap(differenceAndSum(add(z, z), c))
	yMinusX, yPlusX := negative.swap(field(termYMinusX), field(termYPlusX))
	a := cpu.mul(difference, yMinusX)
	b := cpu.mul(sum, yPlusX)
	e, h := differenceAndSum(b, a)
	finish(p.store, e, f, g, h)
}

// swap has a and b change places in the lanes that are set.
func (c chooser) swap(a, b element) (first, second element) {
	for i := range a {
		first[i], second[i] = c.limb(b[i], a[i]), c.limb(a[i], b[i])
	}
	return first, second
}
