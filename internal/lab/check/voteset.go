package check

import (
	"encoding/binary"
	"math/bits"

	"github.com/larkcast/larkcast/internal/lab/record"
)

// voteSet is a set of vote IDs. It works a word at a time, since a large run has a billion pairs.
// Sets that meet in one operation have the same length.
type voteSet []uint64

func newVoteSet(votes int) voteSet { return make(voteSet, (votes+63)/64) }

func voteSetOf(b record.Bits, votes int) voteSet {
	s := newVoteSet(votes)
	padded := make([]byte, 8*len(s))
	copy(padded, b)
	for i := range s {
		s[i] = binary.LittleEndian.Uint64(padded[8*i:])
	}
	return s
}

func (s voteSet) has(id int) bool { return s[id/64]&(1<<(id%64)) != 0 }
func (s voteSet) add(id int)      { s[id/64] |= 1 << (id % 64) }
func (s voteSet) drop(id int)     { s[id/64] &^= 1 << (id % 64) }

// addRange adds the IDs from first up to, but without, end.
func (s voteSet) addRange(first, end int) {
	for first < end {
		n := min(end-first, 64-first%64)
		s[first/64] |= ^uint64(0) >> (64 - n) << (first % 64)
		first += n
	}
}

func (s voteSet) merge(other voteSet) {
	for i := range s {
		s[i] |= other[i]
	}
}

func (s voteSet) keep(other voteSet) {
	for i := range s {
		s[i] &= other[i]
	}
}

func (s voteSet) remove(other voteSet) {
	for i := range s {
		s[i] &^= other[i]
	}
}

// all yields the IDs in order. The one that it has yielded may be dropped.
func (s voteSet) all(yield func(id int) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(64*i + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

func (s voteSet) size() (n int64) {
	for _, word := range s {
		n += int64(bits.OnesCount64(word))
	}
	return n
}
