package processors

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// Crowded reports whether the node is part of a program in which many goroutines wait for a processor.
func Crowded() bool {
	if Limited() {
		return false
	}
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(waiting)
	return waiting[0].Value.Uint64() > 2*uint64(runtime.GOMAXPROCS(0))
}

// Nap gives up the processor for a moment. A timer wakes the goroutine, so it then runs ahead of those that wait.
func Nap() { time.Sleep(50 * time.Microsecond) }
