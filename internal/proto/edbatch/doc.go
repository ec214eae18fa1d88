// Package edbatch checks the Ed25519 signatures of a batch of votes with AVX-512 IFMA, or with AVX2 and FMA.
//
// It gives one of two answers: "every vote of this batch is valid under ZIP 215", or "ask the library".
// It never rejects a vote, and it sees only public data, so nothing here takes constant time. The one
// danger is a false yes.
//
// # The check
//
// A vote has a key A and a signature (R, s). Let h be SHA-512(R, A, message), B the base point and L its
// order. ZIP 215 accepts the vote if s < L, A and R decode to points, and 8(R + hA - sB) is the identity.
// An encoding need not be canonical, and a point may have any order.
//
// The batch is accepted if the first two hold for every vote, and
//
//	8 * sum(zR + zhA - zsB)
//
// is the identity, for a fresh random z of 127 bits for each vote. Multiplying by 8 leaves points of order
// L or 1. So a scalar matters only modulo L, and if any vote is invalid, at most one value of its z makes
// the sum vanish. A false yes has a chance of 2^-127.
//
// # Where to read
//
//	verifier.go  the check
//	scalar.go    zh and zs modulo L
//	hash.go      h, for eight votes at a time
//	decode.go    from 32 bytes to a point
//	signers.go   one scalar for all votes of a key
//	keys.go      2^127 A, which halves the length of zh, and its cache
//	sum.go       the sum, by Pippenger's method
//	kernel.go    the assembly's functions, and the bounds that they rely on
//	choice.go    which instruction set, and the self-test
//	gen          the assembly's source. gen/limb.go shows why no limb overflows, and
//	             gen/prove.py checks that, and the formulas, on the assembly itself.
package edbatch

//go:generate go run -C gen . -out ../kernel_amd64.s

// Choice is the instruction set that this process uses.
type Choice struct {
	// Name is "avx512-ifma" or "avx2".
	Name string
	// SmallestBatch is the fewest votes for which it is faster than the library.
	SmallestBatch int
}
