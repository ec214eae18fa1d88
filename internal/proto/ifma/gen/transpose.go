package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// quad is how many words of each lane are moved at a time.
const quad = 4

// halves says which two lanes' words share a register on their way: one in each half.
var halves = [quad][2]int{{0, 2}, {1, 3}, {4, 6}, {5, 7}}

// spaced returns an address for each lane, stride bytes apart.
func spaced(first operand.Mem, stride int) (out [lanes]operand.Mem) {
	for lane := range out {
		out[lane] = first.Offset(lane * stride)
	}
	return out
}

// interleave returns the even words of a and b in turn, and the odd ones.
func interleave(a, b reg.VecVirtual) (even, odd reg.VecVirtual) {
	even, odd = asm.ZMM(), asm.ZMM()
	asm.VPUNPCKLQDQ(b, a, even)
	asm.VPUNPCKHQDQ(b, a, odd)
	return even, odd
}

// gather reads four words at each lane's address. Vector i has word i of every lane.
func gather(from [lanes]operand.Mem, offset int) (out [quad]reg.VecVirtual) {
	var loaded [quad]reg.VecVirtual
	for i, pair := range halves {
		loaded[i] = asm.ZMM()
		asm.VBROADCASTI64X4(from[pair[0]].Offset(offset), loaded[i])
		asm.VINSERTI64X4(operand.U8(1), from[pair[1]].Offset(offset), loaded[i], loaded[i])
	}
	// lower[i] has words i and i+2 of lanes 0 to 3, and upper[i] those of lanes 4 to 7.
	var lower, upper [2]reg.VecVirtual
	lower[0], lower[1] = interleave(loaded[0], loaded[1])
	upper[0], upper[1] = interleave(loaded[2], loaded[3])
	const evenPairs, oddPairs = operand.U8(0b10_00_10_00), operand.U8(0b11_01_11_01)
	for i := range lower {
		out[i], out[i+2] = asm.ZMM(), asm.ZMM()
		asm.VSHUFI64X2(evenPairs, upper[i], lower[i], out[i])
		asm.VSHUFI64X2(oddPairs, upper[i], lower[i], out[i+2])
	}
	return out
}

// scatter undoes gather.
func scatter(vectors [quad]reg.VecVirtual, to [lanes]operand.Mem, offset int) {
	permute := func(order operand.Mem, a, b reg.VecVirtual) reg.VecVirtual {
		out := asm.ZMM()
		asm.VMOVDQU64(order, out)
		asm.VPERMI2Q(b, a, out)
		return out
	}
	lower := table("lower_lanes", 0, 1, 8, 9, 2, 3, 10, 11)
	upper := table("upper_lanes", 4, 5, 12, 13, 6, 7, 14, 15)
	var paired [quad]reg.VecVirtual
	paired[0], paired[1] = interleave(permute(lower, vectors[0], vectors[2]), permute(lower, vectors[1], vectors[3]))
	paired[2], paired[3] = interleave(permute(upper, vectors[0], vectors[2]), permute(upper, vectors[1], vectors[3]))
	for i, pair := range halves {
		asm.VMOVDQU64(paired[i].AsY(), to[pair[0]].Offset(offset))
		asm.VEXTRACTI64X4(operand.U8(1), paired[i], to[pair[1]].Offset(offset))
	}
}
