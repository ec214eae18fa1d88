// Package parallel shares the arithmetic of one job among processors. Each call returns when all its parts have ended,
// and no result may depend on their order, so a job is as deterministic as it is on one thread.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// share is the fewest bytes that are worth waking a thread for.
	share = 256 << 10
	// maxWorkers bounds the working memory of one job.
	maxWorkers = 8
)

// Workers returns how many goroutines should share the work on so many bytes.
func Workers(bytes int) int {
	if bytes < 2*share {
		return 1
	}
	return min(bytes/share, maxWorkers, runtime.GOMAXPROCS(0))
}

// Each calls do for each part from 0 to parts, on at most so many workers. The caller is worker 0.
// A worker takes the next part when it is free, so one that gets no processor leaves its share to the others.
func Each(workers, parts int, do func(worker, part int)) {
	var (
		next   atomic.Int64
		others sync.WaitGroup
	)
	work := func(worker int) {
		for part := int(next.Add(1)) - 1; part < parts; part = int(next.Add(1)) - 1 {
			do(worker, part)
		}
	}
	for worker := 1; worker < min(workers, parts); worker++ {
		others.Go(func() { work(worker) })
	}
	work(0)
	others.Wait()
}

// Ranges cuts count items of a size into ranges, and calls do for each.
func Ranges(count, size int, do func(first, end int)) {
	const length = 256
	Each(Workers(count*size), (count+length-1)/length, func(_, part int) { do(part*length, min(count, (part+1)*length)) })
}

// Do runs steps side by side, if work on so many bytes is worth that, and else in order.
func Do(bytes int, steps ...func()) {
	Each(Workers(bytes), len(steps), func(_, i int) { steps[i]() })
}
