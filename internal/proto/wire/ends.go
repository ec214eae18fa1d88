package wire

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// The messages by which nodes share what they remember of forks that have expired.
const (
	TypeAskEnds Type = typeRetired + 1 + iota
	TypeEnd
	TypeSavedEnds
)

func init() {
	register[AskEnds]()
	register[End]()
	register[SavedEnds]()
}

// AskEnds asks for the receiver's records of a producer's expired branch ends, apart from those that the sender has.
type AskEnds struct {
	Producer Producer
	Held     []uint32 // their fingerprints
	Back     bool     // it answers an AskEnds, and is not answered with another
}

// End says that a block which ended a branch of a fork has expired.
type End struct {
	// Headers has that block's first. One of them shows that its number has several versions, and one that
	// the producer has reached the numbers below. There are at most three.
	Headers []block.Header
	// Last, unless it is zero, makes the record stand for any ends from the number of that block up to this one.
	Last  uint64
	Top   uint64 // the highest number that a node saved before it
	Until uint64 // the highest number that was known when it expired
}

// ReusedQuery is the query of WordReused. It asks for the records after so many.
type ReusedQuery struct{ Skip uint16 }

// ReusedWord is its payload. Each record has just its own header, since none shows the fork.
type ReusedWord struct {
	// Sum covers all of the signer's records, on whichever page.
	Sum  uint32
	More bool
	Ends []End
}

// SavedEnds asks which of a producer's expired branch ends the receiver knows to have been saved, or answers that.
type SavedEnds struct {
	Producer Producer
	Salt     uint64
	Back     bool // it is the answer
	Ends     []SavedEnd
}

// SavedEnd is one of those.
type SavedEnd struct {
	Print uint64 // of the salt, and of the block's number and hash
	// Beside, unless it is zero, is the number of a later block that does not descend from it, and Lineage is that block's.
	Beside  uint64
	Lineage block.Ref
	Tail    block.Digest // of that lineage, if the block is of version 3
}

// Type implements Message.
func (*SavedEnds) Type() Type { return TypeSavedEnds }

// Type implements Message.
func (*AskEnds) Type() Type { return TypeAskEnds }

// Type implements Message.
func (*End) Type() Type { return TypeEnd }

func (m *AskEnds) code(c *coder) {
	u64(c, &m.Producer)
	list(c, &m.Held, u32)
	c.flags(&m.Back)
}

func (m *End) code(c *coder) {
	list(c, &m.Headers, (*coder).header)
	c.require(len(m.Headers) <= 3)
	varint(c, &m.Last)
	varint(c, &m.Top)
	varint(c, &m.Until)
}

func (q *ReusedQuery) code(c *coder) { varint(c, &q.Skip) }

func (w *ReusedWord) code(c *coder) {
	u32(c, &w.Sum)
	c.flags(&w.More)
	list(c, &w.Ends, func(c *coder, end *End) {
		end.code(c)
		c.require(len(end.Headers) == 1)
	})
}

func (m *SavedEnds) code(c *coder) {
	u64(c, &m.Producer)
	u64(c, &m.Salt)
	c.flags(&m.Back)
	list(c, &m.Ends, func(c *coder, e *SavedEnd) {
		u64(c, &e.Print)
		varint(c, &e.Beside)
		u64(c, &e.Lineage)
	})
	long := slices.ContainsFunc(m.Ends, func(e SavedEnd) bool { return e.Tail != block.Digest{} })
	omissible(c, &long, func(c *coder, long *bool) { c.flags(long) })
	for i := 0; long && i < len(m.Ends); i++ {
		c.fixed(m.Ends[i].Tail[:])
	}
}
