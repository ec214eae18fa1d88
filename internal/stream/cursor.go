package stream

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/store"
)

// MaxProducers is the most producers that the text of a cursor may name.
const MaxProducers = 4096

const (
	cursorPrefix = "c1"
	positionSize = len(ident.Key{}) + 8 + len(ident.Hash{})
)

// ErrCursor is the error of text that is not a cursor.
var ErrCursor = errors.New("not a cursor")

var cursorText = base64.RawURLEncoding.Strict()

// Cursor says what an application has seen: the last block of each producer, sorted by producer.
// Of a producer that it does not mention nothing was seen. It means the same on every node, and is
// never changed in place.
type Cursor []store.Position

// At returns the position of one producer.
func (c Cursor) At(producer ident.Key) store.Position { return store.Positions(c).At(producer) }

// Advance returns a copy that has moved to each of the given positions that lies further on.
func (c Cursor) Advance(to ...store.Position) Cursor {
	return Cursor(store.Positions(c).Advance(to...))
}

// String returns opaque, URL-safe text that is never empty. It ends with a checksum, because a
// cursor that was cut short would otherwise deliver some producers' blocks again.
func (c Cursor) String() string {
	b := make([]byte, 0, len(c)*positionSize+crc32.Size)
	for _, p := range c {
		b = append(b, p.Producer[:]...)
		b = binary.BigEndian.AppendUint64(b, p.Seq)
		b = append(b, p.Hash[:]...)
	}
	return cursorPrefix + cursorText.EncodeToString(binary.BigEndian.AppendUint32(b, ^crc32.ChecksumIEEE(b)))
}

// Parse accepts exactly the texts that String returns.
func Parse(text string) (Cursor, error) {
	if len(text) > len(cursorPrefix)+cursorText.EncodedLen(MaxProducers*positionSize+crc32.Size) {
		return nil, fmt.Errorf("%w: it is too long", ErrCursor)
	}
	digits, ok := strings.CutPrefix(text, cursorPrefix)
	if !ok {
		return nil, fmt.Errorf("%w: a cursor starts with %q", ErrCursor, cursorPrefix)
	}
	altered := fmt.Errorf("%w: it was cut short or altered", ErrCursor)
	b, err := cursorText.DecodeString(digits)
	if err != nil {
		return nil, altered
	}
	var c Cursor
	for ; len(b) >= positionSize; b = b[positionSize:] {
		var p store.Position
		rest := b[copy(p.Producer[:], b):]
		p.Seq = binary.BigEndian.Uint64(rest)
		copy(p.Hash[:], rest[8:])
		if p.Seq == 0 || p.Seq > store.MaxSeq || len(c) > 0 && c[len(c)-1].Producer.Compare(p.Producer) >= 0 {
			return nil, altered
		}
		c = append(c, p)
	}
	if c.String() != text { // which checks the length and the checksum
		return nil, altered
	}
	return c, nil
}

// Origin returns the cursor at which a node's history begins, once the node has settled that.
func Origin(s *store.Store) (Cursor, bool) {
	if !s.Begun() {
		return nil, false
	}
	return s.Floors(), true
}
