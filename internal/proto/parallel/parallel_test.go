package parallel

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestEachPartRunsOnceAndNoWorkerHasTwoAtATime(t *testing.T) {
	var (
		runs [1000]int
		busy [3]atomic.Bool
	)
	Each(len(busy), len(runs), func(worker, part int) {
		if busy[worker].Swap(true) {
			t.Errorf("worker %d has two parts", worker)
		}
		runtime.Gosched()
		runs[part]++
		busy[worker].Store(false)
	})
	if i := slices.IndexFunc(runs[:], func(n int) bool { return n != 1 }); i >= 0 {
		t.Errorf("part %d ran %d times", i, runs[i])
	}
}

func TestOnlyLargeWorkOnSeveralProcessorsIsShared(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, c := range []struct{ processors, bytes, want int }{{8, 0, 1}, {8, 2*share - 1, 1}, {1, 16 << 20, 1}, {2, 16 << 20, 2}, {8, 16 << 20, maxWorkers}} {
		if runtime.GOMAXPROCS(c.processors); Workers(c.bytes) != c.want {
			t.Errorf("%d bytes on %d processors get %d workers, want %d", c.bytes, c.processors, Workers(c.bytes), c.want)
		}
	}
	synctest.Test(t, func(*testing.T) { // steps in a row would deadlock
		met := make(chan struct{})
		Do(16<<20, func() { met <- struct{}{} }, func() { <-met })
	})
}
