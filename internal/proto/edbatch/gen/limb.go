package main

import (
	"math/bits"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// Why no limb overflows: all arithmetic on limbs is emitted by this file and doubles.go. Each function works out the
// largest value that its result can have, and stops the generator if
//
//   - a sum, product or shift could pass 64 bits,
//   - a difference could be negative,
//   - a factor could pass the 52 or 32 bits that its multiplier reads, or a product of doubles 103 bits, or
//   - a value could pass the bound of the memory that it is stored in.
//
// A load assumes the bound that every store to such memory has to meet, so the proof holds for any
// sequence of calls.

// limb is an unsigned number in each lane, none of them above max.
type limb struct {
	*vector
	max uint64
}

const (
	max32 = 1<<32 - 1
	max52 = 1<<52 - 1

	symmetric = readsMemory | commutes
)

func checkedSum(a, b uint64) uint64 {
	sum, overflow := bits.Add64(a, b, 0)
	require(overflow == 0, "%#x + %#x overflows", a, b)
	return sum
}

func checkedProduct(a, b uint64) uint64 {
	overflow, product := bits.Mul64(a, b)
	require(overflow == 0, "%#x * %#x overflows", a, b)
	return product
}

func (a limb) mustFit(bound uint64) {
	require(a.max <= bound, "a limb of up to %#x passes the bound %#x", a.max, bound)
}

func constant(c uint64) limb { return limb{everyLane(c), c} }

func loadLimb(from operand.Mem, bound uint64) limb { return limb{loadVector(from), bound} }

// broadcast loads one word into every lane.
func broadcast(from operand.Mem, bound uint64) limb {
	return limb{do(with(from, asm.VPBROADCASTQ), 0), bound}
}

func (a limb) store(to operand.Mem, bound uint64) {
	a.mustFit(bound)
	storeVector(a.vector, to)
}

func (c chooser) limb(ifSet, ifClear limb) limb {
	return limb{c(ifSet.vector, ifClear.vector), max(ifSet.max, ifClear.max)}
}

func (a limb) plus(b limb) limb {
	return limb{do(asm.VPADDQ, symmetric, b.vector, a.vector), checkedSum(a.max, b.max)}
}

// minus returns a + pad - b.
func (a limb) minus(b limb, pad uint64) limb {
	b.mustFit(pad)
	padded := a.plus(constant(pad))
	return limb{do(asm.VPSUBQ, readsMemory, b.vector, padded.vector), padded.max}
}

// low returns a modulo 2^n.
func (a limb) low(n uint8) limb {
	mask := uint64(1)<<n - 1
	return limb{do(cpu.and, symmetric, everyLane(mask), a.vector), min(a.max, mask)}
}

// high returns a divided by 2^n.
func (a limb) high(n uint8) limb {
	return limb{do(with(operand.U8(n), asm.VPSRLQ), 0, a.vector), a.max >> n}
}

// shifted returns a times 2^n.
func (a limb) shifted(n uint8) limb {
	return limb{do(with(operand.U8(n), asm.VPSLLQ), 0, a.vector), checkedProduct(a.max, 1<<n)}
}

// times32 returns a*b, for factors of 32 bits.
func (a limb) times32(b limb) limb {
	a.mustFit(max32)
	b.mustFit(max32)
	return limb{do(asm.VPMULUDQ, symmetric, b.vector, a.vector), a.max * b.max}
}

// The rest needs AVX-512.

func zero() limb {
	return limb{do(func(out ...operand.Op) { asm.VPXORQ(out[0], out[0], out[0]) }, 0), 0}
}

// times64 returns a*b, for a product of 64 bits.
func (a limb) times64(b limb) limb {
	// Some Intel processors wait for the output's old value, so it should be an input anyway.
	inPlace := func(in ...operand.Op) { asm.VPMULLQ(in[0], in[1], in[1]) }
	return limb{do(inPlace, readsMemory|overwrites, b.vector, a.vector), checkedProduct(a.max, b.max)}
}

// product52 returns the bounds of x*y modulo 2^52, and of x*y divided by 2^52.
func product52(x, y limb) (low, high uint64) {
	x.mustFit(max52)
	y.mustFit(max52)
	hi, lo := bits.Mul64(x.max, y.max)
	high = hi<<12 | lo>>52
	if high > 0 {
		return max52, high
	}
	return lo, 0
}

// plusLow returns a + (x*y modulo 2^52).
func (a limb) plusLow(x, y limb) limb {
	low, _ := product52(x, y)
	return limb{do(asm.VPMADD52LUQ, symmetric|overwrites, y.vector, x.vector, a.vector), checkedSum(a.max, low)}
}

// plusHigh returns a + (x*y divided by 2^52).
func (a limb) plusHigh(x, y limb) limb {
	_, high := product52(x, y)
	return limb{do(asm.VPMADD52HUQ, symmetric|overwrites, y.vector, x.vector, a.vector), checkedSum(a.max, high)}
}

// plusWhole returns a + x*y, for a product of 52 bits.
func (a limb) plusWhole(x, y limb) limb {
	_, high := product52(x, y)
	require(high == 0, "%#x * %#x passes 52 bits", x.max, y.max)
	return a.plusLow(x, y)
}
