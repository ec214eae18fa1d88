package env

import "slices"

// AppendLatest appends v to a list that keeps only its latest entries, up to limit. It shifts them in place.
func AppendLatest[T any](list []T, limit int, v T) []T {
	return append(slices.Delete(list, 0, max(0, len(list)+1-limit)), v)
}
