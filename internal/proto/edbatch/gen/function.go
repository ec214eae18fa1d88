package main

import (
	"fmt"
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// current is the function that is being written.
var current struct {
	// stack is its next unused memory, which is aligned so that no vector straddles two cache lines.
	stack operand.Mem
	// firstLane is the lane at which this pass begins. It is nil if one pass does all lanes.
	firstLane reg.Register
}

// function writes a function. If a register holds only four lanes, the body runs twice. The parameters
// give only names and sizes: go vet compares them with the Go declarations.
func function(name, parameters string, body func()) {
	asm.TEXT(name+cpu.name, 0, "func("+parameters+")")
	current.stack = operand.Mem{Base: asm.GP64()}
	asm.LEAQ(asm.AllocLocal(cacheLine).Offset(cacheLine-1), current.stack.Base)
	asm.ANDQ(operand.I8(-cacheLine), current.stack.Base)
	current.firstLane = nil
	if cpu.width() < lanes {
		current.firstLane = asm.GP64()
		asm.MOVQ(operand.U32(0), current.firstLane)
		asm.Label("pass")
	}
	body()
	flush()
	if current.firstLane != nil {
		asm.ADDQ(operand.U8(cpu.width()), current.firstLane)
		asm.CMPQ(current.firstLane, operand.U8(lanes))
		asm.JNE(operand.LabelRef("pass"))
	}
	asm.VZEROUPPER()
	asm.RET()
}

// local returns memory on the stack.
func local(size int) operand.Mem {
	asm.AllocLocal(size)
	at := current.stack
	current.stack = at.Offset(size)
	return at
}

func parameter(name string) reg.Register {
	flush()
	return asm.Load(asm.Param(name), asm.GP64())
}

// pointer loads a parameter, and moves it on to this pass's first lane.
func pointer(name string, bytesPerLane int) operand.Mem {
	at := parameter(name)
	if current.firstLane != nil && bytesPerLane > 0 {
		skip := asm.GP64()
		asm.IMUL3Q(operand.U32(bytesPerLane), current.firstLane, skip)
		asm.ADDQ(skip, at)
	}
	return operand.Mem{Base: at}
}

// elements loads a parameter that points to elements or points.
func elements(name string) operand.Mem { return pointer(name, wordSize) }

// spaced returns an address for each lane of a register, stride bytes apart.
func spaced(first operand.Mem, stride int) (out []operand.Mem) {
	for lane := range cpu.width() {
		out = append(out, first.Offset(lane*stride))
	}
	return out
}

// repeat runs body count times, which must be once or more. It counts the register down.
func repeat(label string, count reg.Register, body func()) {
	flush()
	asm.Label(label)
	body()
	flush()
	asm.DECQ(count)
	asm.JNZ(operand.LabelRef(label))
}

func advance(size int, pointers ...operand.Mem) {
	flush()
	for _, p := range pointers {
		asm.ADDQ(operand.U32(size), p.Base)
	}
}

var tables = map[string]operand.Mem{}

// table returns read-only words. Tables of one name are emitted once.
func table(name string, words ...uint64) operand.Mem {
	at, known := tables[name]
	if known {
		return at
	}
	at = asm.GLOBL(name, asm.RODATA|asm.NOPTR)
	for i, word := range words {
		asm.DATA(i*wordSize, operand.U64(word))
	}
	tables[name] = at
	return at
}

func everyLane(value uint64) *vector {
	return stored(table(fmt.Sprintf("const_%x", value), slices.Repeat([]uint64{value}, lanes)...))
}
