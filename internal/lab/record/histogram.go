package record

import (
	"math/bits"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
)

// Histogram counts durations, to the millisecond up to 128 ms and to within 1.6% above.
type Histogram []int64

const histogramBits = 6

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	ms := uint64(max(0, d) / time.Millisecond)
	shift := max(0, bits.Len64(ms)-histogramBits-1)
	h.add(shift<<histogramBits+int(ms>>shift), 1)
}

func (h *Histogram) add(i int, n int64) {
	for i >= len(*h) {
		*h = append(*h, 0)
	}
	(*h)[i] += n
}

// Merge adds other's counts.
func (h *Histogram) Merge(other Histogram) {
	for i, n := range other {
		h.add(i, n)
	}
}

// Count returns how many durations were added.
func (h Histogram) Count() (total int64) {
	for _, n := range h {
		total += n
	}
	return total
}

// Rank returns an upper bound on the nth shortest duration, counting from 1, or plan.Forever.
func (h Histogram) Rank(nth int64) time.Duration {
	for i, n := range h {
		if nth -= n; nth <= 0 {
			return bucketStart(i + 1)
		}
	}
	return plan.Forever
}

func bucketStart(i int) time.Duration {
	shift := max(0, i>>histogramBits-1)
	return time.Duration(i-shift<<histogramBits) << shift * time.Millisecond
}
