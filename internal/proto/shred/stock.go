package shred

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
	// A Stock keeps so many bodies and so many pieces of side room: what two blocks give back between two arrivals.
	stockBodies, stockSides = 2, 64
	// Small blocks come back by the dozen, so it keeps more bodies while they fit in stockBytes.
	stockBytes = 4 << 20
	// A new body has 1/headroom to spare, so that a somewhat larger block fits in it later.
	// A block may leave up to twice that unused.
	headroom = 8
	// Smaller bodies cost the collector little, and are left to it. Larger ones are wide.
	leastStocked, mostStocked = 64 << 10, 8 << 20

	sideBytes = sideShreds * block.MaxShred
)

// Stock keeps the memory that blocks have given back, for the next ones. Fresh memory has to be faulted in or
// cleared, and brings on the collector, just when a block arrives. The zero value is ready. It is for one goroutine, but for Fresh.
type Stock struct {
	// Later, if set, puts off the return of memory until the host has sealed the shreds that it was given.
	Later func(giveBack func())

	bodies, sides [][]byte
	wide          wideBodies
}

// NewBuffer returns an empty Buffer. It takes the memory for the body at the first shred.
func (s *Stock) NewBuffer(h *block.Header) Buffer {
	return &buffer{header: h, layout: h.Layout(), stock: s}
}

func (s *Stock) later(giveBack func()) {
	if s.Later == nil {
		giveBack()
		return
	}
	s.Later(giveBack)
}

func fits(size int, body []byte) bool { return size <= cap(body) && cap(body) <= size+2*size/headroom }

// Fresh returns size bytes, which may hold anything, to somebody who need not give them back.
func (s *Stock) Fresh(size int) []byte {
	if size > mostStocked {
		return s.wide.take(size)
	}
	return make([]byte, size)
}

// takeBody returns size bytes, which may hold anything.
func (s *Stock) takeBody(size int) []byte {
	if size < leastStocked || size > mostStocked {
		return s.Fresh(size)
	}
	for i, body := range slices.Backward(s.bodies) {
		if fits(size, body) {
			s.bodies = slices.Delete(s.bodies, i, i+1)
			return body[:size]
		}
	}
	return make([]byte, size, size+size/headroom)
}

func (s *Stock) putBody(body []byte) {
	if len(body) < leastStocked {
		return
	}
	if len(body) > mostStocked {
		s.wide.put(body)
		return
	}
	s.bodies = append(s.bodies, body)
	kept, bytes := 0, 0
	for _, body := range slices.Backward(s.bodies) {
		if bytes += cap(body); kept >= stockBodies && bytes > stockBytes {
			break
		}
		kept++
	}
	s.bodies = slices.Delete(s.bodies, 0, len(s.bodies)-kept)
}

// takeSide returns size bytes, which may hold anything.
func (s *Stock) takeSide(size int) []byte {
	last := len(s.sides) - 1
	if size != sideBytes || last < 0 {
		return make([]byte, size)
	}
	side := s.sides[last]
	s.sides = slices.Delete(s.sides, last, last+1)
	return side
}

func (s *Stock) putSide(side []byte) {
	if len(side) == sideBytes && len(s.sides) < stockSides {
		s.sides = append(s.sides, side)
	}
}
