package main

import (
	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const vectorBytes = 16

// chain is one message on its way through the SHA instructions.
type chain struct {
	message operand.Mem
	state   [2]vector // as the instructions want it: F, E, B, A and H, G, D, C
	words   [4]vector
}

// compressPair writes the function for processors with the SHA instructions. Each takes several cycles, in which the other message can use the unit.
func compressPair(constants, byteSwap operand.Mem) {
	asm.TEXT("compressPair", attr.NOSPLIT, "func(state *[2][8]uint32, first, second *byte, bytes int)")
	asm.Pragma("noescape")
	asm.Doc("compressPair is compress for two messages. Each state has its words in the order F, E, B, A, H, G, D, C.")
	state := operand.Mem{Base: asm.Load(asm.Param("state"), asm.GP64())}
	left := asm.Load(asm.Param("bytes"), asm.GP64())
	var chains [2]chain
	eachState := func(do func(v vector, saved operand.Mem)) {
		for i := range chains {
			for j, v := range chains[i].state {
				do(v, state.Offset((2*i+j)*vectorBytes))
			}
		}
	}
	for i, name := range []string{"first", "second"} {
		chains[i] = chain{message: operand.Mem{Base: asm.Load(asm.Param(name), asm.GP64())}, state: [2]vector{asm.XMM(), asm.XMM()}}
	}
	eachState(func(v vector, saved operand.Mem) { asm.VMOVDQU(saved, v) })

	asm.Label("block")
	for step := range rounds / 4 {
		for i := range chains {
			chains[i].fourRounds(step, constants, byteSwap)
		}
	}
	eachState(func(v vector, saved operand.Mem) {
		asm.VPADDD(saved, v, v)
		asm.VMOVDQU(v, saved)
	})
	for i := range chains {
		asm.ADDQ(operand.U8(blockBytes), chains[i].message.Base)
	}
	asm.SUBQ(operand.U8(blockBytes), left)
	asm.JNZ(operand.LabelRef("block"))
	asm.RET()
}

func (c *chain) fourRounds(step int, constants, byteSwap operand.Mem) {
	back := func(n int) vector { return c.words[(step+4-n)%4] }
	if step < len(c.words) {
		c.words[step] = asm.XMM()
		asm.VMOVDQU(c.message.Offset(step*vectorBytes), back(0))
		asm.VPSHUFB(byteSwap, back(0), back(0))
	} else {
		sevenBack := asm.XMM()
		asm.SHA256MSG1(back(3), back(0))
		asm.VPALIGNR(operand.U8(4), back(2), back(1), sevenBack)
		asm.VPADDD(sevenBack, back(0), back(0))
		asm.SHA256MSG2(back(1), back(0))
	}
	const upperHalf = operand.U8(0x0e)
	asm.VPADDD(constants.Offset(step*vectorBytes), back(0), reg.X0)
	asm.SHA256RNDS2(reg.X0, c.state[0], c.state[1])
	asm.VPSHUFD(upperHalf, reg.X0, reg.X0)
	asm.SHA256RNDS2(reg.X0, c.state[1], c.state[0])
}
