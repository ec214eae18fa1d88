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
	// The timer slack is how late the kernel may end a thread's sleep. The core's own timer is not subject to it.
	// It is for the Go runtime's monitor thread, which naps for 20 µs at a time while any other is at work. On a full
	// machine that includes their waits for a processor, and each nap ends by preempting another node.
	// starvedSlack is too long for one Go processor, which a blocking call keeps until the monitor has looked twice.
	usualSlack, starvedSlack = time.Millisecond, 10 * time.Millisecond
)

// governor sets GOMAXPROCS and the timer slack by the load. While Go has a processor to spare, it wakes a second thread
// to look for work each time that it wakes one, and a node wakes all the time.
type governor struct {
	at      time.Time
	used    time.Duration
	starved bool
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
	switch {
	case starved && !g.starved:
		setTimerSlack(starvedSlack)
	case g.starved && !starved:
		setTimerSlack(usualSlack)
	}
	g.starved = starved
}

// CPUTime returns the processor time of this process, in the kernel and out of it.
func CPUTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // cannot fail with these arguments
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
