package standin

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/shred"
	"github.com/larkcast/larkcast/internal/suite"
	"github.com/larkcast/larkcast/internal/wire"
)

// Suite is one suite.Suite for all the nodes of a simulation. It hashes and cuts up each block once,
// and then recognises the body and its shreds by their addresses. Bytes at any other address are
// judged by their content, so altered data fails as it does with the real suite. It keeps every
// body that it has encoded, and needs messages to be passed by reference.
type Suite struct {
	hashes sync.Map // place to ident.Hash
	blocks sync.Map // name to *known
}

var _ suite.Suite = (*Suite)(nil)

// place is where some bytes lie in memory.
type place struct {
	first *byte
	size  int
}

func placeOf(b []byte) place {
	if len(b) == 0 {
		return place{}
	}
	return place{&b[0], len(b)}
}

type name struct {
	hash ident.Hash
	beta int
}

type known struct {
	body  []byte
	coded *shred.Coded
}

// NewSuite returns a suite that knows no block yet.
func NewSuite() *Suite { return new(Suite) }

// Sum implements suite.Suite.
func (s *Suite) Sum(body []byte) ident.Hash {
	if hash, ok := s.hashes.Load(placeOf(body)); ok {
		return hash.(ident.Hash)
	}
	return sha256.Sum256(body)
}

// Encode implements suite.Suite. A parity shred is a stretch of the body, so that it takes no memory.
func (s *Suite) Encode(body []byte, beta int) *shred.Coded {
	n := name{s.Sum(body), beta}
	if k, ok := s.blocks.Load(n); ok {
		return k.(*known).coded
	}
	l := block.LayoutOf(len(body), beta)
	whole := body
	if len(whole) < l.ShredSize {
		whole = append(make([]byte, 0, l.ShredSize), body...)[:l.ShredSize]
	}
	shreds := make([][]byte, l.Total)
	for i := range shreds {
		if i < l.Data {
			shreds[i] = l.DataShred(body, i)
		} else {
			shreds[i] = whole[i%(len(whole)-l.ShredSize+1):][:l.ShredSize]
		}
	}
	s.hashes.Store(placeOf(body), n.hash)
	k, _ := s.blocks.LoadOrStore(n, &known{body, shred.Commit(l, shreds)})
	return k.(*known).coded
}

// Digester implements suite.Suite.
func (s *Suite) Digester(h *block.Header) shred.Digester {
	coded := new(shred.Coded)
	if k, ok := s.blocks.Load(name{h.Hash, int(h.Beta)}); ok {
		coded = k.(*known).coded
	}
	return func(index int, data []byte) block.Digest {
		if index < len(coded.Shreds) && placeOf(data) == placeOf(coded.Shreds[index]) {
			return coded.Digest(index)
		}
		return shred.DigestOf(data)
	}
}

// Rebuild implements suite.Suite. Like the real decoder, it uses the parity only if a data shred is
// missing, and fails if any shred that it uses is wrong.
func (s *Suite) Rebuild(h *block.Header, shreds [][]byte) ([]byte, bool) {
	found, ok := s.blocks.Load(name{h.Hash, int(h.Beta)})
	if !ok {
		return nil, false
	}
	k, l := found.(*known), h.Layout()
	if l != k.coded.Layout {
		return nil, false
	}
	right := 0
	for i, given := range shreds[:min(len(shreds), l.Total)] {
		want := k.coded.Shreds[i]
		switch {
		case i == l.Data && right == l.Data:
			return k.body, true
		case len(given) != len(want):
		case &given[0] == &want[0] || bytes.Equal(given, want):
			right++
		default:
			return nil, false
		}
	}
	if right < l.Data {
		return nil, false
	}
	return k.body, true
}

// Sign implements suite.Suite with a checksum, which anybody could forge but no alteration survives.
func (*Suite) Sign(key ed25519.PrivateKey, message []byte) block.Signature {
	public := ident.KeyOf(key)
	return checksum(&public, message)
}

// Verify implements suite.Suite.
func (*Suite) Verify(batch []suite.Signed) []bool {
	valid := make([]bool, len(batch))
	for i := range batch {
		valid[i] = batch[i].Sig == checksum(&batch[i].Key, batch[i].Message)
	}
	return valid
}

// SignVote implements suite.Suite. The vote is known from then on by its address.
func (s *Suite) SignVote(key ed25519.PrivateKey, domain []byte, v *wire.Vote) {
	v.Sig, v.StandIn = s.Sign(key, v.AppendSigned(nil, domain)), v
}

// VerifyVotes implements suite.Suite. A copy of a vote is judged by its content.
func (*Suite) VerifyVotes(domain []byte, votes []*wire.Vote) []bool {
	valid := make([]bool, len(votes))
	for i, v := range votes {
		valid[i] = v.StandIn == v || v.Sig == checksum(&v.Voter, v.AppendSigned(nil, domain))
	}
	return valid
}

func checksum(key *ident.Key, message []byte) (sig block.Signature) {
	const odd = 0x9e3779b97f4a7c15
	word := xxhash.Sum64(message) ^ xxhash.Sum64(key[:])*odd
	for i := 0; i < len(sig); i += 8 {
		word = (word ^ word>>32) * odd
		binary.LittleEndian.PutUint64(sig[i:], word)
	}
	return sig
}
