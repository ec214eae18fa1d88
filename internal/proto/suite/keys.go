package suite

import (
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// cachedKeys is how many public keys are kept decompressed, at about 1.5 KB each.
	cachedKeys = 8192
	// staleAfter is how many misses empty a full cache, so that it follows a changing list of voters.
	staleAfter = 64 * cachedKeys
)

// keyCache saves a quarter of a verification. It evicts nothing for a newcomer: with more voters than
// places, that costs more than the hits save.
type keyCache struct {
	mu     sync.Mutex
	keys   map[ident.Key]*voi.ExpandedPublicKey
	misses int
}

// get returns nil if the key is no point, or there is no room for it, or the cache is in use. It never
// waits, because the holder of the lock may be a thread of low priority that is not running.
func (c *keyCache) get(key *ident.Key) *voi.ExpandedPublicKey {
	if !c.mu.TryLock() {
		return nil
	}
	defer c.mu.Unlock()
	expanded, ok := c.keys[*key]
	switch {
	case ok:
	case len(c.keys) < cachedKeys:
		expanded, _ = voi.NewExpandedPublicKey(key[:])
		c.keys[*key] = expanded
	default:
		if c.misses++; c.misses%staleAfter == 0 {
			clear(c.keys)
		}
	}
	return expanded
}
