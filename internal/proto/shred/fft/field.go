package fft

import (
	"math/bits"
	"sync"
)

// symbol is an element of GF(2^16), built as GF(2^8)[u]/(u² + u + alpha). The low byte is the constant term.
type symbol = uint16

const (
	bytePolynomial = 0x11d
	alpha          = 0x20
	// The powers of generator are all the order symbols that are not zero.
	generator = 0x104
	order     = 1<<16 - 1
)

// cantorBasis spans GF(2^8). Followed by u times itself, it spans the points at which the code is evaluated.
var cantorBasis = [8]symbol{0x01, 0xd7, 0x4e, 0x0a, 0xc5, 0x48, 0x09, 0xfa}

// The assembly multiplies by a symbol with the sum of two entries of one of these tables: that of its low byte, in the
// first half, and that of its high byte. theField fills them.
var (
	// Part 2*in+out of an entry is the bit matrix, in the form that GF2P8AFFINEQB takes, by which
	// byte in of the other symbol adds to byte out of the product.
	matrices [2][256][4]uint64
	// Part 2*in+out of an entry is what each value of nibble in of the other symbol adds to byte out of the product.
	nibbleProducts [2][256][8][16]byte
)

// point returns the symbol at which the code is evaluated for a position. The XOR of two positions has the sum of their points.
func point(position int) (sum symbol) {
	for ; position != 0; position &= position - 1 {
		bit := bits.TrailingZeros(uint(position))
		sum ^= cantorBasis[bit%8] << (bit / 8 * 8)
	}
	return sum
}

func multiplyBytes(a, b symbol) (product symbol) {
	for ; b != 0; b >>= 1 {
		product ^= a * (b & 1)
		a = a<<1 ^ bytePolynomial*(a>>7)
	}
	return product
}

// multiply is slow, and only for making tables.
func multiply(a, b symbol) symbol {
	low, high := multiplyBytes(a&0xff, b&0xff), multiplyBytes(a>>8, b>>8)
	cross := multiplyBytes(a&0xff, b>>8) ^ multiplyBytes(a>>8, b&0xff)
	return low ^ multiplyBytes(high, alpha) ^ (cross^high)<<8
}

// field has the tables for the few symbols that are worked on one at a time.
type field struct {
	exp [order]symbol
	log [order + 1]uint16 // with 0 for zero, which leaves it out of a product
	// vanishing[s][b] is vanish(s, 1<<b).
	vanishing [16][16]symbol
}

var theField = sync.OnceValue(func() *field {
	f := new(field)
	var timesGenerator [2][256]symbol
	for half := range 2 {
		for b := range symbol(256) {
			timesGenerator[half][b] = multiply(b<<(8*half), generator)
			matrices[half][b], nibbleProducts[half][b] = entriesOf(b << (8 * half))
		}
	}
	power := symbol(1)
	for i := range f.exp {
		f.exp[i], f.log[power] = power, uint16(i)
		power = timesGenerator[0][power&0xff] ^ timesGenerator[1][power>>8]
	}
	for bit := range 16 {
		value := point(1 << bit)
		for stage := range f.vanishing {
			f.vanishing[stage][bit] = value
			value ^= multiply(value, value) // in this basis, each of the polynomials is x² + x of the last
		}
	}
	return f
})

func entriesOf(by symbol) (matrices [4]uint64, nibbles [8][16]byte) {
	for in := range 16 {
		product := multiply(1<<in, by)
		for out := range 16 {
			matrices[in/8*2+out/8] |= uint64(product>>out&1) << (8*(7-out%8) + in%8)
		}
		for out := range 2 {
			products, bit := &nibbles[in/4*2+out], 1<<(in%4)
			for lower := range bit {
				products[bit+lower] = products[lower] ^ byte(product>>(8*out))
			}
		}
	}
	return matrices, nibbles
}

// power returns a power of the generator, which may be negative.
func (f *field) power(exponent int64) symbol { return f.exp[(exponent%order+order)%order] }

// vanish evaluates, at a position, the polynomial whose roots are the points of the first 2^stage positions.
// The polynomial is additive, and its derivative is 1.
func (f *field) vanish(stage, position int) (value symbol) {
	for ; position != 0; position &= position - 1 {
		value ^= f.vanishing[stage][bits.TrailingZeros(uint(position))]
	}
	return value
}

// logVanish returns the logarithm of vanish.
func (f *field) logVanish(stage, position int) int64 { return int64(f.log[f.vanish(stage, position)]) }
