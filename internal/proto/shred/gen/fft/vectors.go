package main

import (
	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// gfni is AVX-512 with GFNI, which multiplies bytes by bit matrices.
type gfni struct{}

func (gfni) name() string             { return "GFNI" }
func (gfni) size() int                { return 64 }
func (gfni) vector() reg.VecVirtual   { return asm.ZMM() }
func (gfni) move(from, to operand.Op) { asm.VMOVDQU64(from, to) }
func (gfni) xor(a, b, to operand.Op)  { asm.VPXORQ(a, b, to) }

func (gfni) regroup(s symbols) symbols {
	const firstHalves, secondHalves = operand.U8(0x44), operand.U8(0xee)
	result := symbols{asm.ZMM(), asm.ZMM()}
	asm.VSHUFI64X2(firstHalves, s[1], s[0], result[0])
	asm.VSHUFI64X2(secondHalves, s[1], s[0], result[1])
	return result
}

func (gfni) begin() func(operand.Mem) factor {
	const xor3 = operand.U8(0x96) // the truth table with which VPTERNLOGQ adds three vectors
	find := lookUp("matrices", 5)
	return func(symbol operand.Mem) factor {
		var matrices [4]reg.VecVirtual
		entries := find(symbol)
		for i := range matrices {
			matrices[i] = asm.ZMM()
			asm.VPBROADCASTQ(entries[0].Offset(8*i), matrices[i])
			asm.VPXORQ_BCST(entries[1].Offset(8*i), matrices[i], matrices[i])
		}
		return func(to, from symbols) {
			for out := range to {
				terms := symbols{asm.ZMM(), asm.ZMM()}
				for in := range from {
					asm.VGF2P8AFFINEQB(operand.U8(0), matrices[2*in+out], from[in], terms[in])
				}
				asm.VPTERNLOGQ(xor3, terms[0], terms[1], to[out])
			}
		}
	}
}

// avx2 looks up what each four bits of a symbol add to the product.
type avx2 struct{ lowBits operand.Mem }

func newAVX2() avx2 {
	lowBits := asm.GLOBL("lowBits", attr.RODATA|attr.NOPTR)
	for i := range 4 {
		asm.DATA(8*i, operand.U64(0x0f0f0f0f0f0f0f0f))
	}
	return avx2{lowBits}
}

func (avx2) name() string              { return "AVX2" }
func (avx2) size() int                 { return 32 }
func (avx2) vector() reg.VecVirtual    { return asm.YMM() }
func (avx2) move(from, to operand.Op)  { asm.VMOVDQU(from, to) }
func (avx2) xor(a, b, to operand.Op)   { asm.VPXOR(a, b, to) }
func (avx2) regroup(s symbols) symbols { return s }

func (a avx2) begin() func(operand.Mem) factor {
	find, lowBits := lookUp("nibbleProducts", 7), asm.YMM()
	asm.VMOVDQU(a.lowBits, lowBits)
	return func(symbol operand.Mem) factor {
		var tables [8]reg.VecVirtual
		entries := find(symbol)
		for i := range tables {
			high := asm.YMM()
			tables[i] = asm.YMM()
			asm.VBROADCASTI128(entries[0].Offset(16*i), tables[i])
			asm.VBROADCASTI128(entries[1].Offset(16*i), high)
			asm.VPXOR(high, tables[i], tables[i])
		}
		return func(to, from symbols) {
			for place := range 4 {
				source, nibbles := from[place/2], asm.YMM()
				if place%2 == 1 {
					asm.VPSRLQ(operand.U8(4), source, nibbles)
					source = nibbles
				}
				asm.VPAND(lowBits, source, nibbles)
				for out := range to {
					term := asm.YMM()
					asm.VPSHUFB(nibbles, tables[2*place+out], term)
					asm.VPXOR(term, to[out], to[out])
				}
			}
		}
	}
}
