// Command sha16 writes the assembly of package sha16. It follows FIPS 180-4, section 6.2.2, with one
// message in each 32-bit lane of the AVX-512 registers.
package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	lanes      = 16
	rounds     = 64
	blockBytes = 64
)

// Truth tables for VPTERNLOGD, whose inputs are the last operand, the second last and the third last.
const (
	xor3     = operand.U8(0x96)
	choose   = operand.U8(0xca)
	majority = operand.U8(0xe8)
)

type vector = reg.VecVirtual

func main() {
	asm.ConstraintExpr("!purego")
	constants, byteSwap := roundConstants(), byteSwapMask()
	asm.TEXT("compress", attr.NOSPLIT, "func(state *[8][16]uint32, messages *[16]*byte, bytes int)")
	asm.Pragma("noescape")
	asm.Doc("compress feeds the same number of bytes from each message to its lane of state. bytes is a positive multiple of 64.")
	state := operand.Mem{Base: asm.Load(asm.Param("state"), asm.GP64())}
	messages := operand.Mem{Base: asm.Load(asm.Param("messages"), asm.GP64())}
	bytes := asm.Load(asm.Param("bytes"), asm.GP64())
	offset := asm.GP64()
	asm.XORQ(offset, offset)
	var working [8]vector
	for i := range working {
		working[i] = asm.ZMM()
		asm.VMOVDQU32(state.Offset(i*blockBytes), working[i])
	}

	asm.Label("block")
	words := loadWords(messages, offset, byteSwap)
	for t := range rounds {
		if t >= len(words) {
			schedule(&words, t)
		}
		working = round(working, words[t%len(words)], constants.Offset(4*t))
	}
	for i, v := range working {
		asm.VPADDD(state.Offset(i*blockBytes), v, v)
		asm.VMOVDQU32(v, state.Offset(i*blockBytes))
	}
	asm.ADDQ(operand.U8(blockBytes), offset)
	asm.CMPQ(offset, bytes)
	asm.JB(operand.LabelRef("block"))
	asm.VZEROUPPER()
	asm.RET()
	compressPair(constants, byteSwap)
	asm.Generate()
}

// roundConstants declares the first 32 bits of the fractions of the cube roots of the first 64 primes.
func roundConstants() operand.Mem {
	table := asm.GLOBL("roundConstants", attr.RODATA|attr.NOPTR)
	for t, n := 0, big.NewInt(2); t < rounds; n.Add(n, big.NewInt(1)) {
		if n.ProbablyPrime(0) {
			asm.DATA(4*t, operand.U32(cubeRoot(new(big.Int).Lsh(n, 3*32))))
			t++
		}
	}
	return table
}

// cubeRoot rounds down. The root must be below 2^40.
func cubeRoot(n *big.Int) (root int64) {
	for bit := int64(1) << 39; bit > 0; bit >>= 1 {
		if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(3), nil).Cmp(n) <= 0 {
			root |= bit
		}
	}
	return root
}

// byteSwapMask declares the shuffle that reverses the bytes of each word.
func byteSwapMask() operand.Mem {
	mask := asm.GLOBL("byteSwap", attr.RODATA|attr.NOPTR)
	for word := range lanes {
		asm.DATA(4*word, operand.U32(0x00010203+0x04040404*(word%4)))
	}
	return mask
}

// loadWords reads one block of each message, and returns vectors that each hold one word of every block.
func loadWords(messages operand.Mem, offset reg.Register, byteSwap operand.Mem) (rows [lanes]vector) {
	for i := range rows {
		message := asm.GP64()
		asm.MOVQ(messages.Offset(8*i), message)
		rows[i] = asm.ZMM()
		asm.VMOVDQU32(operand.Mem{Base: message, Index: offset, Scale: 1}, rows[i])
		asm.VPSHUFB(byteSwap, rows[i], rows[i])
	}
	// Transpose each square of four words by four rows, and then the arrangement of the squares.
	mix(&rows, 1, asm.VPUNPCKLDQ, asm.VPUNPCKHDQ)
	mix(&rows, 2, asm.VPUNPCKLQDQ, asm.VPUNPCKHQDQ)
	for i := 0; i < lanes; i += 4 {
		rows[i+1], rows[i+2] = rows[i+2], rows[i+1]
	}
	mix(&rows, 4, quarters(0x88), quarters(0xdd))
	mix(&rows, 8, quarters(0x88), quarters(0xdd))
	return rows
}

type instruction func(...operand.Op)

// quarters returns a shuffle that takes two 128-bit quarters from each of two vectors.
func quarters(which operand.U8) instruction {
	return func(ops ...operand.Op) { asm.VSHUFI32X4(which, ops[0], ops[1], ops[2]) }
}

// mix replaces each two rows that lie a distance apart by two shuffles of them.
func mix(rows *[lanes]vector, distance int, first, second instruction) {
	for i := range rows {
		if i&distance == 0 {
			a, b := rows[i], rows[i+distance]
			rows[i], rows[i+distance] = asm.ZMM(), asm.ZMM()
			first(b, a, rows[i])
			second(b, a, rows[i+distance])
		}
	}
}

// sigma returns the XOR of two rotations of x and of a third rotation or shift.
func sigma(x vector, first, second operand.U8, last instruction, third operand.U8) vector {
	a, b, c := asm.ZMM(), asm.ZMM(), asm.ZMM()
	asm.VPRORD(first, x, a)
	asm.VPRORD(second, x, b)
	last(third, x, c)
	asm.VPTERNLOGD(xor3, c, b, a)
	return a
}

func bitwise(table operand.U8, x, y, z vector) vector {
	result := asm.ZMM()
	asm.VMOVDQA32(x, result)
	asm.VPTERNLOGD(table, z, y, result)
	return result
}

func add(term, to vector) { asm.VPADDD(term, to, to) }

// schedule puts word t in the place of word t-16.
func schedule(words *[lanes]vector, t int) {
	back := func(n int) vector { return words[(t-n)%len(words)] }
	add(sigma(back(15), 7, 18, asm.VPSRLD, 3), back(16))
	add(back(7), back(16))
	add(sigma(back(2), 17, 19, asm.VPSRLD, 10), back(16))
}

// round renames the working variables instead of moving them. After eight rounds each has its own name again.
func round(working [8]vector, word vector, constant operand.Mem) [8]vector {
	a, b, c, d, e, f, g, h := working[0], working[1], working[2], working[3], working[4], working[5], working[6], working[7]
	asm.VPADDD_BCST(constant, h, h)
	add(word, h)
	add(bitwise(choose, e, f, g), h)
	add(sigma(e, 6, 11, asm.VPRORD, 25), h)
	add(h, d)
	add(bitwise(majority, a, b, c), h)
	add(sigma(a, 2, 13, asm.VPRORD, 22), h)
	return [8]vector{h, a, b, c, d, e, f, g}
}
