package votes

import (
	"iter"
	"math/bits"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// set holds votes by their IDs. It is a hash table with linear probing, which takes half the memory
// and time of a map, and is read in an order that a seed decides.
type set struct {
	secret uint64  // odd; keeps a voter from making its votes fall on one place
	tags   []uint8 // zero where votes has no entry
	votes  []*wire.Vote
	count  int
}

// smallestSet is the places that a set has at least.
const smallestSet = 8

// newSet returns a set with room for some votes. It grows as needed.
func newSet(secret uint64, expected int) set {
	s := set{secret: secret | 1}
	s.resize(smallestSet + expected*3/2)
	return s
}

func (s *set) resize(size int) {
	old := s.votes
	s.tags, s.votes = make([]uint8, size), make([]*wire.Vote, size)
	for _, v := range old {
		if v != nil {
			s.put(v)
		}
	}
}

// seek returns the place that holds a vote with v's ID, or else the free one where it belongs.
func (s *set) seek(v *wire.Vote) (place int, tag uint8) {
	home, rest := bits.Mul64(v.ShortID()*s.secret, uint64(len(s.tags)))
	place, tag = int(home), max(uint8(rest>>56), 1)
	for s.tags[place] != 0 && (s.tags[place] != tag || s.votes[place].ID != v.ID) {
		place++
		if place == len(s.tags) {
			place = 0
		}
	}
	return place, tag
}

// find returns the vote that has v's ID, or nil.
func (s *set) find(v *wire.Vote) *wire.Vote {
	place, _ := s.seek(v)
	if s.tags[place] == 0 { // which saves a look at the larger array
		return nil
	}
	return s.votes[place]
}

func (s *set) put(v *wire.Vote) {
	place, tag := s.seek(v)
	s.tags[place], s.votes[place] = tag, v
}

// insert takes a vote that the set does not hold.
func (s *set) insert(v *wire.Vote) {
	if 5*(s.count+1) > 4*len(s.tags) {
		s.resize(2 * len(s.tags))
	}
	s.put(v)
	s.count++
}

func (s *set) clear() {
	if s.count > 0 {
		clear(s.tags)
		clear(s.votes)
		s.count = 0
	}
}

func (s *set) all() iter.Seq[*wire.Vote] {
	return func(yield func(*wire.Vote) bool) {
		for _, v := range s.votes {
			if v != nil && !yield(v) {
				return
			}
		}
	}
}
