package env

import "time"

// MinSuspend is the gap between two readings of the clocks from which the node has stood still. Its
// routine work reads them every second. Shorter makes a busy machine start afresh, and longer lets a node
// answer from before a longer pause.
const MinSuspend = 3 * time.Second

// Suspend is a time in which the process or its machine did not run.
type Suspend struct {
	// Number counts from 1. Whoever acts on suspends keeps the number of the last that it has seen.
	Number int
	Length time.Duration
	// Unclocked is the part of it that the monotonic clock may have missed.
	Unclocked time.Duration
}

// LastSuspend returns the latest suspend, or the zero value. It is known before any event that follows it.
func (e *Env) LastSuspend() Suspend { return e.suspend }

// reading is both clocks at one moment.
type reading struct {
	now  Time
	wall time.Time
}

// NoteRunning takes a reading of the clocks in the middle of a turn, and leaves Now as it is. So a long turn on a
// busy machine is no suspend, which would bring more work and a longer turn.
//
// Some monotonic clocks stand still with their machine, so any jump of the wall clock may hide a suspend.
func (e *Env) NoteRunning(now Time, wall time.Time) {
	monotonic := max(0, now-e.ran.now)
	jump := wall.Sub(e.ran.wall) - monotonic
	e.ran = reading{e.ran.now + monotonic, wall}
	if jump.Abs() >= MinSuspend-monotonic {
		unclocked := max(jump, 0)
		e.suspend = Suspend{Number: e.suspend.Number + 1, Length: monotonic + unclocked, Unclocked: unclocked}
	}
}
