//go:build amd64 && !purego

package edbatch

import "math/bits"

// The sum of many multiples of points is found by Pippenger's method, with the lanes working on
// different digits of one scalar.
//
// Lane i is in charge of bits 16i to 16i+15 of every scalar. A plan cuts those 16 bits into windows, and
// each window gives a signed digit. For each window and lane there is a bucket for each size of digit,
// and a point is added to the bucket of its digit. At the end each bucket is multiplied by its digit and
// by the weight of its window and lane, which is work that does not grow with the batch.

const laneBits = 16

// plan has the widths of the windows, lowest first. They add up to laneBits.
type plan []int

// Wider windows mean fewer additions for each vote, and more buckets to add up at the end.
var (
	smallPlan  = plan{4, 4, 4, 4}
	mediumPlan = plan{5, 5, 6}
	largePlan  = plan{8, 8}
	plans      = []plan{smallPlan, mediumPlan, largePlan}
)

// maxRows is what largePlan needs.
const maxRows = 2 * (1<<7 + 1)

// planFor returns the cheapest plan, as BenchmarkPlans measures it with IFMA. AVX2 loses under a tenth by it.
func planFor(votes int) plan {
	switch {
	case votes < 24:
		return smallPlan
	case votes < 160:
		return mediumPlan
	}
	return largePlan
}

// window is a part of a plan. Its digits run from -bias to bias+1.
type window struct {
	shift, width int
	// firstRow is the row for the digit 0, which is written and never counted.
	firstRow int
}

func (w window) bias() uint64 { return 1<<(w.width-1) - 1 }
func (w window) lastRow() int { return w.firstRow + 1<<(w.width-1) }

// accumulator adds up terms.
type accumulator struct {
	total, windowSum, running, loaded point
	rows                              [maxRows]row
	windows                           [laneBits]window
	windowCount                       int
	// bias is the sum of all windows' biases, each at its place. It is below 2^127.
	bias uint128
	_    [5]uint64 // fills the last cache line
}

var identityRow = func() (r row) {
	for lane := range r {
		r[lane] = bucket{y: one, z: one}
	}
	return r
}()

func (a *accumulator) reset(p plan) {
	var shift, rows int
	var laneBias uint64
	for i, width := range p {
		w := window{shift: shift, width: width, firstRow: rows}
		a.windows[i] = w
		laneBias |= w.bias() << shift
		shift += width
		rows = w.lastRow() + 1
	}
	a.windowCount = len(p)
	const fourLanes = 0x0001_0001_0001_0001
	a.bias = uint128{laneBias * fourLanes, laneBias * fourLanes}
	for i := range rows {
		a.rows[i] = identityRow
	}
}

// biased adds the bias to x, which is below 2^127, so nothing is carried out. Taking each window's bias
// off again gives signed digits that add up to x.
func (a *accumulator) biased(x uint128) uint128 {
	low, carry := bits.Add64(x[0], a.bias[0], 0)
	high, _ := bits.Add64(x[1], a.bias[1], carry)
	return uint128{low, high}
}

// add adds the first n terms. There must be one more, which is read and ignored.
func (a *accumulator) add(terms []term, n int) {
	terms = terms[:n+1]
	for _, w := range a.windows[:a.windowCount] {
		rows := a.rows[w.firstRow : w.lastRow()+1]
		asm.fillBuckets(&rows[0], &terms[0], n, uint64(w.shift), 1<<w.width-1, w.bias())
	}
}

// sumWindow sets windowSum to the sum of each bucket times its digit. Going down from the largest digit,
// a bucket joins the running sum, and is then counted once for each row that is left.
func (a *accumulator) sumWindow(w window) {
	asm.loadRow(&a.running, &a.rows[w.lastRow()])
	a.windowSum = a.running
	for i := w.lastRow() - 1; i > w.firstRow; i-- {
		asm.loadRow(&a.loaded, &a.rows[i])
		asm.addPoints(&a.running, &a.running, &a.loaded, &twoDs[0])
		asm.addPoints(&a.windowSum, &a.windowSum, &a.running, &twoDs[0])
	}
}

// finish leaves the sum of all terms in lane 0 of total.
func (a *accumulator) finish() {
	top := a.windowCount - 1
	a.sumWindow(a.windows[top])
	a.total = a.windowSum
	for i := top - 1; i >= 0; i-- {
		a.sumWindow(a.windows[i])
		asm.doublePoint(&a.total, a.windows[i].width)
		asm.addPoints(&a.total, &a.total, &a.windowSum, &twoDs[0])
	}
	// Fold the upper half of the lanes onto the lower, until one is left.
	upper := &a.loaded
	for half := lanes / 2; half > 0; half /= 2 {
		upper.x.moveDown(&a.total.x, half)
		upper.y.moveDown(&a.total.y, half)
		upper.z.moveDown(&a.total.z, half)
		asm.doublePoint(upper, half*laneBits)
		asm.addPoints(&a.total, &a.total, upper, &twoDs[0])
	}
}

// moveDown sets the first half lanes of e to the next half lanes of from.
func (e *looseElement) moveDown(from *looseElement, half int) {
	for i := range e {
		copy(e[i][:half], from[i][half:])
	}
}

// isIdentity reports whether lane 0 is (0, 1). Coordinates that are all zero are no point: only a bug could
// make them, and they would survive every addition.
func (p *point) isIdentity() bool {
	x, y, z := p.x.firstLane(), p.y.firstLane(), p.z.firstLane()
	return x == residue{} && y == z && z != residue{}
}

// firstLane reduces e, and returns its lane 0.
func (e *looseElement) firstLane() residue {
	asm.reduceElements((*element)(e), e, 1)
	return residue{e[0][0], e[1][0], e[2][0], e[3][0], e[4][0]}
}
