package wire

import "slices"

const (
	// MaxLargeVote is the most data in a large vote, in bytes. Such a vote travels in VoteParts.
	MaxLargeVote = 32 << 10
	// partRoom is the data in a VotePart, and firstPartRoom that in the first, which also has the voter, the rank and the signature.
	partRoom      = MaxMessage - 33
	firstPartRoom = partRoom - (voteHead - 8)
)

// Large reports whether a vote travels in parts, and so only to peers that read them.
func (v *Vote) Large() bool { return len(v.Data) > MaxVoteSize }

// VoteWeight returns how many votes one of a size stands for, in the bounds on bytes: one for each MaxVoteSize that it begins.
func VoteWeight(size int) int { return max(1, (size+MaxVoteSize-1)/MaxVoteSize) }

// Weight returns the vote's VoteWeight.
func (v *Vote) Weight() int { return VoteWeight(len(v.Data)) }

// PartsOf returns in how many parts a large vote of a size travels: at most 29.
func PartsOf(size int) int { return 1 + (size-firstPartRoom+partRoom-1)/partRoom }

// partBounds returns where a part lies in the data of a vote of a size.
func partBounds(index, size int) (start, end int) {
	end = firstPartRoom + index*partRoom
	return max(end-partRoom, 0), min(end, size)
}

// LargeRef names a large vote. With less of its ID, a voter could make two whose parts an honest relay would mix.
type LargeRef struct {
	Time uint64
	ID   [16]byte
}

// LargeRef returns the name of a vote that has its ID.
func (v *Vote) LargeRef() LargeRef { return LargeRef{v.Time, [16]byte(v.ID[:])} }

// PartKind is the message that a large vote would be in, if it fitted.
type PartKind uint8

// The kinds. A part that is sent again has none, and only fills its gap.
const (
	PartAgain PartKind = iota
	PartOfBatch
	PartOfHandoff
	PartOfExpress
)

// Wrapping is a VoteBatch, VoteHandoff or VoteExpress without its votes.
type Wrapping struct {
	Kind                                   PartKind
	Seq                                    uint16
	Depth, Passes                          uint8
	More, Answer, Gather, Patient, StandIn bool
}

// Around returns the message with one vote in it, or nil for PartAgain.
func (w Wrapping) Around(v *Vote) Message {
	switch votes := []*Vote{v}; w.Kind {
	case PartOfBatch:
		return &VoteBatch{More: w.More, Answer: w.Answer, Votes: votes}
	case PartOfHandoff:
		return &VoteHandoff{Seq: w.Seq, Depth: w.Depth, Passes: w.Passes, Gather: w.Gather, Patient: w.Patient, StandIn: w.StandIn, Votes: votes}
	case PartOfExpress:
		return &VoteExpress{Depth: w.Depth, Votes: votes}
	}
	return nil
}

// VotePart is one datagram of a message that holds a large vote. Any one part says what the message is.
type VotePart struct {
	Wrapping
	Ref   LargeRef
	Size  uint16 // of the vote's data
	Index uint8
	// Vote has the voter, the rank and the signature, which only the first part sends. In a part that has not been
	// encoded it is the whole vote, with its ID, so that the simulator's nodes share one copy.
	Vote *Vote
	Data []byte
}

// VotePartWant asks the sender of some parts of a vote for the others.
type VotePartWant struct {
	Ref LargeRef
	// Missing has a bit for each part, from the lowest.
	Missing uint32
	// Handoffs has the seq of each that waits for them.
	Handoffs []uint16
}

// Part returns one part of a large vote that has its ID.
func (v *Vote) Part(w Wrapping, index int) *VotePart {
	start, end := partBounds(index, len(v.Data))
	return &VotePart{Wrapping: w, Ref: v.LargeRef(), Size: uint16(len(v.Data)), Index: uint8(index), Vote: v, Data: v.Data[start:end:end]}
}

// AppendCut appends a message of votes, or its parts if it holds a large one. That must be its only vote.
func AppendCut(messages []Message, m Message) []Message {
	var w Wrapping
	var votes []*Vote
	switch m := m.(type) {
	case *VoteBatch:
		w, votes = Wrapping{Kind: PartOfBatch, More: m.More, Answer: m.Answer}, m.Votes
	case *VoteHandoff:
		w, votes = Wrapping{Kind: PartOfHandoff, Seq: m.Seq, Depth: m.Depth, Passes: m.Passes, Gather: m.Gather, Patient: m.Patient, StandIn: m.StandIn}, m.Votes
	case *VoteExpress:
		w, votes = Wrapping{Kind: PartOfExpress, Depth: m.Depth}, m.Votes
	}
	if len(votes) != 1 || !votes[0].Large() {
		return append(messages, m)
	}
	for index := range PartsOf(len(votes[0].Data)) {
		messages = append(messages, votes[0].Part(w, index))
	}
	return messages
}

// Join returns the vote of which it is given all parts, in order. Like one that is parsed it has no ID, unless it was never encoded.
func Join(parts []*VotePart) *Vote {
	head := parts[0].Vote
	if !slices.ContainsFunc(parts, func(p *VotePart) bool { return p.Vote != head }) && len(head.Data) == int(parts[0].Size) {
		return head
	}
	v := &Vote{Time: parts[0].Ref.Time, Rank: head.Rank, Sig: head.Sig, Data: make([]byte, 0, parts[0].Size)}
	copy(v.Voter[:VoterPrefix], head.Voter[:])
	for _, p := range parts {
		v.Data = append(v.Data, p.Data...)
	}
	return v
}

// Type implements Message.
func (*VotePart) Type() Type { return TypeVotePart }

// Type implements Message.
func (*VotePartWant) Type() Type { return TypeVotePartWant }

func (r *LargeRef) code(c *coder) {
	u64(c, &r.Time)
	c.fixed(r.ID[:])
}

func (m *VotePart) code(c *coder) {
	low, high := m.Kind&1 != 0, m.Kind&2 != 0
	c.flags(&low, &high, &m.More, &m.Answer, &m.Gather, &m.Patient, &m.StandIn)
	u16(c, &m.Seq)
	u8(c, &m.Depth)
	u8(c, &m.Passes)
	m.Ref.code(c)
	u16(c, &m.Size)
	u8(c, &m.Index)
	if c.direction == reading {
		if low {
			m.Kind |= 1
		}
		if high {
			m.Kind |= 2
		}
		if c.require(m.Size > MaxVoteSize && m.Size <= MaxLargeVote && int(m.Index) < PartsOf(int(m.Size))); c.failed {
			return
		}
		if m.Index == 0 {
			m.Vote = new(Vote)
		}
	}
	if m.Index == 0 && m.Vote != nil {
		c.fixed(m.Vote.Voter[:VoterPrefix])
		u16(c, &m.Vote.Rank)
		c.fixed(m.Vote.Sig[:])
	}
	if c.direction == reading {
		start, end := partBounds(int(m.Index), int(m.Size))
		m.Data = c.keep(end - start)
	} else {
		c.fixed(m.Data)
	}
}

func (m *VotePartWant) code(c *coder) {
	m.Ref.code(c)
	u32(c, &m.Missing)
	list(c, &m.Handoffs, u16)
}
