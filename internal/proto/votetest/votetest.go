// Package votetest makes signed votes for tests of verification: good ones, forged ones, and those at
// the edges of ZIP 215.
package votetest

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Domain is what all votes here are signed for.
var Domain = wire.VoteDomain("test")

// Order is L, the order of the base point.
var Order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// Valid is the library's verdict on one vote.
func Valid(v *wire.Vote) bool {
	return voi.VerifyWithOptions(v.Voter[:], v.AppendSigned(nil, Domain), v.Sig[:], &voi.Options{Verify: voi.VerifyOptionsZIP_215})
}

// Signed returns a good vote by the voter with that number.
func Signed(voter int, data []byte) *wire.Vote {
	key := voi.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(voter)))
	v := &wire.Vote{Time: rand.Uint64(), Data: data}
	copy(v.Voter[:], key[voi.SeedSize:])
	copy(v.Sig[:], voi.Sign(key, v.AppendSigned(nil, Domain)))
	return v
}

// Good returns one vote of 128 bytes from each of n voters.
func Good(n int) []*wire.Vote {
	votes := make([]*wire.Vote, n)
	for i := range votes {
		votes[i] = Signed(i, make([]byte, 128))
	}
	return votes
}

// Forged returns a copy of v that is well formed, but not what was signed.
func Forged(v *wire.Vote) *wire.Vote {
	forged := *v
	forged.Time++
	return &forged
}

// Number reads bytes whose least significant one is first.
func Number(b []byte) *big.Int {
	reversed := slices.Clone(b)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

// Bytes undoes Number.
func Bytes(n *big.Int) (b [32]byte) {
	n.FillBytes(b[:])
	slices.Reverse(b[:])
	return b
}

// WithS returns a copy of v whose signature has another s.
func WithS(v *wire.Vote, s *big.Int) *wire.Vote {
	changed := *v
	*(*[32]byte)(changed.Sig[32:]) = Bytes(s)
	return &changed
}

// OddEncodings returns the points of small order, and every y that is p or more, each with both sign
// bits. Some of the latter are no points.
func OddEncodings() (out [][32]byte) {
	for _, p := range curve.EIGHT_TORSION {
		encoding := encode(p)
		if encoding[31] < 0x80 {
			out = append(out, encoding)
		}
	}
	for below := range int64(19) {
		y := new(big.Int).Lsh(big.NewInt(1), 255)
		out = append(out, Bytes(y.Sub(y, big.NewInt(below+1))))
	}
	for _, encoding := range out {
		encoding[31] |= 0x80
		out = append(out, encoding)
	}
	return out
}

// Crafted returns a vote with the key a, the nonce r and s = rLog + h*aLog. It is valid if a and r are
// those multiples of the base point, give or take points of small order.
func Crafted(a, r [32]byte, aLog, rLog uint64) *wire.Vote {
	v := &wire.Vote{Voter: a, Data: []byte("aye")}
	copy(v.Sig[:], r[:])
	digest := sha512.Sum512(v.AppendSigned(slices.Concat(r[:], a[:]), Domain))
	s := Number(digest[:])
	s.Mul(s, new(big.Int).SetUint64(aLog)).Add(s, new(big.Int).SetUint64(rLog))
	return WithS(v, s.Mod(s, Order))
}

// Mixed encodes log times the base point, plus one of the eight points of small order.
func Mixed(log uint64, small int) [32]byte {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(log))
	return encode(p.Add(p, curve.EIGHT_TORSION[small%8]))
}

func encode(p *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p)
}

// Edges returns valid and invalid votes whose A, R or s is of small order, of mixed order, not canonical
// or no point at all.
func Edges() (votes []*wire.Vote) {
	odd := OddEncodings()
	for _, a := range odd {
		for _, r := range odd {
			votes = append(votes, Crafted(a, r, 0, 0))
		}
		votes = append(votes, Crafted(a, Mixed(5, 0), 0, 5), Crafted(Mixed(5, 0), a, 5, 0))
	}
	for small := range 64 {
		aLog, rLog := rand.Uint64(), rand.Uint64()
		v := Crafted(Mixed(aLog, small/8), Mixed(rLog, small%8), aLog, rLog)
		s := Number(v.Sig[32:])
		s.Add(s, new(big.Int).Mul(Order, big.NewInt(int64(1+small%14))))
		votes = append(votes, v, Forged(v), WithS(v, s))
	}
	// With a key of small order and R = kB, any s that equals k modulo L meets the equation.
	minusB := Mixed(1, 0)
	minusB[31] ^= 0x80
	for k, r := range [][32]byte{minusB, Mixed(0, 0), Mixed(1, 0)} {
		s := new(big.Int).Add(Order, big.NewInt(int64(k-1)))
		votes = append(votes, WithS(Crafted(odd[0], r, 0, 0), s))
	}
	return votes
}
