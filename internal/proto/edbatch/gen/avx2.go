package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func avx2() target {
	return target{
		name: "AVX2", registers: 16, size: reg.S256,
		and: ofTwo(asm.VPAND),
		mul: mulDoubles, square: squareDoubles,
		addMultiple:   func(a, x limb, c uint64) limb { return a.plus(x.times32(constant(c))) },
		whereNegative: chooseBySign,
		gather:        gather4, scatter: scatter4,
		bitwise: bitwise{choose: chooseBits, majority: majorityOf, sigma: sigmaByShifts},
	}
}

func chooseBySign(signed *vector) chooser {
	return func(ifSet, ifClear *vector) *vector {
		blend := func(ops ...operand.Op) { asm.VBLENDVPD(ops[2], ops[0], ops[1], ops[3]) }
		return do(blend, readsMemory, ifSet, ifClear, signed)
	}
}

// ofTwo adapts an instruction that has no form with a mask.
func ofTwo(emit func(a, b, out operand.Op)) instruction {
	return func(ops ...operand.Op) { emit(ops[0], ops[1], ops[2]) }
}

func xor(x, y *vector) *vector { return do(ofTwo(asm.VPXOR), symmetric, x, y) }

func chooseBits(x, y, z *vector) *vector { return xor(do(cpu.and, symmetric, x, xor(y, z)), z) }

func majorityOf(x, y, z *vector) *vector { return chooseBits(xor(y, z), x, z) }

func sigmaByShifts(x *vector, a, b, c operand.U8, last motion) *vector {
	right := func(n operand.U8) *vector { return do(with(n, asm.VPSRLQ), 0, x) }
	rotated := func(n operand.U8) *vector { return xor(right(n), do(with(64-n, asm.VPSLLQ), 0, x)) }
	third := map[motion]func(operand.U8) *vector{shift: right, rotate: rotated}[last]
	return xor(xor(rotated(a), rotated(b)), third(c))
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
