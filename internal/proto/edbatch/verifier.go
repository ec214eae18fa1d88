//go:build amd64 && !purego

package edbatch

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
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

// minusBase encodes -B. B has y = 4/5 and an even x, and the top bit asks for the odd one.
var minusBase = ident.Key(slices.Concat([]byte{0x58}, slices.Repeat([]byte{0x66}, 30), []byte{0x66 | 0x80}))

// keyTerms has two terms for each key of a chunk, and one for fillBuckets to read ahead.
type keyTerms [2*chunkSize + 1]term

func (t *keyTerms) low(key int) *term  { return &t[2*key] }
func (t *keyTerms) high(key int) *term { return &t[2*key+1] }

// workspace is the memory of one check, 630 KB for a batch of any size. A small batch touches a fifth of
// it. Go starts so large an object on a page, and the vectors come first so that they fit cache lines.
type workspace struct {
	decoder decoder
	spare   point
	hasher  hasher
	sum     accumulator
	signers signers
	nonces  [chunkSize + 1]term
	keys    keyTerms
	// random is a cryptographic generator, which gets a new seed from the system for each check.
	random rand.ChaCha8
	seed   [32]byte
}

// idle keeps workspaces for reuse. A sync.Pool would keep one for each processor.
var idle = make(chan *workspace, 8)

func takeWorkspace() *workspace {
	select {
	case w := <-idle:
		return w
	default:
		return new(workspace)
	}
}

func (w *workspace) release() {
	select {
	case idle <- w:
	default:
	}
}

// check is the check that the package's comment describes.
func (w *workspace) check(cache *keyCache, p plan, domain []byte, votes []*wire.Vote) bool {
	cryptorand.Read(w.seed[:])
	w.random.Seed(w.seed)
	w.sum.reset(p)
	w.signers.count = 0
	for chunk := range slices.Chunk(votes, chunkSize) {
		// A chunk lists at most one key for each vote, and -B.
		if w.signers.count+chunkSize+1 > maxSigners && !w.addKeys(cache) {
			return false
		}
		if !w.setScalars(domain, chunk) || !w.setNonces(chunk) {
			return false
		}
		w.sum.add(w.nonces[:], len(chunk))
	}
	if !w.addKeys(cache) {
		return false
	}
	w.sum.finish()
	asm.doublePoint(&w.sum.total, 3)
	return w.sum.total.isIdentity()
}

// addKeys adds the terms of the keys that have been collected, and forgets those. It returns false if one is no point.
func (w *workspace) addKeys(cache *keyCache) bool {
	for chunk := range slices.Chunk(w.signers.list[:w.signers.count], chunkSize) {
		if !w.setKeys(cache, chunk) {
			return false
		}
		w.sum.add(w.keys[:], 2*len(chunk))
	}
	w.signers.count = 0
	return true
}

// setScalars draws each vote's z, which is the scalar of its R. It adds zh to the scalar of its key, and
// zs to that of -B. It returns false if an s is not below L.
func (w *workspace) setScalars(domain []byte, votes []*wire.Vote) bool {
	baseScalar := w.signers.scalarOf(&minusBase)
	for first := 0; first < len(votes); first += lanes {
		group := votes[first:min(first+lanes, len(votes))]
		w.hasher.hash(domain, group)
		for lane, v := range group {
			s := uint256Of((*[32]byte)(v.Sig[32:]))
			if !s.belowOrder() {
				return false
			}
			var digest uint512
			var h uint256
			w.hasher.digest(lane, &digest)
			digest.shrink(&h)

			z := w.coefficient()
			w.nonces[first+lane].scalar = w.sum.biased(z)
			w.signers.scalarOf(&v.Voter).addProduct(&h, z)
			baseScalar.addProduct(&s, z)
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
		points[i] = &w.nonces[i].point
	}
	if !w.decoder.decode(encodings[:len(votes)]) {
		return false
	}
	w.decoder.export(points[:len(votes)])
	return true
}

// setKeys sets the two terms of each signer. It returns false if a key is no point.
func (w *workspace) setKeys(cache *keyCache, chunk []signer) bool {
	for i := range chunk {
		var scalar uint256
		chunk[i].scalar.shrink(&scalar)
		low, high := scalar.halves()
		w.keys.low(i).scalar = w.sum.biased(low)
		w.keys.high(i).scalar = w.sum.biased(high)
	}
	var places [chunkSize]int
	missing := cache.fetch(chunk, &w.keys, places[:0])
	if len(missing) == 0 {
		return true
	}
	if !w.expand(chunk, missing) {
		return false
	}
	cache.keep(chunk, &w.keys, missing)
	return true
}
