package stream

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// The text of a cursor begins with one of these, or with one in between if an earlier release wrote it.
const (
	plainPrefix = "c1" // positions alone
	marksPrefix = "c6"
)

// shortBytes makes 8,100 characters, which fit a proxy's 8 KB header.
const shortBytes = 6073

// ErrCursor is the error of text that is not a cursor.
var ErrCursor = errors.New("not a cursor")

var cursorText = base64.RawURLEncoding.Strict()

// Cursor says what an application has seen: a mark for each producer, sorted by producer.
// Of a producer that it does not mention nothing was seen. It means the same on every node, and is
// never changed in place.
type Cursor []position.Mark

func (c Cursor) search(producer ident.Key) (int, bool) {
	return slices.BinarySearchFunc(c, producer, func(m position.Mark, key ident.Key) int { return m.Producer.Compare(key) })
}

// Mark returns the mark of one producer.
func (c Cursor) Mark(producer ident.Key) position.Mark {
	if i, found := c.search(producer); found {
		return c[i]
	}
	return position.Mark{Position: position.Position{Producer: producer}}
}

// At returns the position of one producer.
func (c Cursor) At(producer ident.Key) position.Position { return c.Mark(producer).Position }

// Advance returns a copy that has moved to each of the given positions that lies further on.
func (c Cursor) Advance(to ...position.Position) Cursor {
	marks := position.Marks{}
	marks.Advance(c...)
	for _, p := range to {
		marks.Advance(position.Mark{Position: p})
	}
	return marks.Sorted()
}

// After returns the cursor of an application that has taken an event's block, or accepted the loss in a Gap.
// Other events leave it as it is.
func (c Cursor) After(e *Event) Cursor {
	if e.Mark.Seq == 0 {
		return c
	}
	i, found := c.search(e.Producer)
	if found {
		return slices.Concat(c[:i], Cursor{e.Mark}, c[i+1:])
	}
	return slices.Concat(c[:i], Cursor{e.Mark}, c[i:])
}

// Positions returns the cursor without its lineages.
func (c Cursor) Positions() []position.Position {
	positions := make([]position.Position, len(c))
	for i, m := range c {
		positions[i] = m.Position
	}
	return positions
}

// String returns opaque, URL-safe text that is never empty.
func (c Cursor) String() string {
	if len(c) == 0 {
		return textOf(plainPrefix, nil) // which every release reads
	}
	return textOf(marksPrefix, position.AppendMarks(nil, c))
}

// Short is String for a cursor that may go in a URL. Beyond shortBytes it gives up anchors, the furthest first, which
// can only lengthen the repeats after a fork.
func (c Cursor) Short() string { return Cursor(position.Thin(c, shortBytes-crc32.Size)).String() }

// textOf adds a checksum, because a cursor that was cut short would otherwise deliver some producers' blocks again.
func textOf(prefix string, b []byte) string {
	return prefix + cursorText.EncodeToString(binary.BigEndian.AppendUint32(b, ^crc32.ChecksumIEEE(b)))
}

// Parse reads the text of a cursor of any release.
func Parse(text string) (c Cursor, _ error) {
	prefix := text[:min(len(text), len(plainPrefix))]
	if prefix < plainPrefix || prefix > marksPrefix {
		return nil, fmt.Errorf("%w: a cursor starts with one of %q to %q", ErrCursor, plainPrefix, marksPrefix)
	}
	b, _ := cursorText.DecodeString(text[len(prefix):]) // after an error the text does not match
	b = b[:max(0, len(b)-crc32.Size)]
	ok := textOf(prefix, b) == text
	if ok && prefix == marksPrefix {
		c, ok = position.ParseMarks(b)
	} else if ok {
		c, ok = position.ParseOldCursor(prefix, b)
	}
	for i, m := range c {
		inOrder := i == 0 || c[i-1].Producer.Compare(m.Producer) < 0
		ok = ok && inOrder && m.Seq > 0 && m.Seq <= position.MaxSeq
	}
	if !ok {
		return nil, fmt.Errorf("%w: it was cut short or altered", ErrCursor)
	}
	return c, nil
}
