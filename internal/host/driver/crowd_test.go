// The race detector shuffles the scheduler's queues, whose order this counts.

//go:build !race

package driver

import (
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/udp/udptest"
)

// It runs in real time, and counts the busy goroutines' time slices, so the machine's speed does not matter.
func TestCrowd_JobsDoNotQueueBehindBusyGoroutines(t *testing.T) {
	const busy, jobs = 12, 24
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r := &rig{pipe: pipe{udptest.NewInbox(), nil, new(atomic.Int64)}}
	r.Driver = New(r.pipe, slog.New(slog.DiscardHandler), Uptime)
	r.Start(r)
	defer r.Driver.Close()
	var (
		over            atomic.Bool
		running, slices atomic.Int64
		crowd           sync.WaitGroup
	)
	for i := range int64(busy) {
		crowd.Go(func() {
			for !over.Load() {
				if running.Swap(i) != i {
					slices.Add(1)
				}
			}
		})
	}
	var start func(left int)
	start = func(left int) {
		if over.Store(left == 0); left > 0 {
			r.Env.Start(env.Job{Work: env.Encode, Run: func() {}, Done: func() { start(left - 1) }})
		}
	}
	r.do(t, func() { start(jobs) })
	if crowd.Wait(); slices.Load() > busy*jobs {
		t.Errorf("%d jobs in a row have waited for %d time slices", jobs, slices.Load())
	}
}
