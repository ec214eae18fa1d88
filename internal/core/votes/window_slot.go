package votes

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// slot is the set of genuine votes whose Time lies in one period.
type slot struct {
	set
	index       uint64
	generations [generations]bool   // of its votes
	opened      env.Time            // when the latest of those began
	stretch     *stretch            // which covers it once it is forgotten
	marks       map[*wire.Vote]mark // only for the votes that were relayed, came by express or are withheld

	bytes int
	sum   wire.SlotSum // of the votes that are not withheld
	whole wire.SlotSum // of all the votes
	// byGroup is the parts of sum, or nil.
	byGroup *groupSums
	// holders are up to two peers whose tallies have shown all the votes. One of two is not a vote's first hop.
	holders []*peer.Peer
	// watched has the votes that entered the network from this node, and may need a repair.
	watched map[*wire.Vote]suspicion

	// stranded is the own votes that were not seen to get out in their window, until a peer has shown the whole slot.
	stranded   []*wire.Vote
	collectors []*peer.Peer

	wants  int  // how often it was asked for
	agreed bool // some peer had just these votes
}

// mark is what the node did with a vote, other than deliver it.
type mark struct {
	// withheld: the application has not accepted it. It is kept so that it is not fetched again.
	withheld bool
	// steps has a bit for each depth from which the node has sent it on.
	steps uint64
	// ahead: it came by express, and the push has yet to hand it to the node.
	ahead bool
}

// add takes a vote that the slot does not hold.
func (s *slot) add(v *wire.Vote) {
	s.insert(v)
	s.bytes += v.Size()
	s.addToSum(v, 1)
	s.whole.Count++
	s.whole.Sum += uint32(v.ShortID())
	s.holders = nil
}

// addToSum adds a vote so many times, modulo 2³².
func (s *slot) addToSum(v *wire.Vote, times uint32) {
	s.sum = wire.SlotSum{Count: s.sum.Count + times, Sum: s.sum.Sum + times*uint32(v.ShortID())}
	if s.byGroup != nil {
		s.byGroup.add(v, times)
	}
}

func (s *slot) withholds(v *wire.Vote) bool { return s.marks[v].withheld }

// told notes a peer's sum of the slot.
func (s *slot) told(from *peer.Peer, theirs wire.SlotSum) {
	if theirs == s.whole && len(s.holders) < 2 && !slices.Contains(s.holders, from) {
		s.holders, s.stranded = append(s.holders, from), nil
	}
}

// collectedBy notes that a holder has asked a narrow node for the stranded votes. No tally shows that it has got them, so several must.
func (s *slot) collectedBy(p *peer.Peer) {
	if !slices.Contains(s.collectors, p) {
		s.collectors = append(s.collectors, p)
	}
	if len(s.collectors) == holdersEach {
		s.stranded, s.collectors = nil, nil
	}
}

// withhold takes one of the slot's votes out of its sum, or puts it back.
func (s *slot) withhold(v *wire.Vote, withheld bool) {
	switch {
	case s.marks[v].withheld == withheld:
	case withheld:
		s.addToSum(v, math.MaxUint32)
		s.setMark(v, mark{withheld: true})
	default:
		s.addToSum(v, 1)
		delete(s.marks, v)
	}
}

// step notes that one of the slot's votes is sent on from a depth, and reports whether that is new.
func (s *slot) step(v *wire.Vote, depth uint8) bool {
	steps, bit := s.marks[v].steps, uint64(1)<<min(depth, 63)
	s.setMark(v, mark{steps: steps | bit})
	return steps&bit == 0
}

// handed notes that the push has handed the node one of the slot's votes, and reports whether only the express was earlier.
func (s *slot) handed(v *wire.Vote) (first bool) {
	first = s.marks[v].ahead
	if first {
		delete(s.marks, v)
	}
	return first
}

func (s *slot) setMark(v *wire.Vote, m mark) {
	if s.marks == nil {
		s.marks = map[*wire.Vote]mark{}
	}
	s.marks[v] = m
}

// groupSums sums up votes by their groups.
type groupSums [wire.GroupCount]wire.SlotSum

// add adds a vote so many times, modulo 2³².
func (g *groupSums) add(v *wire.Vote, times uint32) {
	part := &g[v.Data[0]]
	part.Count, part.Sum = part.Count+times, part.Sum+times*uint32(v.ShortID())
}

func (g *groupSums) of(groups []byte) (sum wire.SlotSum) {
	for _, group := range groups {
		sum = wire.SlotSum{Count: sum.Count + g[group].Count, Sum: sum.Sum + g[group].Sum}
	}
	return sum
}

// sums returns the parts of the slot's sum. They are kept from the first call on, so that a node which nobody asks needs no memory for them.
func (s *slot) sums() *groupSums {
	if s.byGroup == nil {
		s.byGroup = new(groupSums)
		for vote := range s.all() {
			if !s.withholds(vote) {
				s.byGroup.add(vote, 1)
			}
		}
	}
	return s.byGroup
}

// taken returns the sum of a slot's votes in the groups that the node takes, and how many they are with the withheld ones.
func (w *window) taken(s *slot) (sum wire.SlotSum, count int) {
	if !w.narrow() {
		return s.sum, s.count
	}
	for vote := range s.all() {
		if w.groups.Takes(vote) {
			if count++; !s.withholds(vote) {
				sum = wire.SlotSum{Count: sum.Count + 1, Sum: sum.Sum + uint32(vote.ShortID())}
			}
		}
	}
	return sum, count
}

// set holds votes by their IDs. They are listed in the order in which they came, which is that of their memory, so reading
// them all misses the cache little. A hash table with linear probing finds them, in half the memory and time of a map.
type set struct {
	secret uint64 // odd; keeps a voter from making its votes fall on one place
	places []listed
	votes  []*wire.Vote
	count  int
}

// listed is a place in a set's table. It is zero if that is free, and else has a tag from a vote's ID above the vote's number in the list, counted from 1.
type listed uint32

const (
	// numberBits is room for more votes than a window may hold.
	numberBits = 22
	numberMask = 1<<numberBits - 1
	// smallestSet is the places that a set has at least.
	smallestSet = 8
)

// newSet returns a set with room for some votes, and a few more. It grows as needed.
func newSet(secret uint64, expected int) set {
	return set{secret: secret | 1, places: make([]listed, smallestSet+expected*3/2), votes: make([]*wire.Vote, 0, expected*9/8)}
}

// seek returns the place of a vote whose ID begins with some bytes, at least those of a short ID, or else the free one where that belongs.
func (s *set) seek(id []byte) (place *listed, tag listed) {
	home, rest := bits.Mul64(binary.BigEndian.Uint64(id)*s.secret, uint64(len(s.places)))
	tag = listed(rest>>32) &^ numberMask
	for at := int(home); ; at++ {
		if at == len(s.places) {
			at = 0
		}
		place = &s.places[at]
		if *place == 0 || *place&^numberMask == tag && bytes.HasPrefix(s.votes[*place&numberMask-1].ID[:], id) {
			return place, tag
		}
	}
}

// find returns the vote that has v's ID, or nil.
func (s *set) find(v *wire.Vote) *wire.Vote { return s.findByPrefix(v.ID[:]) }

// findByPrefix returns a vote whose ID begins with some bytes, at least those of a short ID, or nil.
func (s *set) findByPrefix(prefix []byte) *wire.Vote {
	place, _ := s.seek(prefix)
	if *place == 0 {
		return nil
	}
	return s.votes[*place&numberMask-1]
}

// insert takes a vote that the set does not hold.
func (s *set) insert(v *wire.Vote) {
	s.votes = append(s.votes, v)
	if 5*len(s.votes) > 4*len(s.places) {
		s.places, s.count = make([]listed, 2*len(s.places)), 0
	}
	for ; s.count < len(s.votes); s.count++ {
		place, tag := s.seek(s.votes[s.count].ID[:])
		*place = tag | listed(s.count+1)
	}
}

func (s *set) clear() {
	if s.count > 0 {
		clear(s.places)
		clear(s.votes)
		s.votes, s.count = s.votes[:0], 0
	}
}

func (s *set) all() iter.Seq[*wire.Vote] { return slices.Values(s.votes) }
