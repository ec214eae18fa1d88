//go:build amd64 && !purego

package edbatch

import (
	"encoding/binary"
	"sync"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// cachedKeys bounds the cache. A key takes about 320 bytes, and only once it has voted.
const cachedKeys = 16384

// expandedKey is a key A, and 2^127 A. With both, a scalar of 254 bits becomes two of 127.
type expandedKey struct {
	key       ident.Key
	low, high affine
}

// keyStart is the first bytes of a key. A map of these takes a third of the memory of one of whole keys, and so misses the processor's cache less.
type keyStart uint64

func startOf(key *ident.Key) keyStart { return keyStart(binary.LittleEndian.Uint64(key[:])) }

// keyCache only saves time: a key that it does not give is expanded again. It never waits for its lock,
// because the holder may be a thread of low priority that is not running.
type keyCache struct {
	mu   sync.RWMutex
	keys map[keyStart]*expandedKey
}

// fetch copies the signers' points to their terms, and appends to missing the places of those that it lacks.
func (c *keyCache) fetch(chunk []signer, terms *keyTerms, missing []int) []int {
	var keys map[keyStart]*expandedKey
	if c.mu.TryRLock() {
		defer c.mu.RUnlock()
		keys = c.keys
	}
	// Finding all before copying any lets the processor wait for many cache misses at once.
	var found [chunkSize]*expandedKey
	for i := range chunk {
		found[i] = keys[startOf(&chunk[i].key)]
	}
	for i, key := range found[:len(chunk)] {
		if key == nil || key.key != chunk[i].key {
			missing = append(missing, i)
			continue
		}
		terms.low(i).point = key.low
		terms.high(i).point = key.high
	}
	return missing
}

// keep saves the keys at the given places. One takes the place of another that starts alike.
func (c *keyCache) keep(chunk []signer, terms *keyTerms, places []int) {
	if !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	if c.keys == nil {
		c.keys = map[keyStart]*expandedKey{}
	}
	for _, i := range places {
		start := startOf(&chunk[i].key)
		if c.keys[start] == nil {
			c.keys[start] = c.makeRoom()
		}
		*c.keys[start] = expandedKey{chunk[i].key, terms.low(i).point, terms.high(i).point}
	}
}

// makeRoom returns memory for a key. A full cache evicts one at random: voters take turns, so the
// one that was used longest ago is the next to be needed.
func (c *keyCache) makeRoom() *expandedKey {
	if len(c.keys) >= cachedKeys {
		for start, key := range c.keys {
			delete(c.keys, start)
			return key
		}
	}
	return new(expandedKey)
}

// expand sets the points of the signers at the given places. It returns false if a key is no point.
func (w *workspace) expand(chunk []signer, places []int) bool {
	var keys [chunkSize]*[32]byte
	var low, high [chunkSize]*affine
	for j, i := range places {
		keys[j] = (*[32]byte)(&chunk[i].key)
		low[j], high[j] = &w.keys.low(i).point, &w.keys.high(i).point
	}
	n := len(places)
	if !w.decoder.decode(keys[:n]) {
		return false
	}
	w.decoder.export(low[:n])
	w.decoder.shift(n, &w.spare)
	w.decoder.export(high[:n])
	return true
}
