//go:build amd64 && !purego

package edbatch

var ifmaKernel = &kernel{
	name:           "avx512-ifma",
	smallestBatch:  1,
	mulElements:    mulElementsIFMA,
	addElements:    addElementsIFMA,
	subElements:    subElementsIFMA,
	squareElements: squareElementsIFMA,
	reduceElements: reduceElementsIFMA,
	addPoints:      addPointsIFMA,
	doublePoint:    doublePointIFMA,
	loadRow:        loadRowIFMA,
	fillBuckets:    fillBucketsIFMA,
	hashBlock:      hashBlockIFMA,
}

func mulElementsIFMA(out, a, b *element, n int)
func addElementsIFMA(out, a, b *element, n int)
func subElementsIFMA(out, a, b *element, n int)
func squareElementsIFMA(out, a *element, n, times int)
func reduceElementsIFMA(out *element, a *looseElement, n int)
func addPointsIFMA(out, p, q *point, twoD *element)
func doublePointIFMA(p *point, times int)
func loadRowIFMA(out *point, from *row)
func fillBucketsIFMA(rows *row, terms *term, n int, shift, mask, bias uint64)
func hashBlockIFMA(state *[8][lanes]uint64, text *byte, active *[lanes]int64)

var avx2Kernel = &kernel{
	name:           "avx2",
	smallestBatch:  12,
	mulElements:    mulElementsAVX2,
	addElements:    addElementsAVX2,
	subElements:    subElementsAVX2,
	squareElements: squareElementsAVX2,
	reduceElements: reduceElementsAVX2,
	addPoints:      addPointsAVX2,
	doublePoint:    doublePointAVX2,
	loadRow:        loadRowAVX2,
	fillBuckets:    fillBucketsAVX2,
	hashBlock:      hashBlockAVX2,
}

func mulElementsAVX2(out, a, b *element, n int)
func addElementsAVX2(out, a, b *element, n int)
func subElementsAVX2(out, a, b *element, n int)
func squareElementsAVX2(out, a *element, n, times int)
func reduceElementsAVX2(out *element, a *looseElement, n int)
func addPointsAVX2(out, p, q *point, twoD *element)
func doublePointAVX2(p *point, times int)
func loadRowAVX2(out *point, from *row)
func fillBucketsAVX2(rows *row, terms *term, n int, shift, mask, bias uint64)
func hashBlockAVX2(state *[8][lanes]uint64, text *byte, active *[lanes]int64)
