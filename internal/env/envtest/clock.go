// Package envtest keeps virtual time for tests that join a few parts of the core by hand.
package envtest

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// Clock is the time of a test's world. Its timers are the world's events, and its Rand the world's chance.
type Clock struct{ *env.Env }

// NewClock returns a clock that reads now.
func NewClock(now env.Time) Clock { return Clock{env.New([32]byte{}, now, time.Time{}, nil, nil)} }

// Run fires the events of the next d.
func (c Clock) Run(d time.Duration) { c.RunUntil(d, func() bool { return false }) }

// RunUntil fires events until done or for d, and reports whether done came first.
func (c Clock) RunUntil(d time.Duration, done func() bool) bool {
	for end := c.Now() + d; !done(); c.FireTimers() {
		if c.SetClock(min(c.Deadline(), end), time.Time{}); c.Deadline() > end {
			return false
		}
	}
	return true
}
