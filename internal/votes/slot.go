package votes

import (
	"math/bits"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/wire"
)

// slot is the set of genuine votes whose Time lies in one stretch. It is a hash table with linear
// probing, at about half the size of a map, and a miss reads nothing but the small array of tags.
type slot struct {
	index  uint64
	opened env.Time
	secret uint64  // odd; keeps a voter from making its IDs collide
	tags   []uint8 // zero where votes has no entry
	votes  []*wire.Vote
	marks  map[uint64]mark // only for the few votes that were relayed or rejected

	count int
	sum   wire.SlotSum // of the votes that the node would serve
	bytes int
	own   []*wire.Vote // those that the node cast

	quietUntil    env.Time // the answer to a want may still be on its way
	wants, offers int
	agreed        bool // some peer had just these votes
}

// mark is what the node did with a vote, other than deliver it.
type mark struct {
	rejected bool
	from, to uint8 // it was sent into the buckets in [from, to)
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

// seek returns the place that holds id, or else the free one where it belongs.
func (s *slot) seek(id uint64) (place int, tag uint8) {
	home, rest := bits.Mul64(id*s.secret, uint64(len(s.tags)))
	place, tag = int(home), max(uint8(rest>>56), 1)
	for s.tags[place] != 0 && (s.tags[place] != tag || s.votes[place].ID() != id) {
		if place++; place == len(s.tags) {
			place = 0
		}
	}
	return place, tag
}

func (s *slot) find(id uint64) *wire.Vote {
	if place, _ := s.seek(id); s.tags[place] != 0 {
		return s.votes[place]
	}
	return nil
}

func (s *slot) put(v *wire.Vote) {
	place, tag := s.seek(v.ID())
	s.tags[place], s.votes[place] = tag, v
}

// add takes a vote that the slot does not hold.
func (s *slot) add(v *wire.Vote) {
	if 5*(s.count+1) > 4*len(s.tags) {
		s.resize(2 * len(s.tags))
	}
	s.put(v)
	s.count++
	s.sum.Count++
	s.sum.Sum += uint32(v.ID())
	s.bytes += v.Size()
}

// reject keeps a vote that was just added only so that it is not checked or fetched again.
func (s *slot) reject(v *wire.Vote) {
	s.setMark(v.ID(), mark{rejected: true})
	s.sum.Count--
	s.sum.Sum -= uint32(v.ID())
}

func (s *slot) setMark(id uint64, m mark) {
	if s.marks == nil {
		s.marks = map[uint64]mark{}
	}
	s.marks[id] = m
}
