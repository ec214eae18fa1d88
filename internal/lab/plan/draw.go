package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// weighted draws indexes in proportion to their weights. It holds the running sums.
type weighted []float64

func newWeighted(n int, weight func(i int) float64) weighted {
	sums, sum := make(weighted, n), 0.0
	for i := range sums {
		sum += weight(i)
		sums[i] = sum
	}
	return sums
}

func zipf(n int, skew float64) weighted {
	return newWeighted(n, func(rank int) float64 { return math.Pow(float64(rank+1), -skew) })
}

func (w weighted) draw(r *rand.Rand) int {
	i, _ := slices.BinarySearch(w, (1-r.Float64())*w[len(w)-1])
	return i
}

// deal returns n indexes in random order, as near to their shares as whole numbers allow.
func deal(r *rand.Rand, n int, shares []float64) []int {
	var dealt []int
	order, left := make([]int, len(shares)), make([]float64, len(shares))
	for i, share := range shares {
		whole, fraction := math.Modf(share * float64(n))
		dealt = append(dealt, slices.Repeat([]int{i}, int(whole))...)
		order[i], left[i] = i, fraction
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(left[b], left[a]) })
	return sample(r, append(dealt, order...)[:n], n)
}

// sample returns n of the items in random order, or all if there are fewer.
func sample(r *rand.Rand, items []int, n int) []int {
	items = slices.Clone(items)
	r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(n, len(items))]
}

func portion(share float64, n int) int { return int(math.Round(share * float64(n))) }

// someOf is a portion that is at least one unless the share is zero, so that a small network still
// has its voters and its faults.
func someOf(share float64, n int) int { return max(portion(share, n), int(min(1, math.Ceil(share)))) }
