package standin

import (
	"bytes"
	"crypto/ed25519"
	"sync"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// keptCoded is how many bytes of the latest blocks keep their parity in memory.
	keptCoded = 128 << 20
	// keptVotes is about how many of the latest votes are recognised in a copy.
	keptVotes = 1 << 17
)

// Suite is one suite.Suite for all the nodes of a simulation. It really hashes, encodes and signs each
// block, and verifies each vote, once, and from then on recognises the results, mostly by their addresses. What it
// does not recognise goes to the real suite, so every answer is the real one. It keeps every body
// that it has encoded.
type Suite struct {
	actual suite.Suite
	hashes sync.Map                             // place to ident.Hash
	blocks sync.Map                             // name to *known
	signed sync.Map                             // signature to struct{}
	votes  [keptVotes]atomic.Pointer[wire.Vote] // good ones, by their ID

	mu         sync.Mutex
	recent     []*known // those that are still coded, oldest first
	recentSize int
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
	hash   ident.Hash
	layout block.Layout
}

type known struct {
	body  shred.Body
	coded atomic.Pointer[shred.Coded] // nil once the block is old
}

type signature struct {
	key     ident.Key
	sig     block.Signature
	message string
}

// NewSuite returns a suite that knows no block yet.
func NewSuite() *Suite { return &Suite{actual: suite.Real()} }

// Sum implements suite.Suite.
func (s *Suite) Sum(body []byte) ident.Hash {
	if hash, ok := s.hashes.Load(placeOf(body)); ok {
		return hash.(ident.Hash)
	}
	return s.actual.Sum(body)
}

// Encode implements suite.Suite.
func (s *Suite) Encode(body []byte, beta int) *shred.Coded {
	return s.EncodeAs(block.LayoutOf(len(body), beta), body)
}

// Cut implements suite.Suite. Its receivers will need the parity too.
func (s *Suite) Cut(body []byte, beta int) *shred.Coded { return s.Encode(body, beta) }

// EncodeAs implements suite.Suite.
func (s *Suite) EncodeAs(l block.Layout, body []byte) *shred.Coded {
	n, k := name{s.Sum(body), l}, new(known)
	if found, ok := s.blocks.Load(n); ok && placeOf(found.(*known).body.Bytes) == placeOf(body) {
		if coded := found.(*known).coded.Load(); coded != nil {
			return coded // a publish is being repeated
		}
	}
	coded := s.actual.EncodeAs(l, body)
	k.body = shred.Body{Tree: coded.Tree, Bytes: body}
	k.coded.Store(coded)
	s.hashes.Store(placeOf(body), n.hash)
	s.blocks.Store(n, k)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent, s.recentSize = append(s.recent, k), s.recentSize+len(body)
	for s.recentSize > keptCoded {
		s.recent[0].coded.Store(nil)
		s.recent, s.recentSize = s.recent[1:], s.recentSize-len(s.recent[0].body.Bytes)
	}
	return coded
}

// Sign implements suite.Suite.
func (s *Suite) Sign(key ed25519.PrivateKey, message []byte) block.Signature {
	sig := s.actual.Sign(key, message)
	s.signed.Store(signature{ident.KeyOf(key), sig, string(message)}, struct{}{})
	return sig
}

// Verify implements suite.Suite.
func (s *Suite) Verify(batch []suite.Signed) []bool {
	valid := make([]bool, len(batch))
	for i, claim := range batch {
		_, made := s.signed.Load(signature{claim.Key, claim.Sig, string(claim.Message)})
		valid[i] = made || s.actual.Verify(batch[i : i+1])[0]
	}
	return valid
}

// VerifyVotes implements suite.Suite. All nodes are taken to be on one network, and so in one domain.
func (s *Suite) VerifyVotes(domain []byte, votes []*wire.Vote) []bool {
	valid := make([]bool, len(votes))
	for i, v := range votes {
		valid[i] = s.verifyVote(domain, v)
	}
	return valid
}

func (s *Suite) verifyVote(domain []byte, v *wire.Vote) bool {
	slot := &s.votes[v.ShortID()%keptVotes]
	if good := slot.Load(); good == v || good != nil && good.Voter == v.Voter && good.Sig == v.Sig &&
		good.Time == v.Time && good.Rank == v.Rank && bytes.Equal(good.Data, v.Data) {
		return true
	}
	valid := s.actual.VerifyVotes(domain, []*wire.Vote{v})[0]
	if valid {
		slot.Store(v)
	}
	return valid
}
