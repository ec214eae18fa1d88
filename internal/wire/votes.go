package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
)

// The messages that push votes through the overlay and recover the ones that the push missed.
const (
	TypeVoteBatch Type = Type(FamilyVotes)<<4 + iota
	TypeVoteHandoff
	TypeVoteAck
	TypeVotePoll
	TypeVoteTally
	TypeVoteWant
)

func init() {
	register[VoteBatch]()
	register[VoteHandoff]()
	register[VoteAck]()
	register[VotePoll]()
	register[VoteTally]()
	register[VoteWant]()
}

const (
	// MaxVoteSize is the most data in one vote, in bytes. The least is one byte.
	MaxVoteSize = 1024
	// VoteRoom is how many bytes of votes fit in either message that carries them.
	VoteRoom = MaxMessage - 6
	// voterPrefix is how many leading bytes of a voter's key are sent.
	voterPrefix = 8
)

// Vote is one signed vote.
type Vote struct {
	// Voter is the signer. Only its prefix is sent, so in a parsed vote the rest is zero. Votes that
	// reach the application have the whole key.
	Voter ident.Key
	// Time is the voter's wall clock, in microseconds since 1970.
	Time uint64
	// Rank decides which votes are shed under overload: the highest first.
	Rank uint16
	Data []byte
	// StandIn is not sent. In a large simulation it may stand in for the check of Sig.
	StandIn *Vote
	Sig     block.Signature
}

// ID names a vote among those of about the same Time. The start of a signature is as good as a hash
// once the signature has been checked.
func (v *Vote) ID() uint64 { return binary.BigEndian.Uint64(v.Sig[:]) }

// Size returns an upper bound, at most one over, on the length of the vote's encoding.
func (v *Vote) Size() int { return voterPrefix + 8 + 2 + len(v.Sig) + 2 + len(v.Data) }

// VoteDomain returns what every vote's signed bytes start with on the named network.
func VoteDomain(network string) []byte {
	name := sha256.Sum256([]byte(network))
	return append([]byte("larkcast vote 1"), name[:]...)
}

// AppendSigned appends the bytes that Sig covers.
func (v *Vote) AppendSigned(b, domain []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, domain...), v.Time)
	b = binary.BigEndian.AppendUint16(b, v.Rank)
	return append(b, v.Data...)
}

// VoteBatch carries votes that the receiver need not pass on: the last hop, or the answer to a VoteWant.
type VoteBatch struct {
	Votes []*Vote
}

// VoteHandoff makes the receiver responsible for bringing votes to a subtree.
type VoteHandoff struct {
	Seq uint16 // named in the VoteAck
	// Depth names the subtree: the receiver's own, at this depth.
	Depth uint8
	// Passes counts how often the votes were handed on without their subtree getting smaller.
	Passes uint8
	Votes  []*Vote
}

// VoteAck accepts handoffs.
type VoteAck struct {
	Seqs []uint16
}

// VotePoll asks for a VoteTally.
type VotePoll struct {
	// UptimeMs is how long the sender has run, or 65535 if longer. Older votes are of no use to it.
	UptimeMs uint16
}

// SlotSum sums up the votes that a node has seen in one slot of time.
type SlotSum struct {
	Count uint32
	Sum   uint32 // of the low 32 bits of their IDs
}

// VoteTally sums up consecutive slots.
type VoteTally struct {
	First uint64
	Slots []SlotSum
}

// VoteWant asks for the votes of one slot that are not in a Bloom filter.
type VoteWant struct {
	Slot uint64
	// Part of Parts limits the request to the votes whose ID leaves that remainder.
	Part, Parts uint8
	MaxRank     uint16
	Salt        uint32
	Filter      []byte // a whole number of 64-bit words; empty asks for everything
}

// Type implements Message.
func (*VoteBatch) Type() Type { return TypeVoteBatch }

// Type implements Message.
func (*VoteHandoff) Type() Type { return TypeVoteHandoff }

// Type implements Message.
func (*VoteAck) Type() Type { return TypeVoteAck }

// Type implements Message.
func (*VotePoll) Type() Type { return TypeVotePoll }

// Type implements Message.
func (*VoteTally) Type() Type { return TypeVoteTally }

// Type implements Message.
func (*VoteWant) Type() Type { return TypeVoteWant }

func codeVote(c *coder, at **Vote) {
	if c.direction == reading {
		if c.failed {
			return
		}
		*at = new(Vote)
	}
	v := *at
	c.fixed(v.Voter[:voterPrefix])
	u64(c, &v.Time)
	u16(c, &v.Rank)
	c.fixed(v.Sig[:])
	c.bytes(&v.Data)
}

func (m *VoteBatch) code(c *coder) { list(c, &m.Votes, codeVote) }

func (m *VoteHandoff) code(c *coder) {
	u16(c, &m.Seq)
	u8(c, &m.Depth)
	u8(c, &m.Passes)
	list(c, &m.Votes, codeVote)
}

func (m *VoteAck) code(c *coder) { list(c, &m.Seqs, u16) }

func (m *VotePoll) code(c *coder) { u16(c, &m.UptimeMs) }

func (m *VoteTally) code(c *coder) {
	varint(c, &m.First)
	list(c, &m.Slots, func(c *coder, s *SlotSum) {
		if varint(c, &s.Count); s.Count > 0 {
			u32(c, &s.Sum)
		}
	})
}

func (m *VoteWant) code(c *coder) {
	varint(c, &m.Slot)
	u8(c, &m.Part)
	u8(c, &m.Parts)
	u16(c, &m.MaxRank)
	u32(c, &m.Salt)
	c.rest(&m.Filter)
}
