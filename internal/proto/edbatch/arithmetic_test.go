//go:build amd64 && !purego

package edbatch

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/larkcast/larkcast/internal/proto/votetest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// These tests give each part the extreme values that no signature is likely to produce.

const (
	tightBound = 1<<limbBits + 1<<18
	looseBound = 1 << 60
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func joined(parts []uint64, bitsEach uint) *big.Int {
	n := new(big.Int)
	for _, part := range slices.Backward(parts) {
		n.Lsh(n, bitsEach).Add(n, new(big.Int).SetUint64(part))
	}
	return n
}

func numberOf(words []uint64) *big.Int { return joined(words, 64) }

func laneOf(e *element, lane int) []uint64 {
	return []uint64{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func valueOf(e *element, lane int) *big.Int {
	n := joined(laneOf(e, lane), limbBits)
	return n.Mod(n, prime)
}

// extreme returns a number up to bound that is often at or near an edge.
func extreme(bound uint64) uint64 {
	near := rand.Uint64N(21)
	return []uint64{0, near, bound, bound - near, limbMask, limbMask - near, limbMask + near, rand.Uint64N(bound)}[rand.IntN(8)]
}

func extremeElement(bound uint64) (e element) {
	for lane := range lanes {
		common := []uint64{limbMask, bound}[rand.IntN(2)]
		for i := range e {
			e[i][lane] = common
			if rand.IntN(lanes-1) < lane || i == 0 {
				e[i][lane] = extreme(bound)
			}
		}
	}
	return e
}

func expectElement(t *testing.T, what string, e *element, lane int, want *big.Int, bound uint64) {
	t.Helper()
	if valueOf(e, lane).Cmp(new(big.Int).Mod(want, prime)) != 0 || slices.Max(laneOf(e, lane)) > bound {
		t.Fatalf("%s gave %x in lane %d, for %x", what, laneOf(e, lane), lane, want)
	}
}

func TestFieldArithmetic(t *testing.T) {
	needKernel(t)
	for range 2000 {
		a, b, wide := extremeElement(tightBound), extremeElement(tightBound), extremeElement(looseBound)
		var product, sum, difference, square, reduced element
		asm.mulElements(&product, &a, &b, 1)
		asm.addElements(&sum, &a, &b, 1)
		asm.subElements(&difference, &a, &b, 1)
		asm.squareElements(&square, &a, 1, 1)
		asm.reduceElements(&reduced, (*looseElement)(&wide), 1)
		for lane := range lanes {
			x, y := valueOf(&a, lane), valueOf(&b, lane)
			expectElement(t, "mul", &product, lane, new(big.Int).Mul(x, y), tightBound)
			expectElement(t, "add", &sum, lane, new(big.Int).Add(x, y), tightBound)
			expectElement(t, "sub", &difference, lane, new(big.Int).Sub(x, y), tightBound)
			expectElement(t, "square", &square, lane, new(big.Int).Mul(x, x), tightBound)
			expectElement(t, "reduce", &reduced, lane, valueOf(&wide, lane), limbMask)
			if joined(laneOf(&reduced, lane), limbBits).Cmp(prime) >= 0 {
				t.Fatalf("%x is not reduced", laneOf(&reduced, lane))
			}
		}
	}
}

// Every comparison rests on reduction, which changes course at each multiple of p that loose limbs can hold.
func TestReductionAroundEveryMultipleOfP(t *testing.T) {
	needKernel(t)
	const mostCarried = looseBound>>limbBits - 1
	for multiple := range int64(mostCarried + 1) {
		for offset := int64(-20); offset <= 20; offset++ {
			n := big.NewInt(multiple + 1)
			n.Mul(n, prime).Add(n, big.NewInt(offset))
			var wide, reduced element
			for lane := range lanes {
				// Each lane spreads the number over its limbs in another way.
				rest := new(big.Int).Set(n)
				for i := limbs - 1; i >= 0; i-- {
					limb := new(big.Int).Rsh(rest, uint(i*limbBits))
					wide[i][lane] = limb.Uint64()
					if i > 0 {
						wide[i][lane] -= min(wide[i][lane], []uint64{0, 1, 2, mostCarried}[(lane+i*(lane/4))%4])
					}
					rest.Sub(rest, limb.SetUint64(wide[i][lane]).Lsh(limb, uint(i*limbBits)))
				}
			}
			asm.reduceElements(&reduced, (*looseElement)(&wide), 1)
			want := new(big.Int).Mod(n, prime)
			for lane := range lanes {
				got := laneOf(&reduced, lane)
				if joined(got, limbBits).Cmp(want) != 0 || slices.Max(got) > limbMask {
					t.Fatalf("%x was reduced to %x", laneOf(&wide, lane), got)
				}
			}
		}
	}
}

// The formulas are polynomials, so they can be tried on extreme limbs that are no points of the curve.
func TestPointFormulas(t *testing.T) {
	needKernel(t)
	add := func(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
	sub := func(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
	mul := func(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }
	coordinates := func(p *point) [4]*element {
		return [4]*element{(*element)(&p.x), (*element)(&p.y), (*element)(&p.z), (*element)(&p.t)}
	}
	values := func(p *point, lane int) (x, y, z, t *big.Int) {
		c := coordinates(p)
		return valueOf(c[0], lane), valueOf(c[1], lane), valueOf(c[2], lane), valueOf(c[3], lane)
	}
	expect := func(what string, p *point, lane int, e, f, g, h *big.Int) {
		for i, want := range []*big.Int{mul(e, f), mul(g, h), mul(f, g), mul(e, h)} {
			expectElement(t, what, coordinates(p)[i], lane, want, looseBound)
		}
	}
	for range 300 {
		var p, q, sum, filled point
		for i := range 4 {
			*coordinates(&p)[i], *coordinates(&q)[i] = extremeElement(looseBound), extremeElement(looseBound)
		}
		asm.addPoints(&sum, &p, &q, &twoDs[0])
		double := p
		asm.doublePoint(&double, 1)

		// With a bias of 1, even lanes get the digit -1 and odd lanes +1.
		terms := [2]term{{scalar: uint128{0x0002_0000_0002_0000, 0x0002_0000_0002_0000}}}
		added, e := &terms[0].point, extremeElement(tightBound)
		added.yPlusX, added.yMinusX, added.xy2d = residue(laneOf(&e, 1)), residue(laneOf(&e, 4)), residue(laneOf(&e, 2))
		var rows [3]row
		for lane := range lanes {
			c := coordinates(&p)
			rows[1][lane] = bucket{residue(laneOf(c[0], lane)), residue(laneOf(c[1], lane)), residue(laneOf(c[2], lane)), residue(laneOf(c[3], lane))}
		}
		asm.fillBuckets(&rows[0], &terms[0], 1, 0, 3, 1)
		asm.loadRow(&filled, &rows[1])

		for lane := range lanes {
			x1, y1, z1, t1 := values(&p, lane)
			x2, y2, z2, t2 := values(&q, lane)
			a, b := mul(sub(y1, x1), sub(y2, x2)), mul(add(y1, x1), add(y2, x2))
			c, d := mul(mul(t1, t2), valueOf(&twoDs[0], 0)), mul(add(z1, z1), z2)
			expect("addPoints", &sum, lane, sub(b, a), sub(d, c), add(d, c), add(b, a))

			a, b, c = mul(x1, x1), mul(y1, y1), mul(add(z1, z1), z1)
			expect("doublePoint", &double, lane, sub(add(a, b), mul(add(x1, y1), add(x1, y1))), add(c, sub(a, b)), sub(a, b), add(a, b))

			plus, minus, xy2d := valueOf(&e, 1), valueOf(&e, 4), valueOf(&e, 2)
			if lane%2 == 0 {
				plus, minus = minus, plus
				xy2d.Neg(xy2d)
			}
			a, b, c, d = mul(sub(y1, x1), minus), mul(add(y1, x1), plus), mul(t1, xy2d), add(z1, z1)
			expect("fillBuckets", &filled, lane, sub(b, a), sub(d, c), add(d, c), add(b, a))
		}
	}
}

func extremeWords(words []uint64) {
	for i := range words {
		edges := []uint64{0, 1, 1<<64 - 1, 1<<64 - 1, 1 << 63, 1<<60 - 1, order[i%4], order[i%4] - 1, -order[i%4], rand.Uint64()}
		words[i] = edges[rand.IntN(len(edges))]
	}
}

func TestScalarArithmetic(t *testing.T) {
	expect := func(what string, got *uint256, want *big.Int) {
		low, high := got.halves()
		n := numberOf(high[:])
		n.Lsh(n, halfBits).Add(n, numberOf(low[:]))
		if low[1]>>63 != 0 || high[1]>>63 != 0 || n.Sub(n, want).Mod(n, votetest.Order).Sign() != 0 {
			t.Fatalf("%s gave %x for %x", what, got, want)
		}
	}
	for range 50_000 {
		var h uint512
		var z uint128
		var out uint256
		extremeWords(h[:])
		extremeWords(z[:])
		h.shrink(&out)
		expect("shrink", &out, numberOf(h[:]))

		var s uint256
		extremeWords(s[:])
		if s.belowOrder() != (numberOf(s[:]).Cmp(votetest.Order) < 0) {
			t.Fatalf("belowOrder is wrong for %x", s)
		}
		h[6], h[7] = h[6]>>1, 0
		want := new(big.Int).Mul(numberOf(s[:]), numberOf(z[:]))
		want.Add(want, numberOf(h[:]))
		h.addProduct(&s, z)
		if numberOf(h[:]).Cmp(want) != 0 {
			t.Fatalf("addProduct gave %x for %x", h, want)
		}
	}
}

func TestHashesOfEveryLengthInEveryLane(t *testing.T) {
	needKernel(t)
	var h hasher
	source := rand.NewChaCha8([32]byte{})
	for size := range 2 * textSize {
		votes := make([]*wire.Vote, lanes)
		for lane := range votes {
			v := &wire.Vote{Data: make([]byte, (size+131*lane)%(2*textSize))}
			for _, b := range [][]byte{v.Data, v.Sig[:], v.Voter[:]} {
				_, _ = source.Read(b)
			}
			votes[lane] = v
		}
		h.hash(votetest.Domain, votes)
		for lane, v := range votes {
			var got uint512
			h.digest(lane, &got)
			want := sha512.Sum512(v.AppendSigned(slices.Concat(v.Sig[:32], v.Voter[:]), votetest.Domain))
			if numberOf(got[:]).Cmp(votetest.Number(want[:])) != 0 {
				t.Fatalf("a wrong hash for %d bytes in lane %d", len(v.Data), lane)
			}
		}
	}
}

func libraryPoint(encoding [32]byte) (*curve.EdwardsPoint, error) {
	return curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
}

// encodeLane gives the canonical encoding of (x/z, y/z).
func encodeLane(x, y, z *element, lane int) curve.CompressedEdwardsY {
	inverse := new(big.Int).ModInverse(valueOf(z, lane), prime)
	divided := func(e *element) *big.Int {
		n := valueOf(e, lane)
		return n.Mul(n, inverse).Mod(n, prime)
	}
	return votetest.Bytes(new(big.Int).SetBit(divided(y), 255, divided(x).Bit(0)))
}

func TestDecodingInEveryLane(t *testing.T) {
	needKernel(t)
	encodings := votetest.OddEncodings()
	for range 200 {
		var words uint256
		extremeWords(words[:])
		encodings = append(encodings, votetest.Bytes(numberOf(words[:])))
	}
	var d decoder
	filler := votetest.Mixed(3, 0)
	for _, encoding := range encodings {
		want, err := libraryPoint(encoding)
		for at := range 2 * lanes {
			batch := slices.Repeat([]*[32]byte{&filler}, 2*lanes)
			batch[at] = &encoding
			decoded := d.decode(batch)
			if decoded != (err == nil) {
				t.Fatalf("%x at %d: decoded is %v", encoding, at, decoded)
			}
			if decoded && encodeLane(&d.x[at/lanes], &d.y[at/lanes], &ones[0], at%lanes) != *curve.NewCompressedEdwardsY().SetEdwardsPoint(want) {
				t.Fatalf("%x at %d decodes to another point", encoding, at)
			}
		}
	}
}

// Every digit of every window is tried, and scalars of all ones and of single bits.
func TestSumsOfMultiples(t *testing.T) {
	w := newRig(t).workspace
	scalars := []uint128{{}, {1<<64 - 1, 1<<63 - 1}}
	for bit := range halfBits {
		var x uint128
		x[bit/64] = 1 << (bit % 64)
		scalars = append(scalars, x)
	}
	for range 3000 {
		scalars = append(scalars, uint128{rand.Uint64(), rand.Uint64() >> 1})
	}
	encoding := votetest.Mixed(rand.Uint64(), 1)
	base, _ := libraryPoint(encoding)
	w.decoder.decode([]*[32]byte{&encoding})
	w.decoder.export([]*affine{&w.nonces[0].point})
	for _, p := range plans {
		w.sum.reset(p)
		total := new(big.Int)
		for _, x := range scalars {
			w.nonces[0].scalar = w.sum.biased(x)
			w.sum.add(w.nonces[:], 1)
			total.Add(total, numberOf(x[:]))
		}
		w.sum.finish()
		totalBytes := votetest.Bytes(total)
		factor, _ := scalar.NewFromBits(totalBytes[:])
		want := curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().Mul(base, factor))
		sum := &w.sum.total
		if encodeLane((*element)(&sum.x), (*element)(&sum.y), (*element)(&sum.z), 0) != *want {
			t.Errorf("a wrong sum by plan %v", p)
		}
	}
}

func TestOnlyTheIdentityIsTheIdentity(t *testing.T) {
	needKernel(t)
	for _, c := range []struct {
		x, y, z residue
		want    bool
	}{
		{residue{}, residue{7}, residue{7}, true},
		{residue{limbMask - 18, limbMask, limbMask, limbMask, limbMask}, residue{1 << limbBits}, residue{0, 1}, true},
		{residue{}, minusOne, one, false},
		{residue{4: 1}, one, one, false},
		{residue{}, residue{}, residue{}, false},
	} {
		var p point
		for i := range limbs {
			p.x[i][0], p.y[i][0], p.z[i][0] = c.x[i], c.y[i], c.z[i]
		}
		if p.isIdentity() != c.want {
			t.Errorf("wrong for %v", c)
		}
	}
}
