package main

import (
	"math/big"
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// SHA-512 as in FIPS 180-4, section 6.4, with one message in each lane. All sums are modulo 2^64.

const (
	rounds     = 80
	blockWords = 16
	// textSize is the distance between two lanes' messages. It is also in ../hash.go.
	textSize = 1280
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

// bitwise is the functions of FIPS 180-4, section 4.1.3.
type bitwise struct {
	choose, majority func(x, y, z *vector) *vector
	// sigma returns the exclusive or of x rotated right by a, rotated by b, and shifted or rotated by c.
	sigma func(x *vector, a, b, c operand.U8, last motion) *vector
}

type motion bool

const (
	shift  motion = false
	rotate motion = true
)

func wrappingSum(sum *vector, terms ...*vector) *vector {
	for _, term := range terms {
		sum = do(asm.VPADDQ, symmetric, term, sum)
	}
	return sum
}

func emitHashBlock() {
	function("hashBlock", "state, text, active *byte", func() {
		saved, texts := elements("state"), spaced(pointer("text", textSize), textSize)
		active := elements("active")
		constants := table("round_constants", roundConstants()...)

		var w [rounds]*vector
		bigEndian := loadVector(table("byte_swap", slices.Repeat([]uint64{0x0001020304050607, 0x08090a0b0c0d0e0f}, lanes/2)...))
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
				w[t] = wrappingSum(w[t-16], w[t-7], cpu.sigma(w[t-15], 1, 8, 7, shift), cpu.sigma(w[t-2], 19, 61, 6, shift))
			}
			a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
			t1 := wrappingSum(h, do(with(constants.Offset(t*wordSize), asm.VPBROADCASTQ), 0), w[t])
			t1 = wrappingSum(t1, cpu.choose(e, f, g), cpu.sigma(e, 14, 18, 41, rotate))
			t2 := wrappingSum(cpu.majority(a, b, c), cpu.sigma(a, 28, 34, 39, rotate))
			state = [8]*vector{wrappingSum(t1, t2), a, b, c, wrappingSum(d, t1), e, f, g}
		}
		inUse := cpu.whereNegative(loadVector(active))
		for i, word := range state {
			at := saved.Offset(i * limbSize)
			old := loadVector(at)
			storeVector(inUse(wrappingSum(word, old), old), at)
		}
	})
}
