package driver

import (
	"runtime"
	"testing"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/processors"
)

func TestAnIdleNodeTakesItsProcessorsBackForALongJob(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer processors.Limit(0)
	processors.Limit(3)
	w := newWorkers(func(done func()) { done() })
	defer w.close()
	for bytes, want := range map[int]int{longJob: 1, longJob + 1: 3} {
		processors.KeepOne()
		seen := make(chan int)
		w.start(env.Job{Work: env.Encode, Units: bytes, Run: func() { seen <- runtime.GOMAXPROCS(0) }}, 0)
		if got := <-seen; got != want {
			t.Errorf("a job of %d bytes ran on %d processors, want %d", bytes, got, want)
		}
	}
}
