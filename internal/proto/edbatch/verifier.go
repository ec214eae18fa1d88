//go:build amd64 && !purego

package edbatch

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Verifier checks batches of votes, and caches their keys. Its zero value is ready, and it is safe for
// concurrent use.
type Verifier struct{ keys keyCache }

// AllValid returns true only if every vote is valid. domain is a wire.VoteDomain. False is no verdict on
// any vote: it is also the answer whenever [Chosen] returns an error.
func (v *Verifier) AllValid(domain []byte, votes []*wire.Vote) bool {
	_, err := Chosen()
	if err != nil {
		return false
	}
	w := takeWorkspace()
	defer w.release()
	return w.check(&v.keys, planFor(len(votes)), domain, votes)
}

// termsPerVote counts zR and the two halves of zhA.
const termsPerVote = 3

// chunkTerms has the terms of a chunk of votes, and one for fillBuckets to read ahead.
type chunkTerms [termsPerVote*chunkSize + 1]term

func (t *chunkTerms) nonce(vote int) *term   { return &t[termsPerVote*vote] }
func (t *chunkTerms) keyLow(vote int) *term  { return &t[termsPerVote*vote+1] }
func (t *chunkTerms) keyHigh(vote int) *term { return &t[termsPerVote*vote+2] }

// workspace is the memory of one check, 390 KB for a batch of any size. A small batch touches a quarter of
// it. Go starts so large an object on a page, and the vectors come first so that they fit cache lines.
type workspace struct {
	decoder decoder
	spare   point
	hasher  hasher
	sum     accumulator
	terms   chunkTerms
	// minusBase is -B.
	minusBase expandedKey
	// baseScalar is the sum of zs.
	baseScalar uint512
	// random is a cryptographic generator, which gets a new seed from the system for each check.
	random rand.ChaCha8
}

// idle keeps workspaces for reuse. A sync.Pool would keep one for each processor.
var idle = make(chan *workspace, 8)

func takeWorkspace() *workspace {
	select {
	case w := <-idle:
		return w
	default:
		return newWorkspace()
	}
}

func (w *workspace) release() {
	select {
	case idle <- w:
	default:
	}
}

func newWorkspace() *workspace {
	// B has y = 4/5 and an even x. The top bit asks for the odd one.
	encoding := [32]byte(slices.Repeat([]byte{0x66}, 32))
	encoding[0] = 0x58
	encoding[31] |= 0x80
	w := new(workspace)
	// If the kernel cannot decode it, the self-test fails.
	w.expand([]*[32]byte{&encoding}, []*affine{&w.minusBase.low}, []*affine{&w.minusBase.high})
	return w
}

// check is the check that the package's comment describes.
func (w *workspace) check(cache *keyCache, p plan, domain []byte, votes []*wire.Vote) bool {
	var seed [32]byte
	cryptorand.Read(seed[:])
	w.random.Seed(seed)
	w.baseScalar = uint512{}
	w.sum.reset(p)
	for chunk := range slices.Chunk(votes, chunkSize) {
		if !w.setScalars(domain, chunk) || !w.setNonces(chunk) || !w.setKeys(cache, chunk) {
			return false
		}
		w.sum.add(w.terms[:], termsPerVote*len(chunk))
	}
	w.addBase()
	w.sum.finish()
	asm.doublePoint(&w.sum.total, 3)
	return w.sum.total.isIdentity()
}

// setScalars draws each vote's z, and sets the scalars of its terms. It returns false if an s is not
// below L, or a vote is too long.
func (w *workspace) setScalars(domain []byte, votes []*wire.Vote) bool {
	for first := 0; first < len(votes); first += lanes {
		group := votes[first:min(first+lanes, len(votes))]
		if !w.hasher.hash(domain, group) {
			return false
		}
		for lane, v := range group {
			s := uint256Of((*[32]byte)(v.Sig[32:]))
			if !s.belowOrder() {
				return false
			}
			z := w.coefficient()
			w.baseScalar.addProduct(&s, z)

			var h uint512
			var zh uint256
			w.hasher.digest(lane, &h)
			mulModOrder(&zh, &h, z)
			low, high := zh.halves()
			w.terms.nonce(first + lane).scalar = w.sum.biased(z)
			w.terms.keyLow(first + lane).scalar = w.sum.biased(low)
			w.terms.keyHigh(first + lane).scalar = w.sum.biased(high)
		}
	}
	return true
}

// coefficient returns halfBits random bits.
func (w *workspace) coefficient() uint128 {
	return uint128{w.random.Uint64(), w.random.Uint64() >> 1}
}

// setNonces sets the points of the votes' R terms. It returns false if an R is no point.
func (w *workspace) setNonces(votes []*wire.Vote) bool {
	var encodings [chunkSize]*[32]byte
	var points [chunkSize]*affine
	for i, v := range votes {
		encodings[i] = (*[32]byte)(v.Sig[:32])
		points[i] = &w.terms.nonce(i).point
	}
	if !w.decoder.decode(encodings[:len(votes)]) {
		return false
	}
	w.decoder.export(points[:len(votes)])
	return true
}

// addBase adds -B times the sum of zs.
func (w *workspace) addBase() {
	var scalar uint256
	shrink(&scalar, w.baseScalar[:])
	low, high := scalar.halves()
	w.terms[0] = term{w.minusBase.low, w.sum.biased(low)}
	w.terms[1] = term{w.minusBase.high, w.sum.biased(high)}
	w.sum.add(w.terms[:], 2)
}
