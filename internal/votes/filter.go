package votes

import (
	"encoding/binary"
	"math/bits"

	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// filterBits is the bits for each vote. About 2% of missing votes then look present, and the next
	// want, with another salt, finds them.
	filterBits = 10
	// maxFilterWords keeps a want within a datagram, with room for an uneven split into parts.
	maxFilterWords = 144
)

// filterSpot returns the offset of the word in a want's Bloom filter that stands for an ID, and the
// bits in it.
func filterSpot(w *wire.VoteWant, id uint64) (offset int, mask uint64) {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(id^uint64(w.Salt), odd)
	h := high ^ low
	word, _ := bits.Mul64(h, uint64(len(w.Filter)/8))
	return int(word) * 8, 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63)
}

func partOf(id uint64, parts uint8) uint8 {
	if parts == 1 {
		return 0
	}
	return uint8(id % uint64(parts))
}

// wantsFor returns requests that together ask for every vote that a slot lacks.
func wantsFor(s *slot, salt uint32, maxRank uint16) []*wire.VoteWant {
	words := (s.count*filterBits + 63) / 64
	wants := make([]*wire.VoteWant, max(1, (words+maxFilterWords-1)/maxFilterWords))
	parts := uint8(len(wants)) // maxHeld keeps it in range
	for i := range wants {
		filter := make([]byte, 8*((words+len(wants)-1)/len(wants)))
		wants[i] = &wire.VoteWant{Slot: s.index, Part: uint8(i), Parts: parts, MaxRank: maxRank, Salt: salt, Filter: filter}
	}
	for _, vote := range s.votes {
		if vote != nil {
			w := wants[partOf(vote.ID(), parts)]
			offset, mask := filterSpot(w, vote.ID())
			binary.LittleEndian.PutUint64(w.Filter[offset:], binary.LittleEndian.Uint64(w.Filter[offset:])|mask)
		}
	}
	return wants
}

// wanted reports whether a well-formed want asks for a vote of its slot.
func wanted(w *wire.VoteWant, vote *wire.Vote) bool {
	if partOf(vote.ID(), w.Parts) != w.Part {
		return false
	}
	if len(w.Filter) > 0 {
		if offset, mask := filterSpot(w, vote.ID()); binary.LittleEndian.Uint64(w.Filter[offset:])&mask == mask {
			return false
		}
	}
	return vote.Rank <= w.MaxRank
}
