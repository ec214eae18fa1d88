package faults_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// simulating is how many schedules share this process's processors.
var simulating atomic.Int64

// withPatience returns a context that ends when a schedule has had a processor for patience.
// On an idle machine that is the time on the wall. A wait for other programs does not count.
func withPatience(t *testing.T, patience time.Duration) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancel(t.Context())
	simulating.Add(1)
	go func() {
		tick := min(time.Second, patience/10)
		for spent, before := time.Duration(0), cpuTime(); spent < patience; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(tick):
			}
			now := cpuTime()
			spent, before = spent+min(tick, (now-before)/time.Duration(max(1, simulating.Load()))), now
		}
		cancel()
	}()
	return ctx, func() { cancel(); simulating.Add(-1) }
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestAScheduleThatSpinsRunsOutOfPatience(t *testing.T) {
	const patience = 100 * time.Millisecond
	before := cpuTime()
	ctx, done := withPatience(t, patience)
	defer done()
	for ctx.Err() == nil {
	}
	if spent := cpuTime() - before; spent < patience {
		t.Errorf("it had only %v", spent)
	}
}
