package env

import (
	"math"
	"time"
)

const (
	// punctual is how late a timer may fire on a host that has processors to spare.
	punctual = 10 * time.Millisecond
	// maxLate is the most that a delay says about the load. A longer one is more likely a pause.
	maxLate = time.Second
	// fastestRise is how many times an earlier delay a new one counts for at most, so that a lone stall is not load.
	fastestRise = 4
	// lateHalfLife is short, so that work which was put off resumes soon after the load has gone.
	lateHalfLife = 500 * time.Millisecond
	// MaxLag is the longest lag.
	MaxLag = maxLate
	// lagHalfLife is longer than the time between two blocks.
	lagHalfLife = 4 * time.Second
)

// Late returns how long the owner has lately had to wait for a processor, going by its timers.
// It is zero on a host that keeps up, also after a single stall, and at most a second.
func (e *Env) Late() time.Duration { return e.late.Value(e.now, lateHalfLife) }

// Lag returns how long the owner has lately had to wait for a processor. It is zero on a host that keeps up, also
// after a single stall, and at most MaxLag. It lasts from one block to the next.
func (e *Env) Lag() time.Duration {
	if e.lag == 0 {
		return 0
	}
	return time.Duration(float64(e.lag) * math.Exp2(-float64(e.now-e.lagAt)/float64(lagHalfLife))).Truncate(time.Millisecond)
}

func (e *Env) noteLateness(d time.Duration) {
	if d > punctual {
		d = min(d-punctual, maxLate)
		e.late.Note(e.now, min(d, fastestRise*e.stall.Value(e.now, lateHalfLife)), lateHalfLife)
		e.lag, e.lagAt = max(e.Lag(), e.Late()), e.now
		e.stall.Note(e.now, d, lateHalfLife)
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
