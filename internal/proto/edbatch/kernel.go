//go:build amd64 && !purego

package edbatch

// The layouts of these types are repeated in gen. So are the bounds on their limbs, which the generator
// assumes of every load and proves of every store. Go code only copies limbs, or makes them by masking.

const (
	lanes    = 8
	limbs    = 5
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// residue is one number modulo p = 2^255-19: the sum of limb[i] * 2^(51i). No limb is above 2^51 + 2^18.
type residue [limbs]uint64

// element is a residue in each lane.
type element [limbs][lanes]uint64

// looseElement is an element whose limbs may be as large as 2^60.
type looseElement element

// point is a point of the curve in each lane, in extended coordinates: (x/z, y/z), with xy = zt.
type point struct{ x, y, z, t looseElement }

// bucket is one lane of a point.
type bucket struct{ x, y, z, t [limbs]uint64 }

// row has a bucket for each lane.
type row [lanes]bucket

// affine is one point (x, y) in the form that is cheapest to add.
type affine struct{ yPlusX, yMinusX, xy2d residue }

// term is a multiple of a point.
type term struct {
	point affine
	// scalar has a plan's bias added.
	scalar uint128
}

// kernel is the assembly for one instruction set. Both work on the same memory.
type kernel struct {
	name string
	// smallestBatch is where it becomes faster than the library.
	smallestBatch int

	// The functions on elements work on arrays of n >= 1 of them. An output may be one of the inputs.
	mulElements func(out, a, b *element, n int)
	addElements func(out, a, b *element, n int)
	subElements func(out, a, b *element, n int)

	// squareElements squares a, times >= 1 times over.
	squareElements func(out, a *element, n, times int)

	// reduceElements gives the one form of a that is below p and has limbs below 2^51.
	reduceElements func(out *element, a *looseElement, n int)

	// addPoints sets out, which may be p or q, to p + q. twoD is twice the curve's constant d.
	addPoints func(out, p, q *point, twoD *element)

	// doublePoint doubles p, times >= 1 times over.
	doublePoint func(p *point, times int)

	// loadRow makes each bucket of a row a lane of out.
	loadRow func(out *point, from *row)

	// fillBuckets adds each of n >= 1 terms' points to one bucket in each lane. Lane i takes bits 16i to 16i+15
	// of the scalar, and makes of them the digit (bits >> shift & mask) - bias. The point goes to row |digit|,
	// negated if the digit is negative. It reads the scalar of one more term, and ignores it.
	fillBuckets func(rows *row, terms *term, n int, shift, mask, bias uint64)

	// hashBlock feeds SHA-512 one block in each lane where active is negative. It reads a block for
	// every lane: the first at text, and the others textSize bytes apart.
	hashBlock func(state *[8][lanes]uint64, text *byte, active *[lanes]int64)
}
