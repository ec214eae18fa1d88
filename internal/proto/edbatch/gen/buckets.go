package main

import (
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// A bucket is one point with its limbs side by side, so that each lane can pick its own. A row is one
// bucket for each lane.
const (
	bucketWords = coords * limbs
	bucketSize  = bucketWords * wordSize
	rowSize     = lanes * bucketSize
	// digitBytes is each lane's share of a scalar.
	digitBytes = 2
)

// buckets is a point whose lanes are in different buckets. Words move four at a time and a coordinate
// has five, so some wait for their neighbours. Load all coordinates before storing any.
type buckets struct {
	at             []operand.Mem
	loaded, stored [bucketWords]*vector
}

func (b *buckets) load(coord int) (out element) {
	for i := range out {
		word := coord*limbs + i
		if b.loaded[word] == nil {
			first := word / quad * quad
			vectors := cpu.gather(b.at, first*wordSize)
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
		b.stored[word] = a[i].vector
		first := word / quad * quad
		vectors := [quad]*vector(b.stored[first:])
		if !slices.Contains(vectors[:], nil) {
			cpu.scatter(vectors, b.at, first*wordSize)
		}
	}
}

func emitLoadRow() {
	function("loadRow", "out, from *byte", func() {
		out := point{elements("out")}
		from := buckets{at: spaced(pointer("from", bucketSize), bucketSize)}
		for coord := range coords {
			out.store(coord, from.load(coord))
		}
	})
}

// locator finds the buckets that a term goes to. Each of its fields is a vector on the stack.
type locator struct {
	shift, mask, bias, firstRow operand.Mem
	// locate writes these.
	digits, addresses operand.Mem
}

func newLocator() *locator {
	keep := func(v *vector) operand.Mem {
		at := local(limbSize)
		storeVector(v, at)
		return at
	}
	spread := func(value operand.Op) *vector {
		at := local(limbSize)
		asm.MOVQ(value, at)
		return do(with(at, asm.VPBROADCASTQ), 0)
	}
	var offsets [lanes]uint64
	for lane := range offsets {
		offsets[lane] = uint64(lane * bucketSize)
	}
	rows := spread(pointer("rows", bucketSize).Base)
	return &locator{
		firstRow: keep(do(asm.VPADDQ, readsMemory, stored(table("bucket_offsets", offsets[:]...)), rows)),
		shift:    keep(spread(parameter("shift"))),
		mask:     keep(spread(parameter("mask"))),
		bias:     keep(spread(parameter("bias"))),
		digits:   local(limbSize), addresses: local(limbSize),
	}
}

// locate has each lane take its digit from its own 16 bits of the scalar.
func (l *locator) locate(scalar operand.Mem) {
	digit := do(with(scalar, asm.VPMOVZXWQ), 0)
	digit = do(asm.VPSRLVQ, readsMemory, stored(l.shift), digit)
	digit = do(cpu.and, readsMemory, stored(l.mask), digit)
	digit = do(asm.VPSUBQ, readsMemory, stored(l.bias), digit)
	storeVector(digit, l.digits)
	// VPABSD gets only the low 32 bits right, and VPMULUDQ reads only those.
	offset := do(asm.VPMULUDQ, readsMemory, everyLane(rowSize), do(asm.VPABSD, 0, digit))
	storeVector(do(asm.VPADDQ, readsMemory, stored(l.firstRow), offset), l.addresses)
}

func (l *locator) bucket(lane int) operand.Mem {
	flush()
	address := asm.GP64()
	asm.MOVQ(l.addresses.Offset(lane*wordSize), address)
	return operand.Mem{Base: address}
}

// emitFillBuckets locates each term's buckets one round early, so that they are in the cache in time.
func emitFillBuckets() {
	function("fillBuckets", "rows, terms *byte, n int, shift, mask, bias uint64", func() {
		next := newLocator()
		term, scalar := pointer("terms", 0), pointer("terms", digitBytes).Offset(termScalar)
		next.locate(scalar)
		repeat("term", parameter("n"), func() {
			var sum buckets
			for lane := range cpu.width() {
				sum.at = append(sum.at, next.bucket(lane))
			}
			negative := cpu.whereNegative(loadVector(next.digits))
			next.locate(scalar.Offset(termSize))
			addTerm(&sum, term, negative)
			for lane := range cpu.width() {
				bucket := next.bucket(lane)
				for offset := 0; offset < bucketSize; offset += cacheLine {
					asm.PREFETCHT0(bucket.Offset(offset))
				}
			}
			advance(termSize, term, scalar)
		})
	})
}
