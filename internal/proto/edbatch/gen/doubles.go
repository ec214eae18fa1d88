package main

import (
	"math"
	"math/big"

	asm "github.com/mmcloughlin/avo/build"
)

// AVX2 multiplies integers of only 32 bits, but a fused multiply-add of doubles rounds only once, after a product of
// 106. So two of them give a product's high and low part exactly (Emmart, Zheng and Weems, ARITH 2018):
//
//	high = x*y + 2^103                       is rounded to 2^103 + q*2^51
//	low  = x*y - (high - 2^103 - 3*2^51)     is 2^52 + r, with r = x*y - (q-1)*2^51
//
// Whichever way the processor rounds, x*y is within 2^51 of q*2^51. So r is between 0 and 2^52, and low is exact.
// Each of the two has a fixed exponent, so that its bits, read as an integer, are q or r plus a constant.

const (
	// Doubles are whole numbers from lowBase to twice that, and multiples of 2^51 from highBase to twice that.
	lowBase  = 1 << 52
	highBase = lowBase << limbBits
)

// double is a limb as a floating-point number.
type double limb

// doubles has the limbs that have been converted, since formulas multiply most of them twice.
var doubles = map[*vector]double{}

func everyDouble(value float64) *vector { return everyLane(math.Float64bits(value)) }

func (a limb) double() double {
	a.mustFit(lowBase - 1)
	if _, known := doubles[a.vector]; !known {
		raised := do(asm.VPADDQ, symmetric, everyDouble(lowBase), a.vector)
		doubles[a.vector] = double{do(asm.VSUBPD, readsMemory, everyDouble(lowBase), raised), a.max}
	}
	return doubles[a.vector]
}

// biased is a limb whose register holds it plus a constant, modulo 2^64. The zero value is a sum with no term yet.
type biased struct {
	limb
	bias uint64
}

func (a biased) plus(b biased) biased {
	if a.vector == nil {
		return b
	}
	if b.vector == nil {
		return a
	}
	return biased{a.limb.plus(b.limb), a.bias + b.bias}
}

func (a biased) shifted(n uint8) biased { return biased{a.limb.shifted(n), a.bias << n} }

// wrapped returns 19 times a.
func (a biased) wrapped() biased { return a.shifted(4).plus(a).plus(a.plus(a)) }

// unbiased returns the limb plus a constant.
func (a biased) unbiased(c uint64) limb {
	return limb{do(asm.VPADDQ, symmetric, everyLane(c-a.bias), a.vector), checkedSum(a.max, c)}
}

// multiplier has the constants of one product, so that they can stay in registers.
type multiplier struct{ base, offset *vector }

func newMultiplier() multiplier {
	return multiplier{loadVector(*everyDouble(highBase).home), loadVector(*everyDouble(highBase + 3<<limbBits).home)}
}

// split returns q and r, for which q*2^51 + r is x*y + 2^51.
func (m multiplier) split(x, y double) (q, r biased) {
	most := new(big.Int).SetUint64(x.max)
	most.Mul(most, new(big.Int).SetUint64(y.max)).Rsh(most, limbBits)
	require(most.Cmp(big.NewInt(lowBase-1)) < 0, "%#x * %#x passes 103 bits", x.max, y.max)
	high := do(asm.VFMADD231PD, symmetric|overwrites, y.vector, x.vector, m.base)
	rounded := do(asm.VSUBPD, readsMemory, m.offset, high)
	low := do(asm.VFMSUB231PD, symmetric|overwrites, y.vector, x.vector, rounded)
	return biased{limb{high, most.Uint64() + 1}, math.Float64bits(highBase)}, biased{limb{low, lowBase}, math.Float64bits(lowBase)}
}

// product counts a[i]*b[j] as often as copies says, which is at most twice.
func product(a, b element, copies func(i, j int) int) (out element) {
	// Column k has the weight 2^(51k). Its products that count twice are summed apart.
	var columns [3][2 * limbs]biased
	m := newMultiplier()
	multiply := func(k int) {
		for i := max(0, k-limbs+1); i <= min(k, limbs-1); i++ {
			if n := copies(i, k-i); n > 0 {
				q, r := m.split(a[i].double(), b[k-i].double())
				columns[n][k], columns[n][k+1] = columns[n][k].plus(r), columns[n][k+1].plus(q)
			}
		}
	}
	column := func(k int) biased { return columns[2][k].plus(columns[2][k]).plus(columns[1][k]) }
	// In this order few sums are open at a time.
	multiply(limbs - 1)
	for k, c := range correction(copies) {
		if k < limbs-1 {
			multiply(k + limbs)
		}
		upper := column(k + limbs).wrapped()
		if k < limbs-1 {
			multiply(k)
		}
		out[k] = column(k).plus(upper).unbiased(c)
	}
	return out
}

// correction returns the limbs that make up, modulo p, for the 2^51 that split adds to each product.
func correction(copies func(i, j int) int) (out [limbs]uint64) {
	sum := new(big.Int)
	for i := range limbs {
		for j := range limbs {
			sum.Sub(sum, new(big.Int).Lsh(big.NewInt(int64(copies(i, j))), uint(limbBits*(i+j+1))))
		}
	}
	p := new(big.Int).Lsh(big.NewInt(1), limbs*limbBits)
	sum.Mod(sum, p.Sub(p, big.NewInt(wrap)))
	for k := range out {
		out[k] = new(big.Int).And(sum, big.NewInt(limbMask)).Uint64()
		sum.Rsh(sum, limbBits)
	}
	return out
}

func mulDoubles(a, b element) element { return product(a, b, func(int, int) int { return 1 }) }

// squareDoubles makes each product of two different limbs once, and counts it twice.
func squareDoubles(a element) element {
	return product(a, a, func(i, j int) int {
		switch {
		case i < j:
			return 2
		case i == j:
			return 1
		}
		return 0
	})
}
