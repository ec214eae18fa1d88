package fft

import "sync"

// sumLogs replaces each counts[x] by the sum, over all other positions y, of counts[y] times the logarithm of the
// difference of their points, modulo order. The length of counts is 2^dimension.
//
// That is a convolution under XOR, which the Walsh-Hadamard transform turns into a product.
func sumLogs(counts []int64, dimension int) {
	hadamard(counts)
	for i, log := range transformedLogs[dimension]() {
		counts[i] *= int64(log)
	}
	hadamard(counts) // no value passes 2^48
}

// transformedLogs has, for each dimension, the transform of the points' logarithms, divided by its length.
var transformedLogs = func() (all [17]func() []uint16) {
	for dimension := range all {
		all[dimension] = sync.OnceValue(func() []uint16 { return transformLogs(dimension) })
	}
	return all
}()

func transformLogs(dimension int) []uint16 {
	f, logs := theField(), make([]int64, 1<<dimension)
	for position := range logs {
		logs[position] = int64(f.log[point(position)]) << (16 - dimension) // 2^16 is 1, modulo order
	}
	hadamard(logs)
	reduced := make([]uint16, len(logs))
	for i, log := range logs {
		reduced[i] = uint16((log%order + order) % order)
	}
	return reduced
}

// hadamard is the Walsh-Hadamard transform. It does two stages in each pass.
func hadamard(values []int64) {
	n := 1
	for ; 4*n <= len(values); n *= 4 {
		for rest := values; len(rest) > 0; rest = rest[4*n:] {
			a, b, c, d := rest[:n], rest[n:][:n], rest[2*n:][:n], rest[3*n:][:n]
			for i := range a {
				sumAB, sumCD, differenceAB, differenceCD := a[i]+b[i], c[i]+d[i], a[i]-b[i], c[i]-d[i]
				a[i], b[i], c[i], d[i] = sumAB+sumCD, differenceAB+differenceCD, sumAB-sumCD, differenceAB-differenceCD
			}
		}
	}
	for i, upper := range values[n:] {
		values[i], values[n+i] = values[i]+upper, values[i]-upper
	}
}
