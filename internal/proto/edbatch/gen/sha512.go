package main

import (
	"math/big"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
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

func logic(truth operand.U8, x, y, z *vector) *vector {
	return do(with(truth, asm.VPTERNLOGQ), overwrites, z, y, x)
}

// sigma returns the exclusive or of x rotated by a, rotated by b, and shifted or rotated by c.
func sigma(x *vector, a, b, c operand.U8, last instruction) *vector {
	return logic(xor3, do(with(a, asm.VPRORQ), 0, x), do(with(b, asm.VPRORQ), 0, x), do(with(c, last), 0, x))
}

func wrappingSum(sum *vector, terms ...*vector) *vector {
	for _, term := range terms {
		sum = do(asm.VPADDQ, symmetric, term, sum)
	}
	return sum
}

func emitHashBlock() {
	function("hashBlock", "state, text *byte, active uint64", func() {
		saved, texts := pointer("state", 0), spaced(pointer("text", 0), textSize)
		active := asm.K()
		asm.KMOVQ(parameter("active"), active)
		constants := table("round_constants", roundConstants()...)

		var w [rounds]*vector
		bigEndian := do(with(table("byte_swap", 0x0001020304050607, 0x08090a0b0c0d0e0f), asm.VBROADCASTI64X2), 0)
		for first := 0; first < blockWords; first += quad {
			for i, word := range cpu.gather(texts, first*wordSize) {
				w[first+i] = do(asm.VPSHUFB, 0, bigEndian, word)
			}
		}
		var state [8]*vector
		for i := range state {
			state[i] = loadVector(saved.Offset(i * limbSize))
		}
		for t := range rounds {
			if t >= blockWords {
				w[t] = wrappingSum(w[t-16], w[t-7], sigma(w[t-15], 1, 8, 7, asm.VPSRLQ), sigma(w[t-2], 19, 61, 6, asm.VPSRLQ))
			}
			a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
			t1 := do(with(constants.Offset(t*wordSize), asm.VPADDQ_BCST), 0, h)
			t1 = wrappingSum(t1, w[t], logic(choose, e, f, g), sigma(e, 14, 18, 41, asm.VPRORQ))
			t2 := wrappingSum(logic(majority, a, b, c), sigma(a, 28, 34, 39, asm.VPRORQ))
			state = [8]*vector{wrappingSum(t1, t2), a, b, c, wrappingSum(d, t1), e, f, g}
		}
		for i, word := range state {
			at := saved.Offset(i * limbSize)
			do(func(in ...operand.Op) { asm.VMOVDQU64(in[0], active, at) }, noOutput, wrappingSum(word, loadVector(at)))
		}
	})
}
