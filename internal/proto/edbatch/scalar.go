//go:build amd64 && !purego

package edbatch

import (
	"encoding/binary"
	"math/bits"
)

// halfBits is the length of every scalar in the sum.
const halfBits = 127

// Numbers here are 64-bit words, least significant first.
type (
	uint128 [2]uint64
	uint256 [4]uint64
	uint512 [8]uint64
)

// order is L = 2^252 + delta. Its first two words are delta, which is below 2^125.
var order = uint256{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// wordWeights has 2^256, 2^320, 2^384 and 2^448 modulo L.
var wordWeights = [4]uint256{
	{0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff},
	{0x5812631a5cf5d3ed, 0x93b8c838d39a5e06, 0xb2106215d086329a, 0x0ffffffffffffffe},
	{0x39822129a02a6271, 0xb64a7f435e4fdd95, 0x7ed9ce5a30a2c131, 0x02106215d086329a},
	{0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0x0ed9ce5a30a2c131},
}

func uint256Of(b *[32]byte) uint256 {
	le := binary.LittleEndian
	return uint256{le.Uint64(b[0:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])}
}

func (x *uint256) belowOrder() bool {
	_, borrow := bits.Sub64(x[0], order[0], 0)
	_, borrow = bits.Sub64(x[1], order[1], borrow)
	_, borrow = bits.Sub64(x[2], order[2], borrow)
	_, borrow = bits.Sub64(x[3], order[3], borrow)
	return borrow == 1
}

// halves returns the low and the high 127 bits of x, which is below 2^254.
func (x *uint256) halves() (low, high uint128) {
	return uint128{x[0], x[1] &^ (1 << 63)}, uint128{x[1]>>63 | x[2]<<1, x[2]>>63 | x[3]<<1}
}

// addMul adds x*w to sum, and returns the word that is carried out. The whole is below 2^320.
func addMul(sum, x *uint256, w uint64) (top uint64) {
	hi0, lo0 := bits.Mul64(x[0], w)
	hi1, lo1 := bits.Mul64(x[1], w)
	hi2, lo2 := bits.Mul64(x[2], w)
	hi3, lo3 := bits.Mul64(x[3], w)
	lo1, carry := bits.Add64(lo1, hi0, 0)
	lo2, carry = bits.Add64(lo2, hi1, carry)
	lo3, carry = bits.Add64(lo3, hi2, carry)
	top, _ = bits.Add64(hi3, 0, carry)
	sum[0], carry = bits.Add64(sum[0], lo0, 0)
	sum[1], carry = bits.Add64(sum[1], lo1, carry)
	sum[2], carry = bits.Add64(sum[2], lo2, carry)
	sum[3], carry = bits.Add64(sum[3], lo3, carry)
	top, _ = bits.Add64(top, 0, carry)
	return top
}

// addProduct adds x*z to sum, which must stay below 2^448. Each product is below 2^384.
func (sum *uint512) addProduct(x *uint256, z uint128) {
	var carry uint64
	top := addMul((*uint256)(sum[0:]), x, z[0])
	sum[4], carry = bits.Add64(sum[4], top, 0)
	sum[5], carry = bits.Add64(sum[5], 0, carry)
	sum[6] += carry
	top = addMul((*uint256)(sum[1:]), x, z[1])
	sum[5], carry = bits.Add64(sum[5], top, 0)
	sum[6] += carry
}

// shrink sets out to a number below 2^254 that equals sum modulo L.
func (sum *uint512) shrink(out *uint256) {
	// Each weight is below 2^253, so (out, top) stays below 2^256 + 4 * 2^317, and fits.
	*out = uint256(sum[:4])
	var top uint64
	for i, word := range sum[4:] {
		top += addMul(out, &wordWeights[i], word)
	}

	// Split that into q * 2^252 + r. Since 2^252 is -delta, it equals r + L - q*delta.
	// q is below 2^68 and q*delta below 2^193, so this is positive, and below 2^252 + L.
	qLow, qHigh := out[3]>>60|top<<4, top>>60
	hi0, excess0 := bits.Mul64(qLow, order[0])
	hi1, lo1 := bits.Mul64(qLow, order[1])
	hi2, lo2 := bits.Mul64(qHigh, order[0])
	hi3, lo3 := bits.Mul64(qHigh, order[1])
	excess1, carry := bits.Add64(hi0, lo1, 0)
	excess2, carry := bits.Add64(hi1, lo3, carry)
	excess3, _ := bits.Add64(hi3, 0, carry)
	excess1, carry = bits.Add64(excess1, lo2, 0)
	excess2, carry = bits.Add64(excess2, hi2, carry)
	excess3, _ = bits.Add64(excess3, 0, carry)

	r3 := out[3] & (1<<60 - 1)
	r0, carry := bits.Add64(out[0], order[0], 0)
	r1, carry := bits.Add64(out[1], order[1], carry)
	r2, carry := bits.Add64(out[2], order[2], carry)
	r3, _ = bits.Add64(r3, order[3], carry)

	var borrow uint64
	out[0], borrow = bits.Sub64(r0, excess0, 0)
	out[1], borrow = bits.Sub64(r1, excess1, borrow)
	out[2], borrow = bits.Sub64(r2, excess2, borrow)
	out[3], _ = bits.Sub64(r3, excess3, borrow)
}
