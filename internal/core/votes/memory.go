package votes

import (
	"slices"
	"unsafe"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Votes are allocated slabVotes at a time, and their data slabBytes at a time.
	// Larger slabs save no time, and keep more votes that have expired.
	slabVotes, slabBytes = 128, 16 << 10
	// maxDebt is room for a few batches of votes that wait to be verified.
	maxDebt = 1 << 20
	// Each byte of a genuine vote makes up for one part in keptPerWasted of a byte that was wasted.
	// Fewer parts end the single allocations sooner after a flood, and let forgeries take more memory.
	keptPerWasted = 4
)

// memory gives the votes that come off the wire a place, with no allocation for each.
//
// A slab lasts as long as any of its votes, so the forgeries and repeats in it stay in memory too. They are
// counted as a debt that only genuine votes pay off, and beyond maxDebt each vote is allocated singly. So over
// any period slabs waste at most maxDebt, and one part in keptPerWasted of the genuine votes' size.
//
// Slabs are never used again, so the uplink and the application's readers may hold a vote as long as they like.
type memory struct {
	// votes and data are the rest of the present slabs.
	votes []wire.Vote
	data  []byte
	// debt is the bytes in slabs that have not proved to be genuine votes, less what has been paid off.
	debt int
}

func footprint(vote *wire.Vote) int { return int(unsafe.Sizeof(*vote)) + len(vote.Data) }

// place returns a lasting copy of a vote, and whether that is in a slab.
func (m *memory) place(vote *wire.Vote) (copied *wire.Vote, inSlab bool) {
	if m.debt > maxDebt {
		single := *vote
		single.Data = slices.Clone(vote.Data)
		return &single, false
	}
	m.debt += footprint(vote)
	size := len(vote.Data)
	if len(m.votes) == 0 {
		m.votes = make([]wire.Vote, slabVotes)
	}
	if len(m.data) < size {
		m.data = make([]byte, slabBytes)
	}
	copied = &m.votes[0]
	*copied = *vote
	copied.Data = m.data[:size:size]
	copy(copied.Data, vote.Data)
	m.votes, m.data = m.votes[1:], m.data[size:]
	return copied, true
}

// kept notes that an entry's vote has entered the window.
func (m *memory) kept(e *entry) {
	paid := footprint(e.vote) / keptPerWasted
	if e.inSlab {
		paid += footprint(e.vote)
	}
	m.debt = max(0, m.debt-paid)
}
