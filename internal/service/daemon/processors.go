package daemon

import (
	"syscall"
	"time"

	"github.com/larkcast/larkcast/internal/host/processors"
)

const (
	// Processors is the most that a node runs on by default. More would only add to the threads that each burst of datagrams wakes.
	Processors = 4
	// A node takes them above busyShare of one, and gives all but one back below idleShare. Less spares
	// the event loop more waits for a job, and costs a lightly loaded node a third more processor time.
	// So idleShare is three quarters of busyShare: a node that would need less than that on one gives the rest back.
	busyShare, idleShare = 0.10, 0.075
)

// governor sets GOMAXPROCS by the load. While Go has a processor to spare, it wakes a second thread
// to look for work each time that it wakes one, and a node wakes all the time.
type governor struct {
	at   time.Time
	used time.Duration
}

// newGovernor leaves GOMAXPROCS alone if most is 0.
func newGovernor(most int) *governor {
	processors.Limit(most)
	processors.TakeAll() // a node that starts may have much to catch up on
	return &governor{at: time.Now(), used: CPUTime()}
}

// adjust goes by the load since the last call. A starved node uses little because it gets little, and needs a second
// processor to verify votes at low priority.
func (g *governor) adjust(now time.Time, used time.Duration, starved bool) {
	share := float64(used-g.used) / float64(now.Sub(g.at))
	switch g.at, g.used = now, used; {
	case share > busyShare || starved:
		processors.TakeAll()
	case share < idleShare:
		processors.KeepOne()
	}
}

// CPUTime returns the processor time of this process, in the kernel and out of it.
func CPUTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // cannot fail with these arguments
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
