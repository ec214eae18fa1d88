package driver

import (
	"log/slog"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/host/beat"
)

// A turn of the event loop has stalled once it has lasted for stallChecks checks. Checks are counted, and not
// seconds, so that a process that was paused in the middle of a turn reports nothing.
const (
	checkEvery  = 2 * time.Second
	stallChecks = 5
)

// watchdog logs the stacks of all goroutines when the event loop stalls.
type watchdog struct {
	// edges counts the beginnings and ends of turns, so it is odd during one.
	edges atomic.Uint64
}

func (w *watchdog) beginTurn() { w.edges.Add(1) }
func (w *watchdog) endTurn()   { w.edges.Add(1) }

// watch returns when stopped is closed.
func (w *watchdog) watch(log *slog.Logger, stopped <-chan struct{}) {
	var last uint64
	for unchanged := 0; ; {
		select {
		case <-stopped:
			return
		case <-beat.Next(checkEvery):
		}
		edges := w.edges.Load()
		if edges != last || edges%2 == 0 {
			last, unchanged = edges, 0
		} else if unchanged++; unchanged == stallChecks {
			var stacks strings.Builder
			_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a Builder never fails
			log.Error("the event loop has stalled", "for", stallChecks*checkEvery, "stacks", stacks.String())
		}
	}
}
