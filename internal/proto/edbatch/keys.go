//go:build amd64 && !purego

package edbatch

import (
	"sync"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// cachedKeys bounds the cache. A key takes about 320 bytes, and only once it has voted.
const cachedKeys = 16384

// expandedKey is a key A, and 2^127 A. With both, a scalar of 254 bits becomes two of 127.
type expandedKey struct{ low, high affine }

// keyCache only saves time: a key that it does not give is expanded again. It never waits for its lock,
// because the holder may be a thread of low priority that is not running.
type keyCache struct {
	mu   sync.RWMutex
	keys map[ident.Key]*expandedKey
}

// fetch copies the voters' keys to their terms, and appends to missing the places of those that it lacks.
func (c *keyCache) fetch(votes []*wire.Vote, terms *chunkTerms, missing []int) []int {
	var keys map[ident.Key]*expandedKey
	if c.mu.TryRLock() {
		defer c.mu.RUnlock()
		keys = c.keys
	}
	// Finding all before copying any lets the processor wait for many cache misses at once.
	var found [chunkSize]*expandedKey
	for i, v := range votes {
		found[i] = keys[v.Voter]
	}
	for i, key := range found[:len(votes)] {
		if key == nil {
			missing = append(missing, i)
			continue
		}
		terms.keyLow(i).point = key.low
		terms.keyHigh(i).point = key.high
	}
	return missing
}

// keep saves the keys at the given places.
func (c *keyCache) keep(votes []*wire.Vote, terms *chunkTerms, places []int) {
	if !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	if c.keys == nil {
		c.keys = map[ident.Key]*expandedKey{}
	}
	for _, i := range places {
		if c.keys[votes[i].Voter] != nil {
			continue
		}
		key := c.makeRoom()
		key.low, key.high = terms.keyLow(i).point, terms.keyHigh(i).point
		c.keys[votes[i].Voter] = key
	}
}

// makeRoom returns memory for a key. A full cache evicts one at random: voters take turns, so the
// one that was used longest ago is the next to be needed.
func (c *keyCache) makeRoom() *expandedKey {
	if len(c.keys) >= cachedKeys {
		for voter, key := range c.keys {
			delete(c.keys, voter)
			return key
		}
	}
	return new(expandedKey)
}

// expand writes each key's point to low, and its multiple to high. It returns false if a key is no point.
func (w *workspace) expand(keys []*[32]byte, low, high []*affine) bool {
	if !w.decoder.decode(keys) {
		return false
	}
	w.decoder.export(low)
	w.decoder.shift(len(keys), &w.spare)
	w.decoder.export(high)
	return true
}

// setKeys sets the points of the votes' key terms. It returns false if a key is no point.
func (w *workspace) setKeys(cache *keyCache, votes []*wire.Vote) bool {
	var places [chunkSize]int
	missing := cache.fetch(votes, &w.terms, places[:0])
	n := len(missing)
	if n == 0 {
		return true
	}
	var keys [chunkSize]*[32]byte
	var low, high [chunkSize]*affine
	for j, i := range missing {
		keys[j] = (*[32]byte)(&votes[i].Voter)
		low[j], high[j] = &w.terms.keyLow(i).point, &w.terms.keyHigh(i).point
	}
	if !w.expand(keys[:n], low[:n], high[:n]) {
		return false
	}
	cache.keep(votes, &w.terms, missing)
	return true
}
