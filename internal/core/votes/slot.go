package votes

import (
	"iter"
	"math/bits"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// slot is the set of genuine votes whose Time lies in one period. It is a hash table with linear
// probing, which takes half the memory of a map and is read in an order that a seed decides.
type slot struct {
	index   uint64
	opened  env.Time
	stretch *stretch // which covers it once it is forgotten
	secret  uint64   // odd; keeps a voter from making its votes fall on one place
	tags    []uint8  // zero where votes has no entry
	votes   []*wire.Vote
	marks   map[*wire.Vote]mark // only for the votes that were relayed or are withheld

	count, bytes int
	sum          wire.SlotSum // of the votes that are not withheld

	wants  int  // how often it was asked for
	agreed bool // some peer had just these votes
}

// mark is what the node did with a vote, other than deliver it.
type mark struct {
	// withheld: the application has not accepted it. It is kept so that it is not fetched again.
	withheld bool
	// steps has a bit for each depth from which the node has sent it on.
	steps uint64
}

func (s *slot) resize(size int) {
	old := s.votes
	s.tags, s.votes = make([]uint8, size), make([]*wire.Vote, size)
	for _, v := range old {
		if v != nil {
			s.put(v)
		}
	}
}

// seek returns the place that holds a vote with v's ID, or else the free one where it belongs.
func (s *slot) seek(v *wire.Vote) (place int, tag uint8) {
	home, rest := bits.Mul64(v.ShortID()*s.secret, uint64(len(s.tags)))
	place, tag = int(home), max(uint8(rest>>56), 1)
	for s.tags[place] != 0 && (s.tags[place] != tag || s.votes[place].ID != v.ID) {
		if place++; place == len(s.tags) {
			place = 0
		}
	}
	return place, tag
}

func (s *slot) find(v *wire.Vote) *wire.Vote {
	if place, _ := s.seek(v); s.tags[place] != 0 {
		return s.votes[place]
	}
	return nil
}

func (s *slot) put(v *wire.Vote) {
	place, tag := s.seek(v)
	s.tags[place], s.votes[place] = tag, v
}

// add takes a vote that the slot does not hold.
func (s *slot) add(v *wire.Vote) {
	if 5*(s.count+1) > 4*len(s.tags) {
		s.resize(2 * len(s.tags))
	}
	s.put(v)
	s.count++
	s.bytes += v.Size()
	s.sum.Count++
	s.sum.Sum += uint32(v.ShortID())
}

func (s *slot) all() iter.Seq[*wire.Vote] {
	return func(yield func(*wire.Vote) bool) {
		for _, v := range s.votes {
			if v != nil && !yield(v) {
				return
			}
		}
	}
}

// withhold takes one of the slot's votes out of its sum, or puts it back.
func (s *slot) withhold(v *wire.Vote, withheld bool) {
	switch id := uint32(v.ShortID()); {
	case s.marks[v].withheld == withheld:
	case withheld:
		s.sum = wire.SlotSum{Count: s.sum.Count - 1, Sum: s.sum.Sum - id}
		s.setMark(v, mark{withheld: true})
	default:
		s.sum = wire.SlotSum{Count: s.sum.Count + 1, Sum: s.sum.Sum + id}
		delete(s.marks, v)
	}
}

// step notes that one of the slot's votes is sent on from a depth, and reports whether that is new.
func (s *slot) step(v *wire.Vote, depth uint8) bool {
	steps, bit := s.marks[v].steps, uint64(1)<<min(depth, 63)
	s.setMark(v, mark{steps: steps | bit})
	return steps&bit == 0
}

func (s *slot) setMark(v *wire.Vote, m mark) {
	if s.marks == nil {
		s.marks = map[*wire.Vote]mark{}
	}
	s.marks[v] = m
}
