// Package listing is the list that tells which spans of a block a node may hold already: its format, how it is coded
// for the push, and how it is matched with a pool. A list is only a hint, since every body is checked against its header.
package listing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"

	"github.com/dchest/siphash"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// MaxSpans is the most spans of one block.
const MaxSpans = 1 << 17

// Span is a part of a body that other nodes may hold under an ID.
type Span struct {
	Offset, Length int
	ID             ident.Hash
	// Hint says that the bytes were pushed ahead of the block, so that a node holds them without a pool.
	Hint bool
}

// Check returns what is wrong with the spans of a body of some size, or nil.
func Check(spans []Span, size int) error {
	if len(spans) > MaxSpans {
		return fmt.Errorf("there are %d spans, and a block has at most %d", len(spans), MaxSpans)
	}
	end := 0
	for i, s := range spans {
		switch {
		case s.Length < 1 || s.Offset < 0 || s.Length > size-s.Offset:
			return fmt.Errorf("span %d, of %d bytes at %d, is empty or outside the body's %d bytes", i, s.Length, s.Offset, size)
		case s.Offset < end:
			return fmt.Errorf("span %d begins at %d, before the one before it ends: give them in order and without overlap", i, s.Offset)
		}
		end = s.Offset + s.Length
	}
	return nil
}

// Pool is the transactions that a node holds. It is safe for concurrent use, and may be slow or wrong.
type Pool interface {
	// IDs yields the ID of each.
	IDs() iter.Seq[ident.Hash]
	// Get returns the bytes of one, which nobody changes afterwards, or nil.
	Get(id ident.Hash) []byte
}

// ShortID stands for an ID in one block's list.
type ShortID uint64

// shortSize is its bytes.
const shortSize = 5

// Entry is a Span as a list has it.
type Entry struct {
	Offset, Length int
	Short          ShortID
	Hint           bool
}

// List is the known spans of one body, in order.
type List struct {
	Entries []Entry

	salt [2]uint64
}

// newList salts a list with its body's hash, which nobody knows in time to prepare transactions that collide.
func newList(body ident.Hash) *List {
	return &List{salt: [2]uint64{binary.LittleEndian.Uint64(body[:]), binary.LittleEndian.Uint64(body[8:])}}
}

// Short returns the start of an ID's SipHash.
func (l *List) Short(id ident.Hash) ShortID {
	return ShortID(siphash.Hash(l.salt[0], l.salt[1], id[:]) % (1 << (8 * shortSize)))
}

// marshal returns the list of spans that have passed Check.
func marshal(body ident.Hash, spans []Span) (b []byte) {
	l, end := newList(body), 0
	for _, s := range spans {
		if gap := s.Offset - end; gap == 0 && !s.Hint {
			b = binary.AppendUvarint(b, flagged(s.Length, false))
		} else {
			b = binary.AppendUvarint(binary.AppendUvarint(b, flagged(s.Length, true)), flagged(gap, s.Hint))
		}
		b, end = binary.LittleEndian.AppendUint64(b, uint64(l.Short(s.ID)))[:len(b)+shortSize], s.Offset+s.Length
	}
	return b
}

func flagged(n int, flag bool) uint64 {
	if flag {
		return uint64(n)<<1 | 1
	}
	return uint64(n) << 1
}

// ErrMalformed is Parse's error.
var ErrMalformed = errors.New("malformed list")

// Parse reads the list of a body with some hash and size. Its entries lie within that body.
func Parse(b []byte, body ident.Hash, size int) (*List, error) {
	l, end, failed := newList(body), 0, false
	number := func() (n int, flag bool) {
		value, width := binary.Uvarint(b)
		if failed = failed || width <= 0 || value>>1 > uint64(size); failed {
			return 0, false
		}
		b = b[width:]
		return int(value >> 1), value&1 == 1
	}
	l.Entries = make([]Entry, 0, min(MaxSpans, len(b)/(shortSize+2)))
	for len(b) > 0 {
		length, more := number()
		gap, hint := 0, false
		if more {
			gap, hint = number()
		}
		if end += gap + length; failed || length == 0 || end > size || len(b) < shortSize || len(l.Entries) == MaxSpans {
			return nil, ErrMalformed
		}
		short := ShortID(binary.LittleEndian.Uint32(b)) | ShortID(b[4])<<32
		l.Entries, b = append(l.Entries, Entry{end - length, length, short, hint}), b[shortSize:]
	}
	return l, nil
}

// Match returns, in order, the spans that a pool holds. A short ID that fits two of its transactions counts as missing.
// The pool is asked for no bytes while it yields IDs, so it may hold a lock for that.
func (l *List) Match(pool Pool) []shred.Span {
	type candidate struct {
		id           ident.Hash
		found, twice bool
	}
	candidates, byShort := make([]candidate, len(l.Entries)), make(map[ShortID]int32, len(l.Entries))
	maybe := make([]bool, 8<<bits.Len(uint(len(l.Entries)))) // which spares most of the pool a look in the map
	mask := ShortID(len(maybe) - 1)
	for i, e := range l.Entries {
		byShort[e.Short], maybe[e.Short&mask] = int32(i), true
	}
	for id := range pool.IDs() {
		short := l.Short(id)
		if !maybe[short&mask] {
			continue
		}
		if i, listed := byShort[short]; listed {
			c := &candidates[i]
			*c = candidate{id: id, found: true, twice: c.twice || c.found && c.id != id}
		}
	}
	spans := make([]shred.Span, 0, len(l.Entries))
	for _, e := range l.Entries {
		if c := &candidates[byShort[e.Short]]; c.found && !c.twice && !e.Hint {
			if data := pool.Get(c.id); len(data) == e.Length {
				spans = append(spans, shred.Span{Offset: e.Offset, Data: data})
			}
		}
	}
	return spans
}
