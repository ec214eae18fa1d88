package main

import (
	"math/big"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// SHA-512 as in FIPS 180-4, section 6.4, with one message in each lane. All sums are modulo 2^64.

const (
	rounds     = 80
	blockWords = 16
	// textSize is the distance between two lanes' messages. It is also in ../hash.go.
	textSize = 1280

	// Truth tables for VPTERNLOGQ.
	xor3     = operand.U8(0x96)
	choose   = operand.U8(0xca)
	majority = operand.U8(0xe8)
)

// roundConstants returns the first 64 fractional bits of the cube roots of the first 80 primes.
func roundConstants() (out []uint64) {
	for n := int64(2); len(out) < rounds; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		cube := new(big.Int).Lsh(big.NewInt(n), 3*64)
		root := new(big.Int)
		for bit := cube.BitLen() / 3; bit >= 0; bit-- {
			root.SetBit(root, bit, 1)
			if new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(cube) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		out = append(out, root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return out
}

// sigma returns the exclusive or of x rotated by a, rotated by b, and shifted or rotated by c.
func sigma(x reg.VecVirtual, a, b, c operand.U8, last func(...operand.Op)) reg.VecVirtual {
	first, second, third := asm.ZMM(), asm.ZMM(), asm.ZMM()
	asm.VPRORQ(a, x, first)
	asm.VPRORQ(b, x, second)
	last(c, x, third)
	asm.VPTERNLOGQ(xor3, third, second, first)
	return first
}

func logic(truth operand.U8, x, y, z reg.VecVirtual) reg.VecVirtual {
	out := asm.ZMM()
	asm.VMOVDQA64(x, out)
	asm.VPTERNLOGQ(truth, z, y, out)
	return out
}

func accumulate(sum reg.VecVirtual, terms ...reg.VecVirtual) {
	for _, term := range terms {
		asm.VPADDQ(term, sum, sum)
	}
}

// sixteenRounds leaves every variable in the register that it began in. With extend, it also replaces
// the schedule w with that of the next sixteen rounds.
func sixteenRounds(state [8]reg.VecVirtual, w [blockWords]reg.VecVirtual, constants operand.Mem, extend bool) {
	for t := range blockWords {
		a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
		asm.VPADDQ_BCST(constants.Offset(t*wordSize), h, h)
		accumulate(h, w[t], logic(choose, e, f, g), sigma(e, 14, 18, 41, asm.VPRORQ))
		accumulate(d, h)
		accumulate(h, logic(majority, a, b, c), sigma(a, 28, 34, 39, asm.VPRORQ))
		state = [8]reg.VecVirtual{h, a, b, c, d, e, f, g}
		if extend {
			ahead := func(i int) reg.VecVirtual { return w[(t+i)%blockWords] }
			accumulate(w[t], ahead(9), sigma(ahead(1), 1, 8, 7, asm.VPSRLQ), sigma(ahead(14), 19, 61, 6, asm.VPSRLQ))
		}
	}
}

func emitHashBlock() {
	begin("hashBlock", "state, text *byte, active uint64")
	bigEndian := asm.ZMM()
	asm.VBROADCASTI64X2(table("byte_swap", 0x0001020304050607, 0x08090a0b0c0d0e0f), bigEndian)
	texts := spaced(pointer("text"), textSize)
	var w [blockWords]reg.VecVirtual
	for first := 0; first < blockWords; first += quad {
		for i, word := range gather(texts, first*wordSize) {
			asm.VPSHUFB(bigEndian, word, word)
			w[first+i] = word
		}
	}
	saved := pointer("state")
	var state [8]reg.VecVirtual
	for i := range state {
		state[i] = asm.ZMM()
		asm.VMOVDQU64(saved.Offset(i*vectorSize), state[i])
	}

	constants, count := operand.Mem{Base: asm.GP64()}, asm.GP64()
	asm.LEAQ(table("round_constants", roundConstants()...), constants.Base)
	asm.MOVQ(operand.U32(rounds/blockWords-1), count)
	repeat("rounds", count, func() {
		sixteenRounds(state, w, constants, true)
		advance(blockWords*wordSize, constants)
	})
	sixteenRounds(state, w, constants, false)

	active := asm.K()
	asm.KMOVQ(parameter("active"), active)
	for i := range state {
		asm.VPADDQ(saved.Offset(i*vectorSize), state[i], state[i])
		asm.VMOVDQU64(state[i], active, saved.Offset(i*vectorSize))
	}
	end()
}
