package shred

import (
	"crypto/sha256"
	"hash"
	"sync"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/parallel"
	"github.com/larkcast/larkcast/internal/proto/shred/sha16"
)

// Hasher hashes a body from its start, as far as it has come. It is safe for concurrent use.
type Hasher struct {
	mu        sync.Mutex
	size      int
	chain     hash.Hash
	hashed    int
	midstates []block.Midstate
}

// NewHasher returns a Hasher for a body of some size.
func NewHasher(size int) *Hasher { return &Hasher{size: size, chain: sha256.New()} }

// Advance hashes what is new of a body's first bytes.
func (h *Hasher) Advance(prefix []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.advance(prefix)
}

func (h *Hasher) advance(prefix []byte) {
	count, length := block.Segments(h.size)
	for end := (len(h.midstates) + 1) * length; len(h.midstates) < count && end <= len(prefix); end += length {
		h.chain.Write(prefix[h.hashed:end])
		h.hashed, h.midstates = end, append(h.midstates, sha16.StateOf(h.chain))
	}
	if h.hashed < len(prefix) {
		h.chain.Write(prefix[h.hashed:])
		h.hashed = len(prefix)
	}
}

// Sum hashes the rest of the body, and also returns its midstates.
func (h *Hasher) Sum(body []byte) (ident.Hash, []block.Midstate) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.advance(body)
	return ident.Hash(h.chain.Sum(nil)), h.midstates
}

// sumWith returns the SHA-256 of a body, whatever is claimed for its midstates. It hashes each segment from the claim before it, side
// by side. The chain then takes over the results that began at its own state, and hashes the other segments again.
func sumWith(body []byte, claimed []block.Midstate) ident.Hash {
	count, length := block.Segments(len(body))
	initial := sha16.StateOf(sha256.New())
	begins, ends := make([]sha16.State, count), make([]sha16.State, count)
	for i := range begins {
		if begins[i] = initial; i > 0 {
			begins[i] = claimed[i-1]
		}
	}
	copy(ends, begins)
	parallel.Each(parallel.Workers(len(body)), count/sha16.Lanes, func(_, group int) {
		var segments [sha16.Lanes][]byte
		for lane := range segments {
			segments[lane] = body[(group*sha16.Lanes+lane)*length:][:length]
		}
		sha16.Resume((*[sha16.Lanes]sha16.State)(ends[group*sha16.Lanes:]), &segments)
	})
	state := initial
	for i := range count {
		if begins[i] != state {
			chain := sha16.From(state, 0)
			chain.Write(body[i*length:][:length])
			ends[i] = sha16.StateOf(chain)
		}
		state = ends[i]
	}
	chain := sha16.From(state, count*length)
	chain.Write(body[count*length:])
	return ident.Hash(chain.Sum(nil))
}
