package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func avx2() target {
	return target{
		name: "AVX2", registers: 16, size: reg.S256,
		and: func(ops ...operand.Op) { asm.VPAND(ops[0], ops[1], ops[2]) },
		mul: mul32, square: square32,
		addMultiple:   func(a, x limb, c uint64) limb { return a.plus(x.times32(constant(c))) },
		whereNegative: chooseBySign,
		gather:        gather4, scatter: scatter4,
	}
}

// The multiplier reads 32 bits, so each limb is cut into two digits: its low 26 bits, and the rest.
// Digit i has the weight 2^(25.5i), with the exponent rounded up.
const (
	digitCount = 2 * limbs
	lowBits    = 26
)

// digits has an element's digits, and those small multiples of them that have been needed.
type digits [digitCount]map[uint64]limb

func digitsOf(a element) (d digits) {
	for i := range a {
		d[2*i] = map[uint64]limb{1: a[i].low(lowBits)}
		d[2*i+1] = map[uint64]limb{1: a[i].high(lowBits)}
	}
	return d
}

// times returns digit i times a factor.
func (d digits) times(i int, factor uint64) limb {
	multiple, known := d[i][factor]
	if !known {
		multiple = d[i][1].times32(constant(factor))
		d[i][factor] = multiple
	}
	return multiple
}

// factor returns how often the product of digits i and j counts in column (i+j) mod 10.
func factor(i, j int) uint64 {
	f := uint64(1)
	if i%2 == 1 && j%2 == 1 {
		f *= 2 // both exponents were rounded up, and their sum is not
	}
	if i+j >= digitCount {
		f *= wrap
	}
	return f
}

// product counts a[i]*b[j] as often as copies says.
func product(a, b digits, copies func(i, j int) uint64) (out element) {
	column := func(k int) limb {
		var sum limb
		for i := range digitCount {
			j := (k - i + digitCount) % digitCount
			if copies(i, j) > 0 {
				sum = accumulate(sum, a.times(i, 1).times32(b.times(j, copies(i, j)*factor(i, j))))
			}
		}
		return sum
	}
	// An even column has its limb's weight. An odd one begins at bit 26 of a limb, and runs on into the next.
	var carried limb
	for k := range out {
		even, odd := column(2*k), column(2*k+1)
		out[k] = accumulate(carried, even).plus(odd.low(limbBits - lowBits).shifted(lowBits))
		carried = odd.high(limbBits - lowBits)
	}
	out[0] = cpu.addMultiple(out[0], carried, wrap)
	return out
}

// accumulate adds to a sum that may have no term yet.
func accumulate(sum, term limb) limb {
	if sum.vector == nil {
		return term
	}
	return sum.plus(term)
}

func mul32(a, b element) element {
	return product(digitsOf(a), digitsOf(b), func(int, int) uint64 { return 1 })
}

// square32 makes each product of two different digits once, and counts it twice.
func square32(a element) element {
	d := digitsOf(a)
	return product(d, d, func(i, j int) uint64 {
		switch {
		case i < j:
			return 2
		case i == j:
			return 1
		}
		return 0
	})
}

func chooseBySign(signed *vector) chooser {
	return func(ifSet, ifClear *vector) *vector {
		blend := func(ops ...operand.Op) { asm.VBLENDVPD(ops[2], ops[0], ops[1], ops[3]) }
		return do(blend, readsMemory, ifSet, ifClear, signed)
	}
}

// interleave returns the even words of a and b in turn, and the odd ones.
func interleave(a, b *vector) [2]*vector {
	return [2]*vector{do(asm.VPUNPCKLQDQ, readsMemory, b, a), do(asm.VPUNPCKHQDQ, readsMemory, b, a)}
}

// transpose makes word i of vector j word j of vector i.
func transpose(in [quad]*vector) (out [quad]*vector) {
	first, second := interleave(in[0], in[1]), interleave(in[2], in[3])
	join := func(ops ...operand.Op) { asm.VPERM2I128(ops[0], ops[1], ops[2], ops[3]) }
	const lowerHalves, upperHalves = operand.U8(0x20), operand.U8(0x31)
	for i := range first {
		out[i] = do(with(lowerHalves, join), readsMemory, second[i], first[i])
		out[i+2] = do(with(upperHalves, join), readsMemory, second[i], first[i])
	}
	return out
}

func gather4(from []operand.Mem, offset int) [quad]*vector {
	var loaded [quad]*vector
	for lane := range loaded {
		loaded[lane] = loadVector(from[lane].Offset(offset))
	}
	return transpose(loaded)
}

func scatter4(vectors [quad]*vector, to []operand.Mem, offset int) {
	for lane, words := range transpose(vectors) {
		storeVector(words, to[lane].Offset(offset))
	}
}
