package larkcast

import (
	"iter"

	"github.com/larkcast/larkcast/internal/proto/listing"
)

// MaxSpans bounds [Draft.Known].
const MaxSpans = listing.MaxSpans

// Span is one public transaction within a block's body.
type Span struct {
	Offset, Length int
	// ID is the name that pools have for exactly these bytes, such as their SHA-256.
	ID Hash
}

// Pool lends an application's mempool to its node, which is then sent only the rest of each block that has [Draft.Known].
//
// For each such block the node reads IDs to its end, and then calls Get for those in the block. It does so on up to four
// goroutines at once. A pool that is slow, hangs or gives wrong bytes costs time alone. [Node.Close] does not wait for it.
type Pool interface {
	// IDs yields the ID of every transaction in the pool.
	IDs() iter.Seq[Hash]
	// Get returns a transaction's bytes, or nil if it has gone. Neither side may change them afterwards.
	Get(id Hash) []byte
}

// spans returns a copy of the draft's known spans.
func (d *Draft) spans() []listing.Span {
	spans := make([]listing.Span, len(d.Known))
	for i, s := range d.Known {
		spans[i] = listing.Span{Offset: s.Offset, Length: s.Length, ID: s.ID}
	}
	return spans
}
