package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	limbs       = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	elementSize = limbs * vectorSize
	// wrap is 2^255 modulo p.
	wrap = 19

	// tight bounds the limbs of the Go types element and residue. They can be multiplied as they are.
	tight = 1<<limbBits + 1<<18
	// loose bounds the limbs of the Go types looseElement and bucket. They hold products with no carry done.
	loose = 1 << 60
)

// prime is p = 2^255-19.
var prime = [limbs]uint64{limbMask + 1 - wrap, limbMask, limbMask, limbMask, limbMask}

// element is eight numbers modulo p. Each is the sum of limb[i] * 2^(51i), and need not be below p.
type element [limbs]limb

func load(from operand.Mem, bound uint64) (out element) {
	for i := range out {
		out[i] = loadLimb(from.Offset(i*vectorSize), bound)
	}
	return out
}

func store(a element, to operand.Mem, bound uint64) {
	for i := range a {
		a[i].store(to.Offset(i*vectorSize), bound)
	}
}

// spilled is an element that waits on the stack, since the 32 registers hold only one product and a bit.
type spilled struct {
	at  operand.Mem
	max [limbs]uint64
}

func (s *stack) spill(a element) spilled {
	out := spilled{at: s.take(elementSize)}
	for i := range a {
		out.max[i] = a[i].max
		a[i].store(out.at.Offset(i*vectorSize), out.max[i])
	}
	return out
}

func (s spilled) load() (out element) {
	for i := range out {
		out[i] = loadLimb(s.at.Offset(i*vectorSize), s.max[i])
	}
	return out
}

func add(a, b element) (out element) {
	for i := range out {
		out[i] = a[i].plus(b[i])
	}
	return out
}

// padFor returns a multiple of p that is no smaller than a in any limb.
func padFor(a element) [limbs]uint64 {
	pad := prime
	for i := range a {
		for pad[i] < a[i].max {
			for j := range pad {
				pad[j] = checkedSum(pad[j], pad[j])
			}
		}
	}
	return pad
}

func sub(a, b element) (out element) {
	pad := padFor(b)
	for i := range out {
		out[i] = a[i].minus(b[i], pad[i])
	}
	return out
}

// carry makes any element tight. All limbs pass on their high bits at once.
func carry(a element) (out element) {
	out[0] = a[0].low()
	out[0].addMultiple(a[limbs-1].high(), wrap)
	for i := 1; i < limbs; i++ {
		out[i] = a[i].low().plus(a[i-1].high())
	}
	return out
}

// columns is a product before its reduction. Column k has the weight 2^(51k).
//
// The multiplier splits a[i]*b[j] at bit 52, and the limbs are 51 bits apart. So the low part belongs to
// column i+j, and twice the high part to column i+j+1.
type columns [2 * limbs]limb

func newColumns() (c columns) {
	for k := range c {
		c[k] = zero()
	}
	return c
}

func (c *columns) double() {
	for k := range c {
		if c[k].max > 0 {
			c[k] = c[k].plus(c[k])
		}
	}
}

// fold moves the upper five columns down, since 2^255 is 19.
func (c *columns) fold() (out element) {
	for k := range out {
		c[k+limbs].scale(wrap)
		out[k] = c[k].plus(c[k+limbs])
	}
	return out
}

// mul returns a loose product.
func mul(a, b element) element {
	c := newColumns()
	for i := range a {
		for j := range b {
			c[i+j+1].addHigh(a[i], b[j])
		}
	}
	c.double()
	for i := range a {
		for j := range b {
			c[i+j].addLow(a[i], b[j])
		}
	}
	return c.fold()
}

// square is mul(a, a) with each product of two different limbs made once and counted twice.
func square(a element) element {
	c := newColumns()
	// These parts count four times.
	for i := range a {
		for j := i + 1; j < limbs; j++ {
			c[i+j+1].addHigh(a[i], a[j])
		}
	}
	c.double()
	// These count twice.
	for i := range a {
		c[2*i+1].addHigh(a[i], a[i])
		for j := i + 1; j < limbs; j++ {
			c[i+j].addLow(a[i], a[j])
		}
	}
	c.double()
	for i := range a {
		c[2*i].addLow(a[i], a[i])
	}
	return c.fold()
}

// reduce returns the one form of a that is below p and has limbs below 2^51.
func reduce(a element) element {
	a = carry(a)
	for i := range a {
		a[i].mustFit(tight)
	}
	// A tight element is below 2p. So excess, which is (a+19) / 2^255, is 1 if a >= p and otherwise 0.
	excess := a[0].plusConstant(wrap).high()
	for i := 1; i < limbs; i++ {
		excess = a[i].plus(excess).high()
	}
	excess.mustFit(1)
	// To subtract p, add 19 and drop bit 255.
	a[0].addMultiple(excess, wrap)
	for i := range a {
		if i+1 < limbs {
			a[i+1] = a[i+1].plus(a[i].high())
		}
		a[i] = a[i].low()
	}
	return a
}

func emitElementwise(name string, op func(a, b element) element) {
	begin(name, "out, a, b *byte, n int")
	out, a, b := pointer("out"), pointer("a"), pointer("b")
	repeat("element", parameter("n"), func() {
		store(carry(op(load(a, tight), load(b, tight))), out, tight)
		advance(elementSize, out, a, b)
	})
	end()
}

// emitSquareElements takes the elements in turn, so that one's squaring fills the waits of another's.
func emitSquareElements() {
	begin("squareElements", "out, a *byte, n, times int")
	from := pointer("a")
	repeat("round", parameter("times"), func() {
		to := pointer("out")
		repeat("element", parameter("n"), func() {
			store(carry(square(load(from, tight))), to, tight)
			advance(elementSize, to, from)
		})
		asm.Load(asm.Param("out"), from.Base)
	})
	end()
}

func emitReduceElements() {
	begin("reduceElements", "out, a *byte, n int")
	out, a := pointer("out"), pointer("a")
	repeat("element", parameter("n"), func() {
		store(reduce(load(a, loose)), out, limbMask)
		advance(elementSize, out, a)
	})
	end()
}
