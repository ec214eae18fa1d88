package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	limbs       = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	elementSize = limbs * limbSize
	// wrap is 2^255 modulo p.
	wrap = 19

	// tight bounds the limbs of the Go types element and residue. They can be multiplied as they are.
	tight = 1<<limbBits + 1<<18
	// loose bounds the limbs of the Go types looseElement and bucket. They hold products with no carry done.
	loose = 1 << 60
)

// prime is p = 2^255-19.
var prime = [limbs]uint64{limbMask + 1 - wrap, limbMask, limbMask, limbMask, limbMask}

// element is a number modulo p in each lane. It is the sum of limb[i] * 2^(51i), and need not be below p.
type element [limbs]limb

func load(from operand.Mem, bound uint64) (out element) {
	for i := range out {
		out[i] = loadLimb(from.Offset(i*limbSize), bound)
	}
	return out
}

func store(a element, to operand.Mem, bound uint64) {
	for i := range a {
		a[i].store(to.Offset(i*limbSize), bound)
	}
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
	for i, pad := range padFor(b) {
		out[i] = a[i].minus(b[i], pad)
	}
	return out
}

// carry makes any element tight. All limbs pass on their high bits at once.
func carry(a element) (out element) {
	out[0] = cpu.addMultiple(a[0].low(limbBits), a[limbs-1].high(limbBits), wrap)
	for i := 1; i < limbs; i++ {
		out[i] = a[i].low(limbBits).plus(a[i-1].high(limbBits))
	}
	return out
}

// reduce returns the one form of a that is below p and has limbs below 2^51.
func reduce(a element) element {
	a = carry(a)
	for i := range a {
		a[i].mustFit(tight)
	}
	// A tight element is below 2p. So excess, which is (a+19) / 2^255, is 1 if a >= p and otherwise 0.
	excess := constant(wrap)
	for i := range a {
		excess = a[i].plus(excess).high(limbBits)
	}
	excess.mustFit(1)
	// To subtract p, add 19 and drop bit 255.
	a[0] = cpu.addMultiple(a[0], excess, wrap)
	for i := range a {
		if i+1 < limbs {
			a[i+1] = a[i+1].plus(a[i].high(limbBits))
		}
		a[i] = a[i].low(limbBits)
	}
	return a
}

func emitElementwise(name string, op func(a, b element) element) {
	function(name, "out, a, b *byte, n int", func() {
		out, a, b := elements("out"), elements("a"), elements("b")
		repeat("element", parameter("n"), func() {
			store(carry(op(load(a, tight), load(b, tight))), out, tight)
			advance(elementSize, out, a, b)
		})
	})
}

// emitSquareElements takes the elements in turn, so that one's squaring fills the waits of another's.
func emitSquareElements() {
	function("squareElements", "out, a *byte, n, times int", func() {
		from := elements("a")
		repeat("round", parameter("times"), func() {
			to := elements("out")
			repeat("element", parameter("n"), func() {
				store(carry(cpu.square(load(from, tight))), to, tight)
				advance(elementSize, to, from)
			})
			asm.MOVQ(elements("out").Base, from.Base)
		})
	})
}

func emitReduceElements() {
	function("reduceElements", "out, a *byte, n int", func() {
		out, a := elements("out"), elements("a")
		repeat("element", parameter("n"), func() {
			store(reduce(load(a, loose)), out, limbMask)
			advance(elementSize, out, a)
		})
	})
}
