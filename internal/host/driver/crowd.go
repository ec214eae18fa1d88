package driver

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/host/processors"
)

// slowYield is five of the runtime's time slices.
const slowYield = 5 * timeSlice

// crowd keeps a node ahead of its program's busy goroutines. The runtime queues a goroutine behind all others if it yields
// or the poller wakes it, and runs it next if a timer does. So in a crowd the node waits on timers. See journal/bugs/busy-application.md.
type crowd struct{ present atomic.Bool }

// yield lets the node's other goroutines run. If that takes long, it may find a crowd.
func (c *crowd) yield() {
	if c.present.Load() {
		processors.Nap()
		return
	}
	began := time.Now()
	if runtime.Gosched(); time.Since(began) >= slowYield {
		c.present.Store(processors.Crowded())
	}
}

// lasts reports whether a crowd is still there.
func (c *crowd) lasts() bool {
	if c.present.Load() && !processors.Crowded() {
		c.present.Store(false)
	}
	return c.present.Load()
}
