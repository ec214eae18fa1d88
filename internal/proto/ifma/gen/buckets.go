package main

import (
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// A bucket is one point with its limbs side by side, so that each lane can pick its own. A row is one
// bucket for each lane.
const (
	bucketWords = coords * limbs
	bucketSize  = bucketWords * wordSize
	rowSize     = lanes * bucketSize
	cacheLine   = 64
)

// buckets is a point whose lanes are in eight different buckets. Words move four at a time and a
// coordinate has five, so the others wait in registers. Load all coordinates before storing any.
type buckets struct {
	at             [lanes]operand.Mem
	loaded, stored [bucketWords]reg.VecVirtual
}

func (b *buckets) load(coord int) (out element) {
	for i := range out {
		word := coord*limbs + i
		if b.loaded[word] == nil {
			first := word / quad * quad
			vectors := gather(b.at, first*wordSize)
			copy(b.loaded[first:], vectors[:])
		}
		out[i] = limb{b.loaded[word], loose}
	}
	return out
}

func (b *buckets) store(coord int, a element) {
	for i := range a {
		a[i].mustFit(loose)
		word := coord*limbs + i
		b.stored[word] = a[i].reg
		first := word / quad * quad
		vectors := [quad]reg.VecVirtual(b.stored[first:])
		if !slices.Contains(vectors[:], nil) {
			scatter(vectors, b.at, first*wordSize)
		}
	}
}

func emitLoadRow() {
	begin("loadRow", "out, from *byte")
	out, from := point{pointer("out")}, buckets{at: spaced(pointer("from"), bucketSize)}
	for coord := range coords {
		out.store(coord, from.load(coord))
	}
	end()
}

// locator finds the buckets that a term goes to.
type locator struct {
	// These hold one word for each lane.
	shift, mask, bias, firstRow, addresses operand.Mem
	// negative has the lanes whose digit is below zero.
	negative reg.Register
}

func newLocator(s *stack) *locator {
	keep := func(vector reg.Register) operand.Mem {
		at := s.take(vectorSize)
		asm.VMOVDQU64(vector, at)
		return at
	}
	everyLane := func(name string) reg.Register {
		vector := asm.ZMM()
		asm.VPBROADCASTQ(parameter(name), vector)
		return vector
	}
	var offsets [lanes]uint64
	for lane := range offsets {
		offsets[lane] = uint64(lane * bucketSize)
	}
	firstRow := everyLane("rows")
	asm.VPADDQ(table("bucket_offsets", offsets[:]...), firstRow, firstRow)
	return &locator{
		firstRow:  keep(firstRow),
		shift:     keep(everyLane("shift")),
		mask:      keep(everyLane("mask")),
		bias:      keep(everyLane("bias")),
		addresses: s.take(vectorSize),
		negative:  asm.K(),
	}
}

// locate sets addresses and negative. Each lane takes its digit from its own 16 bits of the scalar.
func (l *locator) locate(term operand.Mem) {
	digit := asm.ZMM()
	asm.VPMOVZXWQ(term.Offset(termScalar), digit)
	asm.VPSRLVQ(l.shift, digit, digit)
	asm.VPANDQ(l.mask, digit, digit)
	asm.VPSUBQ(l.bias, digit, digit)
	asm.VPMOVQ2M(digit, l.negative)
	address := asm.ZMM()
	asm.VPABSQ(digit, address)
	asm.VPMULUDQ_BCST(constant(rowSize), address, address)
	asm.VPADDQ(l.firstRow, address, address)
	asm.VMOVDQU64(address, l.addresses)
}

func (l *locator) bucket(lane int) operand.Mem {
	address := asm.GP64()
	asm.MOVQ(l.addresses.Offset(lane*wordSize), address)
	return operand.Mem{Base: address}
}

// emitFillBuckets locates each term's buckets one round early, so that they are in the cache in time.
func emitFillBuckets() {
	begin("fillBuckets", "rows, terms *byte, n int, shift, mask, bias uint64")
	s := newStack(4*elementSize + 5*vectorSize)
	next := newLocator(s)
	term := pointer("terms")
	next.locate(term)
	repeat("term", parameter("n"), func() {
		var current buckets
		for lane := range lanes {
			current.at[lane] = next.bucket(lane)
		}
		negative := asm.K()
		asm.KMOVB(next.negative, negative)
		next.locate(term.Offset(termSize))

		addTerm(s, &current, term, negative)
		for lane := range lanes {
			bucket := next.bucket(lane)
			for offset := 0; offset < bucketSize; offset += cacheLine {
				asm.PREFETCHT0(bucket.Offset(offset))
			}
		}
		advance(termSize, term)
	})
	end()
}
