// Command gen writes the assembly of package ifma. It is a module of its own, so that programs which
// import Larkcast do not depend on avo. Run it with go generate ./internal/proto/ifma.
//
// limb.go has the instructions and the proof that none overflows, field.go
// the arithmetic modulo 2^255-19, and curve.go the points. ../kernel.go says what each function does.
package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	lanes      = 8
	wordSize   = 8
	vectorSize = lanes * wordSize
)

func main() {
	asm.ConstraintExpr("amd64,!purego")
	emitElementwise("mulElements", mul)
	emitElementwise("addElements", add)
	emitElementwise("subElements", sub)
	emitSquareElements()
	emitReduceElements()
	emitAddPoints()
	emitDoublePoint()
	emitLoadRow()
	emitFillBuckets()
	emitHashBlock()
	asm.Generate()
}

// begin starts a function. The signature gives only names and sizes: go vet compares them with ../kernel.go.
func begin(name, parameters string) {
	asm.TEXT(name, 0, "func("+parameters+")")
}

func end() {
	asm.VZEROUPPER()
	asm.RET()
}

func parameter(name string) reg.Register {
	return asm.Load(asm.Param(name), asm.GP64())
}

func pointer(name string) operand.Mem {
	return operand.Mem{Base: parameter(name)}
}

// repeat runs body count times, which must be once or more. It counts the register down.
func repeat(label string, count reg.Register, body func()) {
	asm.Label(label)
	body()
	asm.DECQ(count)
	asm.JNZ(operand.LabelRef(label))
}

func advance(size int, pointers ...operand.Mem) {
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

func constant(value uint64) operand.Mem {
	return table(fmt.Sprintf("const_%x", value), value)
}

// stack is a function's scratch memory, aligned so that no vector straddles two cache lines.
type stack struct {
	next operand.Mem
	left int
}

func newStack(size int) *stack {
	base := asm.GP64()
	asm.LEAQ(asm.AllocLocal(size+vectorSize).Offset(vectorSize-1), base)
	asm.ANDQ(operand.I8(-vectorSize), base)
	return &stack{next: operand.Mem{Base: base}, left: size}
}

func (s *stack) take(size int) operand.Mem {
	require(size <= s.left, "the stack frame is too small")
	at := s.next
	s.next = at.Offset(size)
	s.left -= size
	return at
}

// refusal is what require panics with.
type refusal string

// require stops the generator, so that nothing is emitted.
func require(holds bool, format string, args ...any) {
	if !holds {
		panic(refusal(fmt.Sprintf(format, args...)))
	}
}
