// Command gfni writes the assembly of package gfni: a few loops over rows of GF(2^16) symbols.
// The package describes the types row and factor.
package main

import (
	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	vectorBytes = 64
	rowBytes    = 2 * vectorBytes
	factorBytes = 4 * 8
	// xor3 is the truth table with which VPTERNLOGQ adds three vectors.
	xor3 = operand.U8(0x96)
	// With these, VSHUFI64X2 joins the first halves of two vectors, or their second halves.
	firstHalves, secondHalves = operand.U8(0x44), operand.U8(0xee)
)

// row is the low bytes and the high bytes of 64 symbols.
type row [2]reg.VecVirtual

// factor has the bit matrix by which each byte of a symbol, first index, adds to each byte of the product.
type factor [2][2]reg.VecVirtual

func main() {
	asm.ConstraintExpr("!purego")
	gather()
	scatter()
	addScaled()
	butterflies("forwardStage", "is one stage of the transform from coefficients to values", func(x, y row, twiddle factor) {
		addProduct(x, y, twiddle)
		add(y, x)
	})
	butterflies("inverseStage", "undoes forwardStage", func(x, y row, twiddle factor) {
		add(y, x)
		addProduct(x, y, twiddle)
	})
	addUpperHalves()
	asm.Generate()
}

func gather() {
	function("gather", "func(rows *[128]byte, shreds **byte, factors *[4]uint64, count, offset int)",
		"sets each of count rows to its factor times the 128 bytes at an offset of its shred, or to zero if that is nil.")
	eachShred(func(rowAt, shredAt operand.Mem, by factor) {
		asm.PREFETCHT1(shredAt.Offset(rowBytes)) // for the next call. No processor foresees this order
		asm.PREFETCHT1(shredAt.Offset(rowBytes + vectorBytes))
		store(product(regroup(load(shredAt)), by), rowAt)
	}, func(rowAt operand.Mem) {
		zero := asm.ZMM()
		asm.VPXORQ(zero, zero, zero)
		store(row{zero, zero}, rowAt)
	})
}

func scatter() {
	function("scatter", "func(rows *[128]byte, shreds **byte, factors *[4]uint64, count, offset int)",
		"sets the 128 bytes at an offset of each shred to its factor times its row. It skips nil shreds.")
	eachShred(func(rowAt, shredAt operand.Mem, by factor) {
		store(regroup(product(load(rowAt), by)), shredAt)
	}, func(operand.Mem) {})
}

// eachShred is the loop of gather and scatter.
func eachShred(body func(rowAt, shredAt operand.Mem, by factor), ifNil func(rowAt operand.Mem)) {
	rows, shreds, factors, offset := pointer("rows"), pointer("shreds"), pointer("factors"), parameter("offset")
	repeat("shred", parameter("count"), func() {
		shred := asm.GP64()
		asm.MOVQ(shreds, shred)
		asm.TESTQ(shred, shred)
		asm.JZ(operand.LabelRef("absent"))
		body(rows, operand.Mem{Base: shred, Index: offset, Scale: 1}, loadFactor(factors))
		asm.JMP(operand.LabelRef("next"))
		asm.Label("absent")
		ifNil(rows)
		asm.Label("next")
		advance(rows, rowBytes)
		advance(shreds, 8)
		advance(factors, factorBytes)
	})
	end()
}

func addScaled() {
	function("addScaled", "func(to, from *[128]byte, count int, by *[4]uint64)", "adds a multiple of count rows to as many others.")
	to, from, by := pointer("to"), pointer("from"), loadFactor(pointer("by"))
	repeat("row", parameter("count"), func() {
		sum := load(to)
		addProduct(sum, load(from), by)
		store(sum, to)
		advance(to, rowBytes)
		advance(from, rowBytes)
	})
	end()
}

func butterflies(name, doc string, butterfly func(x, y row, twiddle factor)) {
	function(name, "func(rows *[128]byte, groups, half int, twiddles *[4]uint64)",
		doc+". Each group has two halves of half rows, and one twiddle.")
	rows, twiddles := pointer("rows"), pointer("twiddles")
	half, halfBytes := halfSizes()
	repeat("group", parameter("groups"), func() {
		twiddle := loadFactor(twiddles)
		repeat("pair", half, func() {
			x, y := load(rows), load(rows.Idx(halfBytes, 1))
			butterfly(x, y, twiddle)
			store(x, rows)
			store(y, rows.Idx(halfBytes, 1))
			advance(rows, rowBytes)
		})
		asm.ADDQ(halfBytes, rows.Base)
		advance(twiddles, factorBytes)
	})
	end()
}

func addUpperHalves() {
	function("addUpperHalves", "func(to, from *[128]byte, groups, half int)",
		"adds the upper half of each group of from to the lower half of that group of to.")
	to, from := pointer("to"), pointer("from")
	half, halfBytes := halfSizes()
	repeat("group", parameter("groups"), func() {
		asm.ADDQ(halfBytes, from.Base)
		repeat("row", half, func() {
			sum := load(to)
			add(sum, load(from))
			store(sum, to)
			advance(to, rowBytes)
			advance(from, rowBytes)
		})
		asm.ADDQ(halfBytes, to.Base)
	})
	end()
}

func function(name, signature, doc string) {
	asm.TEXT(name, attr.NOSPLIT, signature)
	asm.Pragma("noescape")
	asm.Doc(name + " " + doc)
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

func load(from operand.Mem) (r row) {
	for i := range r {
		r[i] = asm.ZMM()
		asm.VMOVDQU64(from.Offset(i*vectorBytes), r[i])
	}
	return r
}

func store(r row, to operand.Mem) {
	for i := range r {
		asm.VMOVDQU64(r[i], to.Offset(i*vectorBytes))
	}
}

func loadFactor(from operand.Mem) (f factor) {
	for in := range f {
		for out := range f[in] {
			f[in][out] = asm.ZMM()
			asm.VPBROADCASTQ(from.Offset(8*(2*in+out)), f[in][out])
		}
	}
	return f
}

// regroup converts between a row and the bytes of a shred, where each 32 low bytes are followed by their 32 high bytes.
func regroup(r row) row {
	result := row{asm.ZMM(), asm.ZMM()}
	asm.VSHUFI64X2(firstHalves, r[1], r[0], result[0])
	asm.VSHUFI64X2(secondHalves, r[1], r[0], result[1])
	return result
}

func add(to, r row) {
	for i := range to {
		asm.VPXORQ(r[i], to[i], to[i])
	}
}

// term returns what one byte of each symbol adds to the product.
func term(r row, by factor, in int) (t row) {
	for out := range t {
		t[out] = asm.ZMM()
		asm.VGF2P8AFFINEQB(operand.U8(0), by[in][out], r[in], t[out])
	}
	return t
}

func product(r row, by factor) row {
	sum := term(r, by, 0)
	add(sum, term(r, by, 1))
	return sum
}

func addProduct(to, r row, by factor) {
	low, high := term(r, by, 0), term(r, by, 1)
	for i := range to {
		asm.VPTERNLOGQ(xor3, low[i], high[i], to[i])
	}
}
