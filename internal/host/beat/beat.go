// Package beat has a process's periodic chores fall due together, so that an idle node wakes once for all of them.
// Waking costs it several times as much as any of the chores.
package beat

import "time"

// origin differs from process to process, so that the nodes of one machine do not wake in step.
var origin = time.Now()

// Next returns a channel that gets the time once the process is a whole number of periods old.
func Next(period time.Duration) <-chan time.Time {
	into := (time.Since(origin)%period + period) % period // a clock in a test may be before the origin
	return time.After(period - into)
}
