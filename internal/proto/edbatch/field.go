//go:build amd64 && !purego

package edbatch

import "encoding/binary"

// chunkSize is how many votes, or keys, are prepared at a time. Their data stays in the first-level cache.
const chunkSize = 64

var (
	one      = residue{1}
	minusOne = residue{limbMask - 19, limbMask, limbMask, limbMask, limbMask}
	// curveD is -121665/121666, and rootOfMinusOne is 2^((p-1)/4).
	curveD         = residue{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff}
	twiceCurveD    = residue{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff}
	rootOfMinusOne = residue{0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d}

	ones, ds, twoDs = filledWith(&one), filledWith(&curveD), filledWith(&twiceCurveD)
)

// residueOf reads 255 bits, least significant first. The result may be p or a little more.
func residueOf(b *[32]byte) residue {
	le := binary.LittleEndian
	return residue{
		le.Uint64(b[0:]) & limbMask,
		le.Uint64(b[6:]) >> 3 & limbMask,
		le.Uint64(b[12:]) >> 6 & limbMask,
		le.Uint64(b[19:]) >> 1 & limbMask,
		le.Uint64(b[24:]) >> 12 & limbMask,
	}
}

// column has a number for each vote of a chunk.
type column [chunkSize / lanes]element

func filledWith(r *residue) *column {
	c := new(column)
	for i := range chunkSize {
		c.set(i, r)
	}
	return c
}

func (c *column) set(i int, r *residue) {
	e, lane := &c[uint(i)/lanes], uint(i)%lanes
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = r[0], r[1], r[2], r[3], r[4]
}

func (c *column) get(i int, r *residue) {
	e, lane := &c[uint(i)/lanes], uint(i)%lanes
	r[0], r[1], r[2], r[3], r[4] = e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]
}

// isZero needs a reduced column.
func (c *column) isZero(i int) bool {
	e, lane := &c[uint(i)/lanes], uint(i)%lanes
	return e[0][lane]|e[1][lane]|e[2][lane]|e[3][lane]|e[4][lane] == 0
}

// parity needs a reduced column.
func (c *column) parity(i int) byte {
	return byte(c[uint(i)/lanes][0][uint(i)%lanes] & 1)
}

// field does arithmetic modulo p on that many elements at the start of columns. Lanes that no vote
// uses hold old numbers, which are within the bounds too and affect no other lane.
type field int

func fieldFor(numbers int) field { return field((numbers + lanes - 1) / lanes) }

func (f field) mul(out, a, b *column) { asm.mulElements(&out[0], &a[0], &b[0], int(f)) }
func (f field) add(out, a, b *column) { asm.addElements(&out[0], &a[0], &b[0], int(f)) }
func (f field) sub(out, a, b *column) { asm.subElements(&out[0], &a[0], &b[0], int(f)) }

func (f field) square(out, a *column, times int) { asm.squareElements(&out[0], &a[0], int(f), times) }

func (f field) reduce(a *column) { asm.reduceElements(&a[0], (*looseElement)(&a[0]), int(f)) }

// power sets out to a^((p-5)/8), which is a^(2^252-3). All of its columns must be distinct.
func (f field) power(out, a *column, scratch *[2]column) {
	// Call a^(2^k-1) "k ones". From j ones and k ones, append makes j+k ones.
	short, long := &scratch[0], &scratch[1]
	appendOnes := func(to, jOnes, kOnes *column, k int) {
		f.square(out, jOnes, k)
		f.mul(to, out, kOnes)
	}
	appendOnes(short, a, a, 1)         // 2
	appendOnes(short, short, short, 2) // 4
	appendOnes(short, short, a, 1)     // 5
	appendOnes(short, short, short, 5) // 10
	appendOnes(long, short, short, 10) // 20
	appendOnes(long, long, long, 20)   // 40
	appendOnes(short, long, short, 10) // 50
	appendOnes(long, short, short, 50) // 100
	appendOnes(long, long, long, 100)  // 200
	appendOnes(long, long, short, 50)  // 250
	f.square(out, long, 2)             // 2^252-4
	f.mul(out, out, a)
}

// invert sets out to a^(p-2), which is (a^(2^252-3))^8 * a^3. All of its columns must be distinct.
func (f field) invert(out, a *column, scratch *[2]column) {
	f.power(out, a, scratch)
	f.square(out, out, 3)
	for range 3 {
		f.mul(out, out, a)
	}
}
