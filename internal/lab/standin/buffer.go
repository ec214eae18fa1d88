package standin

import (
	"bytes"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// find returns the block of a header that commits to an encoding which this suite made, or nil.
func (s *Suite) find(h *block.Header) *known {
	if found, ok := s.blocks.Load(name{h.Hash, h.Layout()}); ok {
		if k := found.(*known); h.Signs(k.body.Root()) {
			return k
		}
	}
	return nil
}

// Open implements suite.Suite.
func (s *Suite) Open(h *block.Header, body []byte) *shred.Body {
	if k := s.find(h); k != nil {
		return &k.body
	}
	return s.actual.Open(h, body)
}

// Buffer implements suite.Suite.
func (s *Suite) Buffer(h *block.Header) shred.Buffer {
	if k := s.find(h); k != nil {
		return &buffer{block: k, held: wire.NewStripes(k.body.Layout.Data)}
	}
	return s.actual.Buffer(h)
}

// buffer only notes which shreds it has: those that fit their proofs are the known block's own.
type buffer struct {
	block *known
	count int
	// held is the set of the data shreds among those, and parity the count of the others.
	held   wire.Stripes
	parity int
	// good is the verdicts on the shreds that wait for Check.
	good    [shred.Batch]bool
	waiting int
}

func (b *buffer) Shred(index int) []byte {
	body := &b.block.body
	if index < body.Layout.Data {
		return body.Shred(index)
	}
	coded := b.block.coded.Load()
	if coded == nil {
		coded = shred.EncodeAs(body.Layout, body.Bytes)
		b.block.coded.Store(coded)
	}
	return coded.Shreds[index]
}

func (b *buffer) Put(index int, data []byte, digest, _ block.Digest) {
	// Equal looks at the addresses first.
	if digest == b.block.body.Digest(index) && bytes.Equal(data, b.Shred(index)) {
		b.good[b.waiting] = true
		if b.count++; index < b.block.body.Layout.Data {
			b.held.Add(index)
		} else {
			b.parity++
		}
	}
	b.waiting++
}

func (b *buffer) Check() [shred.Batch]bool {
	good := b.good
	b.good, b.waiting = [shred.Batch]bool{}, 0
	return good
}

func (b *buffer) Bytes() []byte { return b.block.body.Bytes }

func (*buffer) Hash(int) func() { return func() {} }

func (b *buffer) Rebuild(known *shred.Known, _ []block.Midstate) (prove func() bool, hash func() *shred.Body) {
	body := &b.block.body
	enough := known == nil && b.count >= body.Layout.Data || known != nil && b.decodes(known)
	return func() bool { return enough }, func() *shred.Body { return body }
}

// decodes reports whether the real decoder would find the body: there is parity for the worst column, and every known byte is true.
// It is stricter only where a wrong byte lies in a column of its shred that is decoded anyway.
func (b *buffer) decodes(known *shred.Known) bool {
	body := &b.block.body
	for _, s := range known.Spans {
		if bytes.HasPrefix(body.Bytes[s.Offset:], s.Data) {
			continue
		}
		for i, value := range s.Data {
			if at := s.Offset + i; value != body.Bytes[at] && !b.held.Has(at/body.Layout.ShredSize) {
				return false
			}
		}
	}
	holes := known.Holes.Tally(b.held.Has)
	return b.parity >= holes.Parity()
}

// Recycle makes a later use fail, as the real buffer does.
func (b *buffer) Recycle() (recycleBody func()) {
	b.block = nil
	return func() {}
}
