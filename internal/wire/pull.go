package wire

import "github.com/larkcast/larkcast/internal/block"

// The messages that move a saved block's bytes to a node that asks for them.
const (
	TypePull Type = Type(FamilyChain)<<4 + iota
	TypeChunk
	TypeLack
)

func init() {
	register[Pull]()
	register[Chunk]()
	register[Lack]()
}

// MaxChunks is the most that one Pull may ask for.
const MaxChunks = 1024

// Range is Count consecutive shreds.
type Range struct{ First, Count uint16 }

// AppendIndex adds one shred to ranges, by lengthening the last if the shred follows it.
func AppendIndex(ranges []Range, index uint16) []Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].First+ranges[last].Count == index {
		ranges[last].Count++
		return ranges
	}
	return append(ranges, Range{First: index, Count: 1})
}

// Pull asks a node that has saved a block for some of its data shreds.
type Pull struct {
	Block  block.Ref
	Live   bool // served as Repair, ahead of CatchUp
	Ranges []Range
}

// Chunk is one data shred in answer to a Pull. It has no proof: only the block's hash vouches for it.
type Chunk struct {
	Block block.Ref
	Index uint16
	Data  []byte
}

// Lack says that a request for a block's data will not be served in full, so ask elsewhere.
type Lack struct {
	Block block.Ref
	Busy  bool // the sender has the block, but no upload to spare
}

// Type implements Message.
func (*Pull) Type() Type { return TypePull }

// Type implements Message.
func (*Chunk) Type() Type { return TypeChunk }

// Type implements Message.
func (*Lack) Type() Type { return TypeLack }

func (m *Pull) code(c *coder) {
	u64(c, &m.Block)
	c.flag(&m.Live)
	list(c, &m.Ranges, func(c *coder, r *Range) {
		u16(c, &r.First)
		varint(c, &r.Count)
	})
}

func (m *Chunk) code(c *coder) {
	u64(c, &m.Block)
	u16(c, &m.Index)
	c.rest(&m.Data)
}

func (m *Lack) code(c *coder) {
	u64(c, &m.Block)
	c.flag(&m.Busy)
}
