package votes

import "github.com/larkcast/larkcast/internal/proto/wire"

const (
	// The votes in the window are allocated slabVotes at a time, and their data slabBytes at a time.
	// Larger slabs save no time, and keep more votes that have expired.
	slabVotes, slabBytes = 128, 16 << 10
	// maxSpare is how many copies are kept for reuse: a batch, and the votes that come while it is verified.
	maxSpare = 2 * maxBatch
)

// memory gives the votes that come off the wire a place, with no allocation for each.
//
// Such a vote is copied twice. Until it is verified it lives in a copy that will be used again. Only a genuine
// one moves to a slab. A slab lasts as long as any of its votes, so forgeries in it would be kept too.
// Slabs are never used again, which lets the uplink and the application's readers hold a vote as long as they like.
//
// A vote that has its ID when it comes is never copied: the simulator shares it among all nodes.
type memory struct {
	spare []spareCopy
	// votes and data are the rest of the present slabs.
	votes []wire.Vote
	data  []byte
}

// spareCopy has a vote's Data beside it, so that filling the vote need not wait to read it from cold memory.
type spareCopy struct {
	vote *wire.Vote
	data []byte
}

// borrow returns a copy of a vote that lasts until giveBack. One that is never given back is merely garbage.
func (m *memory) borrow(vote *wire.Vote) *wire.Vote {
	if len(m.spare) == 0 {
		m.spare = append(m.spare, spareCopy{vote: new(wire.Vote)})
	}
	last := len(m.spare) - 1
	borrowed := m.spare[last]
	m.spare = m.spare[:last]
	*borrowed.vote = *vote
	borrowed.vote.Data = append(borrowed.data[:0], vote.Data...)
	return borrowed.vote
}

// giveBack ends the life of an entry's vote, if that is borrowed.
func (m *memory) giveBack(e *entry) {
	if !e.borrowed {
		return
	}
	if len(m.spare) < maxSpare {
		m.spare = append(m.spare, spareCopy{e.vote, e.vote.Data})
	}
	e.vote, e.borrowed = nil, false
}

// keep moves an entry's vote to a slab, if it is borrowed.
func (m *memory) keep(e *entry) {
	if !e.borrowed {
		return
	}
	size := len(e.vote.Data)
	if len(m.votes) == 0 {
		m.votes = make([]wire.Vote, slabVotes)
	}
	if len(m.data) < size {
		m.data = make([]byte, slabBytes)
	}
	kept := &m.votes[0]
	*kept = *e.vote
	kept.Data = m.data[:size:size]
	copy(kept.Data, e.vote.Data)
	m.votes, m.data = m.votes[1:], m.data[size:]
	m.giveBack(e)
	e.vote = kept
}
