package wire

import (
	"bytes"
	"iter"
	"math/bits"
	"strings"
)

// Groups is a set of groups of votes. A vote's group is the first byte of its data, so every release carries and signs it.
// Bit g%8 of byte g/8 stands for group g. Each set has one spelling, so sets can be compared with ==.
type Groups string

const (
	// AllGroups is what a node takes unless it says otherwise.
	AllGroups Groups = ""
	// NoGroups has no member.
	NoGroups Groups = "\x00"
	// GroupCount is how many groups there are.
	GroupCount = 256
	// MaxGroupsSize is the most that a set takes in a message.
	MaxGroupsSize = 1 + GroupCount/8
	// MaxInterestVoters is how many voters a VoteInterest or a VoteAccountWant may name.
	MaxInterestVoters = 8
)

type groupBits [GroupCount / 8]byte

func (b *groupBits) set() Groups {
	if bytes.Count(b[:], []byte{0xff}) == len(b) {
		return AllGroups
	}
	return max(Groups(strings.TrimRight(string(b[:]), "\x00")), NoGroups)
}

func (s Groups) bitmap() (b groupBits) {
	if s == AllGroups {
		return groupBits(bytes.Repeat([]byte{0xff}, len(b)))
	}
	copy(b[:], s)
	return b
}

// GroupsOf returns the set of some groups.
func GroupsOf(groups ...byte) Groups {
	var b groupBits
	for _, g := range groups {
		b[g/8] |= 1 << (g % 8)
	}
	return b.set()
}

// Has reports whether a group is in the set.
func (s Groups) Has(group byte) bool {
	return s == AllGroups || int(group/8) < len(s) && s[group/8]>>(group%8)&1 == 1
}

// Takes reports whether a vote's group is in the set.
func (s Groups) Takes(v *Vote) bool { return s == AllGroups || len(v.Data) > 0 && s.Has(v.Data[0]) }

// Len returns how many members the set has.
func (s Groups) Len() (members int) {
	if s == AllGroups {
		return GroupCount
	}
	for i := range len(s) {
		members += bits.OnesCount8(s[i])
	}
	return members
}

// All yields the members in order.
func (s Groups) All() iter.Seq[byte] {
	return func(yield func(byte) bool) {
		for i, eight := range s.bitmap() {
			for bit := 0; eight>>bit != 0; bit++ {
				if eight>>bit&1 == 1 && !yield(byte(8*i+bit)) {
					return
				}
			}
		}
	}
}

// With returns the union of two sets.
func (s Groups) With(other Groups) Groups {
	b := s.bitmap()
	for i, eight := range other.bitmap() {
		b[i] |= eight
	}
	return b.set()
}

// Covers reports whether the set has every member of another.
func (s Groups) Covers(other Groups) bool { return s.With(other) == s }

// Meets reports whether two sets share a member.
func (s Groups) Meets(other Groups) bool { return s.Common(other) != NoGroups }

// Common returns the intersection of two sets.
func (s Groups) Common(other Groups) Groups {
	b := s.bitmap()
	for i, eight := range other.bitmap() {
		b[i] &= eight
	}
	return b.set()
}

func groups(c *coder, s *Groups) {
	if c.text((*string)(s)); c.direction == reading {
		b := s.bitmap()
		c.require(b.set() == *s)
	}
}

// VoteInterest says which votes its sender is to be pushed on the last hop. It holds until the session has new keys, or one
// with a higher serial comes.
type VoteInterest struct {
	Serial uint32
	Groups Groups
	// Voters are the tags of the sender's own keys. Their votes are pushed too, since that shows them to have spread.
	Voters []uint32
	// Passing asks for every vote for the next 3 s: the sender has passed a duty on, and awaits its echo.
	Passing bool
	// Anchor, from a narrow node or a bridge, is the first 8 bytes of the ID of a holder that it reaches, or zero.
	Anchor uint64
	// Bridge says that the sender takes every vote only for the sake of a peer that cannot reach its anchor.
	Bridge bool
	// Unreached is the receiver's anchor if the sender cannot reach that, and else zero. It asks the receiver to be a bridge.
	Unreached uint64
}

// VoteAccountWant asks what the receiver has had of some groups in consecutive periods.
type VoteAccountWant struct {
	Groups  Groups
	First   uint64
	Periods uint8
	// Own is how many votes the sender's keys have cast in those periods. Nobody asks a narrow node for its census.
	Own []OwnCounts
}

// OwnCounts is one voter's votes in each of some consecutive periods.
type OwnCounts struct {
	Voter  uint32
	Counts []uint16
}

// VoteAccount answers a VoteAccountWant.
type VoteAccount struct {
	Groups  Groups
	First   uint64
	Periods []PeriodAccount
	// Digests has for each period the Digest of the sender's VoteCensus, or its Witnessed if the period is Uncounted. It may be empty.
	Digests []uint32
}

// PeriodAccount is what a node has had of some groups in one period.
type PeriodAccount struct {
	Standing Standing
	// Votes is not sent unless the standing is Whole or Short.
	Votes SlotSum
}

// Standing says what a PeriodAccount is worth.
type Standing uint8

const (
	// Uncounted means that the node did not take every vote of the period, or has yet to compare it.
	Uncounted Standing = iota
	// Whole means that a peer's census has shown no vote of any group that the node lacks.
	Whole
	// Short means that the node lacks some votes. It cannot know of which groups.
	Short
	// WholeUnsummed and ShortUnsummed are the same, for a period that is too old to be known by group.
	WholeUnsummed
	ShortUnsummed
)

// Summed reports whether an account of this standing has its Votes.
func (s Standing) Summed() bool { return s == Whole || s == Short }

// Type implements Message.
func (*VoteInterest) Type() Type { return TypeVoteInterest }

// Type implements Message.
func (*VoteAccountWant) Type() Type { return TypeVoteAccountWant }

// Type implements Message.
func (*VoteAccount) Type() Type { return TypeVoteAccount }

func (m *VoteInterest) code(c *coder) {
	varint(c, &m.Serial)
	groups(c, &m.Groups)
	list(c, &m.Voters, u32)
	c.flag(&m.Passing)
	omissible(c, &m.Anchor, varint)
	omissible(c, &m.Bridge, (*coder).flag)
	omissible(c, &m.Unreached, varint)
	c.require(len(m.Voters) <= MaxInterestVoters)
}

func (m *VoteAccountWant) code(c *coder) {
	groups(c, &m.Groups)
	varint(c, &m.First)
	u8(c, &m.Periods)
	list(c, &m.Own, func(c *coder, own *OwnCounts) {
		u32(c, &own.Voter)
		list(c, &own.Counts, varint)
	})
	c.require(len(m.Own) <= MaxInterestVoters)
}

func (m *VoteAccount) code(c *coder) {
	groups(c, &m.Groups)
	varint(c, &m.First)
	list(c, &m.Periods, func(c *coder, a *PeriodAccount) {
		if enum(c, &a.Standing, ShortUnsummed, Uncounted); a.Standing.Summed() {
			slotSum(c, &a.Votes)
		}
	})
	added(c, &m.Digests, nil, func(c *coder, digests *[]uint32) { list(c, digests, u32) })
}
