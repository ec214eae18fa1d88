package env

import "time"

// MinStandstill is the gap between two readings of the clocks from which the node has stood still. Its
// routine work reads them every second. Shorter makes a busy machine start afresh, and longer lets a node
// answer from before a longer pause.
const MinStandstill = 3 * time.Second

// Standstill is a time in which the process or its machine did not run.
type Standstill struct {
	// Number counts from 1. Whoever acts on standstills keeps the number of the last that it has seen.
	Number int
	Length time.Duration
	// Unclocked is the part of it that the monotonic clock may have missed.
	Unclocked time.Duration
}

// LastStandstill returns the latest standstill, or the zero value. It is known before any event that follows it.
func (e *Env) LastStandstill() Standstill { return e.standstill }

// reading is both clocks at one moment.
type reading struct {
	now  Time
	wall time.Time
}

// NoteRunning takes a reading of the clocks in the middle of a turn, and leaves Now as it is. So a long turn on a
// busy machine is no standstill, which would bring more work and a longer turn.
//
// Some monotonic clocks stand still with their machine, so any jump of the wall clock may hide a standstill.
func (e *Env) NoteRunning(now Time, wall time.Time) {
	monotonic := max(0, now-e.ran.now)
	jump := wall.Sub(e.ran.wall) - monotonic
	e.ran = reading{e.ran.now + monotonic, wall}
	if jump.Abs() >= MinStandstill-monotonic {
		unclocked := max(jump, 0)
		e.standstill = Standstill{Number: e.standstill.Number + 1, Length: monotonic + unclocked, Unclocked: unclocked}
	}
}
