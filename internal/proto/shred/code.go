// Package shred erasure-codes blocks, and proves that a shred belongs to one.
package shred

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/parallel"
	"github.com/larkcast/larkcast/internal/proto/shred/fft"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Coded is a block cut into shreds, with the Merkle tree over them.
type Coded struct {
	*Tree
	Shreds [][]byte // as they travel; the data shreds point into the body
	// Midstates are those of the body, or nil.
	Midstates []block.Midstate
}

// Prove returns the proof for one stripe. That of a data stripe takes one of the midstates along.
func (c *Coded) Prove(h *block.Header, stripe int) *wire.Proof {
	p := c.Tree.Prove(h, stripe)
	if len(c.Midstates) > 0 && stripe < c.Layout.DataStripes() {
		p.Midstate = c.Midstates[stripe%len(c.Midstates)]
	}
	return p
}

// Encode cuts up a body of 1 to block.MaxSize bytes.
func Encode(body []byte, beta int) *Coded { return EncodeAs(block.LayoutOf(len(body), beta), body) }

// EncodeAs is Encode with the layout of a given header.
func EncodeAs(l block.Layout, body []byte) *Coded {
	shreds := slices.AppendSeq(make([][]byte, 0, l.Total), slices.Chunk(body, l.ShredSize))
	if l.Total > l.Data {
		shreds = append(shreds, parityOf(l, shreds, l.Data, l.Total)...)
	}
	return Commit(l, shreds)
}

// Cut is Encode without the parity, which Parity codes later.
func Cut(body []byte, beta int) *Coded {
	l := block.LayoutOf(len(body), beta)
	return Commit(l, slices.AppendSeq(make([][]byte, 0, l.Data), slices.Chunk(body, l.ShredSize)))
}

// parityOf returns the parity shreds from first up to end.
func parityOf(l block.Layout, data [][]byte, first, end int) [][]byte {
	shreds := make([][]byte, l.Total)
	copy(shreds, data)
	shreds[l.Data-1] = padded(shreds[l.Data-1], l.ShredSize)
	if fft.Suits(l.Data, l.Total, l.ShredSize) {
		allot(shreds[first:end], l.ShredSize)
		fft.Encode(shreds, l.Data)
		return shreds[first:end]
	}
	allot(shreds[l.Data:], l.ShredSize)
	if err := coderFor(l).Encode(shreds); err != nil {
		panic(err) // every shred has the layout's size
	}
	return shreds[first:end]
}

// allot gives shreds their memory. Fresh pages can cost more than the coding. Each worker of that touches all of them, so they are shared out first.
func allot(shreds [][]byte, size int) {
	parallel.Ranges(len(shreds), size, func(first, end int) {
		room := make([]byte, (end-first)*size)
		for i := first; i < end; i++ {
			shreds[i], room = room[:size:size], room[size:]
			shreds[i][0] = 0
		}
	})
}

// decode fills in the data shreds that are nil in shreds, and reports whether there were enough to.
// body has the others in their places already. It overwrites shreds.
func decode(l block.Layout, body []byte, shreds [][]byte) bool {
	for i := range l.Data {
		// An empty slice with room makes the coder write a missing shred straight into the body.
		place := body[i*l.ShredSize:][:l.ShredSize:l.ShredSize]
		if shreds[i] == nil {
			place = place[:0]
		}
		shreds[i] = place
	}
	return solve(l, shreds, l.ShredSize)
}

// Decode returns the bytes that some shreds stand for, unchecked, or nil if there are too few. It overwrites shreds.
func Decode(l block.Layout, shreds [][]byte) []byte {
	body := make([]byte, l.Data*l.ShredSize)
	for i, shred := range shreds[:l.Data] {
		copy(body[i*l.ShredSize:], shred)
	}
	if !decode(l, body, shreds) {
		return nil
	}
	return body[:l.Size]
}

// solve fills in the data shreds that are empty, and have room. The others, or a column of them, have the given width.
func solve(l block.Layout, shreds [][]byte, width int) bool {
	switch {
	case !slices.ContainsFunc(shreds[:l.Data], func(s []byte) bool { return len(s) == 0 }):
		return true
	case fft.Suits(l.Data, l.Total, width):
		return fft.Decode(shreds, l.Data, width)
	}
	return l.Total > l.Data && coderFor(l).ReconstructData(shreds) == nil
}

func padded(b []byte, size int) []byte {
	if len(b) == size {
		return b
	}
	return append(make([]byte, 0, size), b...)[:size]
}

// lastCoder is kept because making a coder takes as long as a small block does to decode.
var lastCoder struct {
	sync.Mutex
	data, total int
	coder       reedsolomon.Encoder
}

func coderFor(l block.Layout) reedsolomon.Encoder {
	lastCoder.Lock()
	defer lastCoder.Unlock()
	if lastCoder.data != l.Data || lastCoder.total != l.Total {
		coder, err := reedsolomon.New(l.Data, l.Total-l.Data,
			reedsolomon.WithCheetah(reedsolomon.CheetahTowerLCH), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithWorkAllocator(&work))
		if err != nil {
			panic(err) // layouts stay within the code's limits
		}
		lastCoder.data, lastCoder.total, lastCoder.coder = l.Data, l.Total, coder
	}
	return lastCoder.coder
}
