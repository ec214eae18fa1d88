package stream

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// The text of a cursor begins with one of these.
const (
	plainPrefix   = "c1" // positions alone
	trailPrefix   = "c2" // with their trails
	refsPrefix    = "c3" // their count, then as c2, then their refs
	manyPrefix    = "c4" // for more than trailProducers: each position with its lineage
	crossedPrefix = "c5" // the crossings, then the prefix and the bytes of c3 or c4
)

// trailProducers is the most producers whose trails and earlier refs the text of a cursor has. It keeps every cursor
// that would fit a proxy's 8 KB header without trails within that size.
const trailProducers = 32

// ErrCursor is the error of text that is not a cursor.
var ErrCursor = errors.New("not a cursor")

var cursorText = base64.RawURLEncoding.Strict()

// Cursor says what an application has seen: the last block of each producer, sorted by producer.
// Of a producer that it does not mention nothing was seen. It means the same on every node, and is
// never changed in place.
type Cursor []store.Mark

func (c Cursor) search(producer ident.Key) (int, bool) {
	return slices.BinarySearchFunc(c, producer, func(m store.Mark, key ident.Key) int { return m.Producer.Compare(key) })
}

// At returns the position of one producer.
func (c Cursor) At(producer ident.Key) store.Position {
	if i, found := c.search(producer); found {
		return c[i].Position
	}
	return store.Position{Producer: producer}
}

// Advance returns a copy that has moved to each of the given positions that lies further on.
// Consecutive positions of one producer, in any order, make its trail.
func (c Cursor) Advance(to ...store.Position) Cursor {
	c = slices.Clone(c)
	for _, p := range slices.SortedStableFunc(slices.Values(to), func(a, b store.Position) int {
		return cmp.Or(a.Producer.Compare(b.Producer), cmp.Compare(a.Seq, b.Seq))
	}) {
		if i, found := c.search(p.Producer); found {
			c[i] = c[i].Advance(p)
		} else if p.Seq > 0 {
			c = slices.Insert(c, i, store.Mark{Position: p})
		}
	}
	return c
}

// After returns the cursor of an application that has taken a Block, or accepted the loss in a Gap.
// Other events leave it as it is.
func (c Cursor) After(e *Event) Cursor {
	switch e.Kind {
	case Gap:
		return c.Advance(e.Position())
	case Block:
		i, found := c.search(e.Producer)
		c = slices.Clone(c)
		if !found {
			c = slices.Insert(c, i, store.Mark{})
		}
		c[i] = c[i].Pass(e.Position(), e.Lineage)
	}
	return c
}

// Positions returns the cursor without its trails and refs.
func (c Cursor) Positions() []store.Position {
	positions := make([]store.Position, len(c))
	for i, m := range c {
		positions[i] = m.Position
	}
	return positions
}

// String returns opaque, URL-safe text that is never empty. It ends with a checksum, because a
// cursor that was cut short would otherwise deliver some producers' blocks again.
func (c Cursor) String() string {
	prefix, b := plainPrefix, make([]byte, 0, len(c)*store.PositionSize+crc32.Size)
	switch few := len(c) <= trailProducers; {
	case few && slices.ContainsFunc(c, store.Mark.HasRefs):
		prefix, b = refsPrefix, store.AppendRefs(store.AppendMarks(append(b, byte(len(c))), c), c)
	case few && slices.ContainsFunc(c, func(m store.Mark) bool { return m.Trail != "" }):
		prefix, b = trailPrefix, store.AppendMarks(b, c)
	case slices.ContainsFunc(c, func(m store.Mark) bool { return m.Lineage() != 0 }):
		prefix, b = manyPrefix, appendWithLineages(b, c)
	default:
		for _, m := range c {
			b = m.Append(b)
		}
	}
	crossings := store.CrossingsOf(c)
	if len(crossings) > 0 {
		prefix, b = crossedPrefix, slices.Concat(crossings.Append(nil), []byte(prefix), b)
	}
	return prefix + cursorText.EncodeToString(binary.BigEndian.AppendUint32(b, ^crc32.ChecksumIEEE(b)))
}

// appendWithLineages appends each position and its lineage. Numbers are varints, so that up to block 2^28
// the two are no longer than a position in a c1 cursor.
func appendWithLineages(b []byte, c Cursor) []byte {
	for _, m := range c {
		b = append(append(b, m.Producer[:]...), m.Hash[:]...)
		b = binary.BigEndian.AppendUint32(b, uint32(m.Lineage().Ref()))
		b = binary.AppendUvarint(b, m.Seq)
	}
	return b
}

// parseWithLineages undoes appendWithLineages, as far as the bytes allow.
func parseWithLineages(b []byte) (c Cursor) {
	const (
		hashAt    = len(ident.Key{})
		lineageAt = hashAt + len(ident.Hash{})
		seqAt     = lineageAt + store.ShortRefSize
	)
	for len(b) > seqAt {
		seq, size := binary.Uvarint(b[seqAt:])
		if size <= 0 {
			break
		}
		at := store.Position{Producer: ident.Key(b), Seq: seq, Hash: ident.Hash(b[hashAt:])}
		c = append(c, store.Mark{}.Pass(at, store.Lineage(binary.BigEndian.Uint32(b[lineageAt:]))))
		b = b[seqAt+size:]
	}
	return c
}

// Parse accepts exactly the texts that String returns.
func Parse(text string) (c Cursor, _ error) {
	prefix := text[:min(len(text), len(plainPrefix))]
	if !slices.Contains([]string{plainPrefix, trailPrefix, refsPrefix, manyPrefix, crossedPrefix}, prefix) {
		return nil, fmt.Errorf("%w: a cursor starts with one of %q to %q", ErrCursor, plainPrefix, crossedPrefix)
	}
	altered := fmt.Errorf("%w: it was cut short or altered", ErrCursor)
	b, err := cursorText.DecodeString(text[len(prefix):])
	if err != nil || len(b) < crc32.Size {
		return nil, altered
	}
	b = b[:len(b)-crc32.Size]
	var crossings store.Crossings
	if prefix == crossedPrefix {
		crossings, b = store.ParseCrossings(b)
		if len(b) < len(prefix) {
			return nil, altered
		}
		prefix, b = string(b[:len(prefix)]), b[len(prefix):]
	}
	switch prefix {
	case refsPrefix:
		if len(b) == 0 || len(b) <= int(b[0])*store.RefsSize {
			return nil, altered
		}
		refsAt := len(b) - int(b[0])*store.RefsSize
		c, _ = store.ParseMarks(b[1:refsAt])
		store.ParseRefs(b[refsAt:], c)
	case manyPrefix:
		c = parseWithLineages(b)
	case trailPrefix:
		c, _ = store.ParseMarks(b)
	default:
		for ; len(b) >= store.PositionSize; b = b[store.PositionSize:] {
			c = append(c, store.Mark{Position: store.ParsePosition(b)})
		}
	}
	crossings.Restore(c)
	for i, m := range c {
		if m.Seq == 0 || m.Seq > store.MaxSeq || i > 0 && c[i-1].Producer.Compare(m.Producer) >= 0 {
			return nil, altered
		}
	}
	if c.String() != text { // which checks the length and the checksum
		return nil, altered
	}
	return c, nil
}

// Origin returns the cursor at which a node's history begins, once the node has settled that.
func Origin(s *store.Store) (Cursor, bool) {
	if s.Proposed() != nil || !s.Begun() {
		return nil, false
	}
	return Cursor{}.Advance(s.Beginning()...), true
}

// Head returns the last of a producer's blocks that a stream can reach. Its hash is zero if unknown.
func Head(s *store.Store, producer ident.Key) store.Position {
	head := store.Position{Producer: producer, Seq: s.Head(producer)}
	if h := s.Preferred(producer, head.Seq); h != nil {
		head.Hash = h.Hash
	} else if latest := s.Latest(producer); latest != nil && latest.Seq == head.Seq {
		head.Hash = latest.Hash
	} else if base := s.BeginsAfter(producer); base.Seq == head.Seq {
		return base
	}
	return head
}

// End returns the cursor that follows every block that a node can deliver now.
func End(s *store.Store) Cursor {
	marks := store.Marks{}
	for _, producer := range s.Producers() {
		marks.Advance(markAt(s, Head(s, producer)))
	}
	return marks.Sorted()
}

// WithRefs returns a copy in which the marks without refs have those of the store's own blocks. That is right
// for a reader that took its blocks from this store, and for any other it hides nothing that its marks would show.
// A mark with only its last lineage gets the earlier ones if that is the store's.
func (c Cursor) WithRefs(s *store.Store) Cursor {
	c = slices.Clone(c)
	for i, m := range c {
		if m.OldestRef() < m.Seq {
			continue
		}
		own := markAt(s, m.Position)
		if m.Lineage() == 0 || m.Lineage() == own.Lineage() {
			c[i].Refs = own.Refs
		}
	}
	return c
}

// markAt returns the mark of a reader that has come to a position by the store's blocks.
func markAt(s *store.Store, at store.Position) store.Mark {
	var way []*block.Header
	for len(way) < store.RefBlocks {
		h := s.Find(at.Producer, at.Seq, at.Hash)
		if h == nil {
			break
		}
		way = append(way, h)
		at.Seq, at.Hash = at.Seq-1, h.Prev
	}
	mark := store.Mark{Position: at}
	if at.Seq == 0 {
		mark.Hash = ident.Hash{} // block 1 has no predecessor, whatever it names
	}
	for _, h := range slices.Backward(way) {
		mark = mark.Take(h)
	}
	return mark
}
