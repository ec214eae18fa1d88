package votes

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
)

// roll is the list of voters, with what each has used of its rate limit.
type roll struct {
	keys  []ident.Key // sorted
	spent []env.Bucket
}

func newRoll(keys []ident.Key) roll { return roll{keys, make([]env.Bucket, len(keys))} }

// prefix is the part of a voter's key that is sent.
func prefix(k *ident.Key) uint64 { return binary.BigEndian.Uint64(k[:]) }

// find returns the first voter with the prefix of key. It runs for every vote, so it guesses the
// place, keys being spread evenly, and searches properly only if that fails.
func (r *roll) find(key *ident.Key) (index int, ok bool) {
	const guesses = 8
	want, n := prefix(key), uint64(len(r.keys))
	i, _ := bits.Mul64(want, n)
	for try := 0; try < guesses && i < n; try++ {
		switch got := prefix(&r.keys[i]); {
		case got < want:
			step, _ := bits.Mul64(want-got, n)
			i = min(i+max(step, 1), n-1)
		case got > want:
			step, _ := bits.Mul64(got-want, n)
			i -= min(max(step, 1), i)
		case i == 0 || prefix(&r.keys[i-1]) != want:
			return int(i), true
		}
	}
	return slices.BinarySearchFunc(r.keys, want, func(k ident.Key, want uint64) int {
		return cmp.Compare(prefix(&k), want)
	})
}
