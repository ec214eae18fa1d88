// Package shred erasure-codes blocks, and proves that a shred belongs to one.
package shred

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/parallel"
	"github.com/larkcast/larkcast/internal/proto/shred/fft"
)

// Coded is a block cut into shreds, with the Merkle tree over them.
type Coded struct {
	*Tree
	Shreds [][]byte // as they travel; the data shreds point into the body
}

// Encode cuts up a body of 1 to block.MaxSize bytes.
func Encode(body []byte, beta int) *Coded { return EncodeAs(block.LayoutOf(len(body), beta), body) }

// EncodeAs is Encode with the layout of a given header.
func EncodeAs(l block.Layout, body []byte) *Coded {
	shreds := make([][]byte, l.Total)
	for i := range l.Data {
		shreds[i] = padded(l.DataShred(body, i), l.ShredSize)
	}
	if l.Total > l.Data {
		addParity(l, shreds)
	}
	shreds[l.Data-1] = l.DataShred(body, l.Data-1)
	return Commit(l, shreds)
}

// addParity takes the data shreds with their padding.
func addParity(l block.Layout, shreds [][]byte) {
	// Fresh pages can cost more than the coding. Each worker of that touches all of them, so they are shared out first.
	parallel.Ranges(l.Total-l.Data, l.ShredSize, func(first, end int) {
		room := make([]byte, (end-first)*l.ShredSize)
		for i := l.Data + first; i < l.Data+end; i++ {
			shreds[i], room = room[:l.ShredSize:l.ShredSize], room[l.ShredSize:]
			shreds[i][0] = 0
		}
	})
	if fft.Suits(l.Data, l.Total, l.ShredSize) {
		fft.Encode(shreds, l.Data)
		return
	}
	if err := coderFor(l).Encode(shreds); err != nil {
		panic(err) // every shred has the layout's size
	}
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
