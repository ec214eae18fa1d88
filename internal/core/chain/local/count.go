package local

// OverHalf reports whether the holders are a majority.
func OverHalf(holders, respondents int) bool { return 2*holders > respondents }

// OverAThird reports whether they are more than a third.
func OverAThird(holders, respondents int) bool { return 3*holders > respondents }

// Count returns how many items match.
func Count[T any](items []T, match func(T) bool) (n int) {
	for _, item := range items {
		if match(item) {
			n++
		}
	}
	return n
}

// One returns 1 for true and 0 for false.
func One(b bool) int {
	if b {
		return 1
	}
	return 0
}
