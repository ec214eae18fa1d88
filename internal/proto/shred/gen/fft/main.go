// Command fft writes the assembly of package fft: a few loops over rows of GF(2^16) symbols, for each instruction set.
// The package describes the rows and the tables.
package main

import (
	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	rowBytes    = 128
	lineBytes   = 64
	symbolBytes = 2
	// ahead is how many shreds early one is fetched. No processor foresees their order.
	ahead = 12
)

// symbols is the low bytes and the high bytes of as many symbols as a vector has bytes.
type symbols [2]reg.VecVirtual

// factor adds a multiple of some symbols to others.
type factor func(to, from symbols)

// vectors is an instruction set.
type vectors interface {
	name() string
	size() int
	vector() reg.VecVirtual
	move(from, to operand.Op)
	xor(a, b, to operand.Op)
	// regroup converts between a row and the bytes of a shred, where each 32 low bytes are followed by their 32 high bytes.
	regroup(s symbols) symbols
	// begin comes first in a function. It returns what makes the factor for a symbol in memory.
	begin() func(symbol operand.Mem) factor
}

// writer writes the functions for one instruction set.
type writer struct {
	vectors
	factorOf func(symbol operand.Mem) factor
}

func main() {
	asm.ConstraintExpr("!purego")
	for _, set := range []vectors{gfni{}, newAVX2()} {
		w := &writer{vectors: set}
		w.gather()
		w.scatter()
		w.addScaled()
		w.butterflies("forwardStage", "is one stage of the transform from coefficients to values", func(x, y symbols, twiddle factor) {
			twiddle(x, y)
			w.add(y, x)
		})
		w.butterflies("inverseStage", "undoes forwardStage", func(x, y symbols, twiddle factor) {
			w.add(y, x)
			twiddle(x, y)
		})
		w.addRows()
	}
	asm.Generate()
}

func (w *writer) gather() {
	w.function("gather", "func(rows *[128]byte, shreds **byte, weights *uint16, count, offset int)",
		"sets each of count rows to its weight times the 128 bytes at an offset of its shred, or to zero if that is nil.")
	w.eachShred(func(rowAt, shredAt operand.Mem, by factor) {
		product := w.zero()
		by(product, w.regroup(w.load(shredAt)))
		w.store(product, rowAt)
	}, func(rowAt operand.Mem) { w.store(w.zero(), rowAt) })
}

func (w *writer) scatter() {
	w.function("scatter", "func(rows *[128]byte, shreds **byte, weights *uint16, count, offset int)",
		"sets the 128 bytes at an offset of each shred to its weight times its row. It skips nil shreds.")
	w.eachShred(func(rowAt, shredAt operand.Mem, by factor) {
		product := w.zero()
		by(product, w.load(rowAt))
		w.store(w.regroup(product), shredAt)
	}, func(operand.Mem) {})
}

// eachShred is the loop of gather and scatter. It reads ahead pointers beyond the last.
func (w *writer) eachShred(body func(rowAt, shredAt operand.Mem, by factor), ifNil func(rowAt operand.Mem)) {
	rows, shreds, weights, offset := pointer("rows"), pointer("shreds"), pointer("weights"), parameter("offset")
	repeat("shred", parameter("count"), func() {
		shred := asm.GP64()
		shredAt := operand.Mem{Base: shred, Index: offset, Scale: 1}
		asm.MOVQ(shreds.Offset(8*ahead), shred)
		asm.TESTQ(shred, shred)
		asm.JZ(operand.LabelRef("fetched"))
		asm.PREFETCHT0(shredAt)
		asm.PREFETCHT0(shredAt.Offset(lineBytes))
		asm.Label("fetched")
		asm.MOVQ(shreds, shred)
		asm.TESTQ(shred, shred)
		asm.JZ(operand.LabelRef("absent"))
		weight := w.factorOf(weights)
		w.eachPart(func(at int) { body(rows.Offset(at), shredAt.Offset(at), weight) })
		asm.JMP(operand.LabelRef("next"))
		asm.Label("absent")
		w.eachPart(func(at int) { ifNil(rows.Offset(at)) })
		asm.Label("next")
		advance(rows, rowBytes)
		advance(shreds, 8)
		advance(weights, symbolBytes)
	})
	end()
}

func (w *writer) addScaled() {
	w.function("addScaled", "func(to, from *[128]byte, count int, by *uint16)", "adds a multiple of count rows to as many others.")
	to, from, by := pointer("to"), pointer("from"), w.factorOf(pointer("by"))
	repeat("row", parameter("count"), func() {
		w.eachPart(func(at int) {
			sum := w.load(to.Offset(at))
			by(sum, w.load(from.Offset(at)))
			w.store(sum, to.Offset(at))
		})
		advance(to, rowBytes)
		advance(from, rowBytes)
	})
	end()
}

func (w *writer) butterflies(name, doc string, butterfly func(x, y symbols, twiddle factor)) {
	w.function(name, "func(rows *[128]byte, groups, half int, twiddles *uint16)", doc+". Each group has two halves of half rows, and one twiddle.")
	rows, twiddles := pointer("rows"), pointer("twiddles")
	half, halfBytes := halfSizes()
	repeat("group", parameter("groups"), func() {
		twiddle := w.factorOf(twiddles)
		repeat("pair", half, func() {
			w.eachPart(func(at int) {
				lower, upper := rows.Offset(at), rows.Offset(at).Idx(halfBytes, 1)
				x, y := w.load(lower), w.load(upper)
				butterfly(x, y, twiddle)
				w.store(x, lower)
				w.store(y, upper)
			})
			advance(rows, rowBytes)
		})
		asm.ADDQ(halfBytes, rows.Base)
		advance(twiddles, symbolBytes)
	})
	end()
}

func (w *writer) addRows() {
	w.function("addRows", "func(to, from *[128]byte, groups, half int)", "adds the first half of each group of from to the first half of that group of to.")
	to, from := pointer("to"), pointer("from")
	half, halfBytes := halfSizes()
	repeat("group", parameter("groups"), func() {
		repeat("row", half, func() {
			w.eachPart(func(at int) {
				sum := w.load(to.Offset(at))
				w.add(sum, w.load(from.Offset(at)))
				w.store(sum, to.Offset(at))
			})
			advance(to, rowBytes)
			advance(from, rowBytes)
		})
		asm.ADDQ(halfBytes, to.Base)
		asm.ADDQ(halfBytes, from.Base)
	})
	end()
}

func (w *writer) function(name, signature, doc string) {
	asm.TEXT(name+w.name(), attr.NOSPLIT, signature)
	asm.Pragma("noescape")
	asm.Doc(name + w.name() + " " + doc)
	w.factorOf = w.begin()
}

// eachPart calls do with the offset of each of the parts of a row that two vectors hold.
func (w *writer) eachPart(do func(at int)) {
	for at := 0; at < rowBytes; at += 2 * w.size() {
		do(at)
	}
}

func (w *writer) load(from operand.Mem) (s symbols) {
	for i := range s {
		s[i] = w.vector()
		w.move(from.Offset(i*w.size()), s[i])
	}
	return s
}

func (w *writer) store(s symbols, to operand.Mem) {
	for i := range s {
		w.move(s[i], to.Offset(i*w.size()))
	}
}

func (w *writer) zero() (s symbols) {
	for i := range s {
		s[i] = w.vector()
		w.xor(s[i], s[i], s[i])
	}
	return s
}

func (w *writer) add(to, s symbols) {
	for i := range to {
		w.xor(s[i], to[i], to[i])
	}
}

func end() {
	asm.VZEROUPPER()
	asm.RET()
}

func parameter(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }

func pointer(name string) operand.Mem { return operand.Mem{Base: parameter(name)} }

func advance(p operand.Mem, bytes operand.U32) { asm.ADDQ(bytes, p.Base) }

// halfSizes returns the parameter half in rows and in bytes.
func halfSizes() (rows, bytes reg.Register) {
	rows, bytes = parameter("half"), asm.GP64()
	asm.IMUL3Q(operand.U32(rowBytes), rows, bytes)
	return rows, bytes
}

// repeat runs body count times, which must be at least once.
func repeat(label string, count reg.Register, body func()) {
	left := asm.GP64()
	asm.MOVQ(count, left)
	asm.Label(label)
	body()
	asm.DECQ(left)
	asm.JNZ(operand.LabelRef(label))
}

// lookUp returns what finds a symbol's two entries in one of the package's tables: those of its low and its high byte.
func lookUp(table string, entryBits operand.U8) func(symbol operand.Mem) [2]operand.Mem {
	base := asm.GP64()
	asm.LEAQ(operand.NewDataAddr(operand.Symbol{Name: "·" + table}, 0), base)
	return func(symbol operand.Mem) (entries [2]operand.Mem) {
		for i := range entries {
			at := asm.GP64()
			asm.MOVBQZX(symbol.Offset(i), at)
			asm.SHLQ(entryBits, at)
			asm.ADDQ(base, at)
			entries[i] = operand.Mem{Base: at, Disp: i << 8 << entryBits}
		}
		return entries
	}
}
