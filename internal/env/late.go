package env

import "time"

const (
	// punctual is how late a timer may fire on a host that has processors to spare.
	punctual = 10 * time.Millisecond
	// maxLate is the most that a delay says about the load. A longer one is more likely a pause.
	maxLate = time.Second
	// lateHalfLife is short, so that one hiccup is soon forgotten.
	lateHalfLife = 500 * time.Millisecond
)

// Late returns how long the owner has lately had to wait for a processor, going by its timers.
// It is zero on a host that keeps up, and at most a second.
func (e *Env) Late() time.Duration { return e.late.Value(e.now, lateHalfLife) }

func (e *Env) noteLateness(d time.Duration) {
	if d > punctual {
		e.late.Note(e.now, min(d-punctual, maxLate), lateHalfLife)
	}
}

// Peak is the longest of some delays, halved for each whole half-life since. The zero value has seen none.
type Peak struct {
	height time.Duration
	at     Time
}

// Note adds a delay.
func (p *Peak) Note(now Time, d, halfLife time.Duration) {
	if d >= p.Value(now, halfLife) {
		p.height, p.at = d, now
	}
}

// Value returns the peak in whole milliseconds, so that it ends at zero.
func (p *Peak) Value(now Time, halfLife time.Duration) time.Duration {
	return (p.height >> ((now - p.at) / halfLife)).Truncate(time.Millisecond)
}
