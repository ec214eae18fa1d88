package shred

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Index is a block's tree from its data stripes upwards: under a 250th of a large block. With it, any stripe
// can be checked and proved from its own bytes, and the rest of the body stays on the disk.
type Index struct {
	Layout block.Layout
	data   merkle
}

// Index returns nil for a block of version 1 with parity, whose last data stripe may hold some of that.
func (t *Tree) Index() *Index {
	if t.Layout.Split != t.Layout.Data {
		return nil
	}
	return &Index{t.Layout, t.data}
}

// Bytes returns the memory that the index takes.
func (x *Index) Bytes() int { return 2 * len(x.data[0]) * len(block.Digest{}) }

// Excerpt is some data stripes of a block, which fit its root.
type Excerpt struct {
	index   *Index
	stripes map[int]excerpted
}

type excerpted struct {
	shreds  [][]byte
	digests []block.Digest
}

// Read returns data stripes of the body that read gives parts of. It returns nil if a read fails or yields other bytes.
// It may reorder stripes.
func (x *Index) Read(stripes []int, read func(p []byte, at int) error) *Excerpt {
	l, e := x.Layout, &Excerpt{x, make(map[int]excerpted, len(stripes))}
	slices.Sort(stripes)
	for stripes = slices.Compact(stripes); len(stripes) > 0; {
		adjacent := 1
		for adjacent < len(stripes) && stripes[adjacent] == stripes[0]+adjacent {
			adjacent++
		}
		first, _ := l.Span(stripes[0])
		_, end := l.Span(stripes[adjacent-1])
		bytes := make([]byte, min(end*l.ShredSize, l.Size)-first*l.ShredSize)
		if read(bytes, first*l.ShredSize) != nil {
			return nil
		}
		shreds, digests := slices.Collect(slices.Chunk(bytes, l.ShredSize)), make([]block.Digest, end-first)
		fillDigestsFrom(0, digests, func(i int) []byte { return shreds[i] })
		for _, stripe := range stripes[:adjacent] {
			from, to := l.Span(stripe)
			s := excerpted{shreds[from-first : to-first], digests[from-first : to-first]}
			if join(s.digests...) != x.data[0][stripe] {
				return nil
			}
			e.stripes[stripe] = s
		}
		stripes = stripes[adjacent:]
	}
	return e
}

// Shred returns a shred of a stripe that was read.
func (e *Excerpt) Shred(index int) []byte {
	l := e.index.Layout
	return e.stripes[l.StripeOf(index)].shreds[index%l.StripeLen]
}

// Branch returns the proof of a stripe that was read.
func (e *Excerpt) Branch(stripe int) wire.Branch {
	return wire.Branch{Stripe: uint16(stripe), Digests: e.stripes[stripe].digests, Path: e.index.data.path(stripe)}
}
