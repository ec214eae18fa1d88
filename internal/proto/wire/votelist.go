package wire

import "encoding/binary"

// Where a vote's fields lie in its encoding. The length of the data follows the head, and then the data.
const (
	voteTimeAt = VoterPrefix
	voteRankAt = voteTimeAt + 8
	voteSigAt  = voteRankAt + 2
	voteHead   = voteSigAt + len(Vote{}.Sig)
)

// voteScratch is the memory into which a Parser reads the votes of each datagram in turn.
type voteScratch struct {
	votes []*Vote
	used  int
}

// take returns n votes that are not in use.
func (s *voteScratch) take(n int) []*Vote {
	first := s.used
	s.used += n
	for len(s.votes) < s.used {
		s.votes = append(s.votes, new(Vote))
	}
	return s.votes[first:s.used:s.used]
}

// votes codes votes behind their count. A vote that is read lasts only until the parser's next call.
// Votes come by the thousand, so the head of each is coded in one step, and not field by field.
func (c *coder) votes(votes *[]*Vote) {
	n := uint16(len(*votes))
	varint(c, &n)
	if c.direction == reading {
		c.require(int(n)*voteHead <= len(c.buf))
		if c.failed || n == 0 {
			return
		}
		*votes = c.scratch.take(int(n))
	}
	for _, v := range *votes {
		switch c.direction {
		case measuring:
			c.size += voteHead
			c.bytes(&v.Data)
		case writing:
			c.buf = append(c.buf, v.Voter[:VoterPrefix]...)
			c.buf = binary.BigEndian.AppendUint64(c.buf, v.Time)
			c.buf = binary.BigEndian.AppendUint16(c.buf, v.Rank)
			c.buf = append(c.buf, v.Sig[:]...)
			c.bytes(&v.Data)
		case reading:
			c.readVote(v)
		}
	}
}

func (c *coder) readVote(v *Vote) {
	head := c.take(voteHead)
	if c.failed {
		return
	}
	var size uint16
	varint(c, &size)
	*v = Vote{Time: binary.BigEndian.Uint64(head[voteTimeAt:]), Rank: binary.BigEndian.Uint16(head[voteRankAt:]), Data: c.take(int(size))}
	copy(v.Voter[:], head[:VoterPrefix])
	copy(v.Sig[:], head[voteSigAt:])
}
