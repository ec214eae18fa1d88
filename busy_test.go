package larkcast_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// A block passes the event loop and its workers dozens of times, and each waits for a whole round of the busy goroutines.
func TestBusyGoroutinesDoNotDelayBlocks(t *testing.T) {
	knownbug.Expect(t, "beside busy goroutines")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	producer := nodetest.Running(t, 3)[0]
	var over atomic.Bool
	var busy sync.WaitGroup
	defer busy.Wait()
	defer over.Store(true)
	for range 32 {
		busy.Go(func() {
			for !over.Load() {
			}
		})
	}
	const allowed = 1500 * time.Millisecond
	late := time.AfterFunc(allowed, func() { over.Store(true) })
	producer.MustPublish(nodetest.Random(1_500_000))
	if !late.Stop() {
		t.Errorf("a block took over %v beside busy goroutines", allowed)
	}
}
