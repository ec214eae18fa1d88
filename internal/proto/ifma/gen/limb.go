package main

import (
	"math/bits"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

// Why no limb overflows: all arithmetic on limbs is emitted by this file. Each function works out the
// largest value that its result can have, and stops the generator if
//
//   - a sum or product could pass 64 bits,
//   - a difference could be negative,
//   - a factor could pass the 52 bits that the multiplier reads, or
//   - a value could pass the bound of the memory that it is stored in.
//
// A load assumes the bound that every store to such memory has to meet, so the proof holds for any
// sequence of calls.

// limb is a register of eight unsigned numbers, none of them above max.
type limb struct {
	reg reg.VecVirtual
	max uint64
}

const maxFactor = 1<<52 - 1

func checkedSum(a, b uint64) uint64 {
	sum, overflow := bits.Add64(a, b, 0)
	require(overflow == 0, "%#x + %#x overflows", a, b)
	return sum
}

func zero() limb {
	out := limb{asm.ZMM(), 0}
	xor, err := x86.VPXORQ(out.reg, out.reg, out.reg)
	require(err == nil, "%v", err)
	xor.CancellingInputs = true // or avo would keep the register's old value alive
	asm.Instruction(xor)
	return out
}

func loadLimb(from operand.Mem, bound uint64) limb {
	out := limb{asm.ZMM(), bound}
	asm.VMOVDQU64(from, out.reg)
	return out
}

// broadcast loads one word into every lane.
func broadcast(from operand.Mem, bound uint64) limb {
	out := limb{asm.ZMM(), bound}
	asm.VPBROADCASTQ(from, out.reg)
	return out
}

// broadcastEither loads ifSet into the lanes of the mask, and ifClear into the others.
func broadcastEither(mask reg.Register, ifSet, ifClear operand.Mem, bound uint64) limb {
	out := broadcast(ifClear, bound)
	asm.VPBROADCASTQ(ifSet, mask, out.reg)
	return out
}

func (a limb) mustFit(bound uint64) {
	require(a.max <= bound, "a limb of up to %#x passes the bound %#x", a.max, bound)
}

func (a limb) store(to operand.Mem, bound uint64) {
	a.mustFit(bound)
	asm.VMOVDQU64(a.reg, to)
}

func (a limb) plus(b limb) limb {
	out := limb{asm.ZMM(), checkedSum(a.max, b.max)}
	asm.VPADDQ(b.reg, a.reg, out.reg)
	return out
}

func (a limb) plusConstant(c uint64) limb {
	out := limb{asm.ZMM(), checkedSum(a.max, c)}
	asm.VPADDQ_BCST(constant(c), a.reg, out.reg)
	return out
}

// minus returns a + pad - b.
func (a limb) minus(b limb, pad uint64) limb {
	b.mustFit(pad)
	out := a.plusConstant(pad)
	asm.VPSUBQ(b.reg, out.reg, out.reg)
	return out
}

// negate replaces a with pad - a in the lanes of the mask.
func (a *limb) negate(mask reg.Register, pad uint64) {
	a.mustFit(pad)
	asm.VPSUBQ(a.reg, broadcast(constant(pad), pad).reg, mask, a.reg)
	a.max = pad
}

// scale multiplies a by c, in 64 bits.
func (a *limb) scale(c uint64) {
	overflow, product := bits.Mul64(a.max, c)
	require(overflow == 0, "%#x * %d overflows", a.max, c)
	asm.VPMULLQ_BCST(constant(c), a.reg, a.reg)
	a.max = product
}

// low returns a modulo 2^51.
func (a limb) low() limb {
	out := limb{asm.ZMM(), min(a.max, limbMask)}
	asm.VPANDQ_BCST(constant(limbMask), a.reg, out.reg)
	return out
}

// high returns a divided by 2^51.
func (a limb) high() limb {
	out := limb{asm.ZMM(), a.max >> limbBits}
	asm.VPSRLQ(operand.U8(limbBits), a.reg, out.reg)
	return out
}

// addLow adds x*y modulo 2^52 to a.
func (a *limb) addLow(x, y limb) {
	x.mustFit(maxFactor)
	y.mustFit(maxFactor)
	a.max = checkedSum(a.max, maxFactor)
	asm.VPMADD52LUQ(y.reg, x.reg, a.reg)
}

// addHigh adds x*y divided by 2^52 to a.
func (a *limb) addHigh(x, y limb) {
	x.mustFit(maxFactor)
	y.mustFit(maxFactor)
	hi, lo := bits.Mul64(x.max, y.max)
	a.max = checkedSum(a.max, hi<<12|lo>>52)
	asm.VPMADD52HUQ(y.reg, x.reg, a.reg)
}

// addMultiple adds x*c to a. The whole product must fit in 52 bits.
func (a *limb) addMultiple(x limb, c uint64) {
	x.mustFit(maxFactor / c)
	a.max = checkedSum(a.max, x.max*c)
	asm.VPMADD52LUQ_BCST(constant(c), x.reg, a.reg)
}
