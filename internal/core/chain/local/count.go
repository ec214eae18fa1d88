package local

func OverHalf(holders, respondents int) bool { return 2*holders > respondents }

func OverAThird(holders, respondents int) bool { return 3*holders > respondents }

func Count[T any](items []T, match func(T) bool) (n int) {
	for _, item := range items {
		if match(item) {
			n++
		}
	}
	return n
}

func One(b bool) int {
	if b {
		return 1
	}
	return 0
}
