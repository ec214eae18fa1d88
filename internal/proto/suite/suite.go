// Package suite puts the core's costly arithmetic behind one interface, so that a large simulation
// can do each piece of it once and share the result among its nodes.
package suite

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/edbatch"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Signed is a signature with what it claims.
type Signed struct {
	Key     ident.Key
	Message []byte
	Sig     block.Signature
}

// Suite is safe for concurrent use. Nobody changes the bytes that go into it or come out of it.
type Suite interface {
	// Sum hashes a block's body.
	Sum(body []byte) ident.Hash
	Sign(key ed25519.PrivateKey, message []byte) block.Signature
	// Verify checks each signature. The verdict on one never depends on the others.
	Verify(batch []Signed) []bool
	// VerifyVotes is Verify for votes, whose Voter is the whole key. domain is a wire.VoteDomain.
	// Calls may share their result, so it must only be read.
	VerifyVotes(domain []byte, votes []*wire.Vote) []bool
	// Encode cuts a body into shreds and extends them with parity.
	Encode(body []byte, beta int) *shred.Coded
	// Cut is Encode, but may leave the parity for later.
	Cut(body []byte, beta int) *shred.Coded
	// EncodeAs is Encode with a given layout.
	EncodeAs(l block.Layout, body []byte) *shred.Coded
	// Buffer returns where the shreds of one block are collected.
	Buffer(h *block.Header) shred.Buffer
	// Open is shred.Open.
	Open(h *block.Header, body []byte) *shred.Body
}

// Real returns the suite that does all the work.
func Real() Suite {
	return actual{keys: &keyCache{keys: map[ident.Key]*voi.ExpandedPublicKey{}}, vector: new(edbatch.Verifier)}
}

// verifiers saves allocating the entries of each batch.
var verifiers = sync.Pool{New: func() any { return voi.NewBatchVerifier() }}

// zip215 is the one acceptance rule: under it single and batch verification always agree.
var zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

type actual struct {
	keys   *keyCache
	vector *edbatch.Verifier
}

func (actual) Sum(body []byte) ident.Hash { return sha256.Sum256(body) }

func (actual) Sign(key ed25519.PrivateKey, message []byte) block.Signature {
	return block.Signature(voi.Sign(voi.PrivateKey(key), message))
}

func (a actual) Verify(batch []Signed) []bool {
	if len(batch) == 1 {
		s := &batch[0]
		if key := a.keys.get(&s.Key); key != nil {
			return []bool{voi.VerifyExpandedWithOptions(key, s.Message, s.Sig[:], zip215)}
		}
	}
	v := verifiers.Get().(*voi.BatchVerifier)
	defer func() { verifiers.Put(v.Reset()) }()
	for i := range batch {
		s := &batch[i]
		if key := a.keys.get(&s.Key); key != nil {
			v.AddExpandedWithOptions(key, s.Message, s.Sig[:], zip215)
		} else {
			v.ForceNoPublicKeyExpansion().AddWithOptions(s.Key[:], s.Message, s.Sig[:], zip215)
		}
	}
	_, valid := v.Verify(nil)
	return valid
}

func (actual) Encode(body []byte, beta int) *shred.Coded { return shred.Encode(body, beta) }

func (actual) Cut(body []byte, beta int) *shred.Coded { return shred.Cut(body, beta) }

func (actual) EncodeAs(l block.Layout, body []byte) *shred.Coded { return shred.EncodeAs(l, body) }

func (actual) Buffer(h *block.Header) shred.Buffer { return shred.NewBuffer(h) }

func (actual) Open(h *block.Header, body []byte) *shred.Body { return shred.Open(h, body) }
