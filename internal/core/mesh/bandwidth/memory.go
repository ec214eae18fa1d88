package bandwidth

import "math"

// Memory is what one run tells the next of the link, in bytes a second. Zero is unknown, or no ceiling.
type Memory struct{ Up, Down, Ceiling float64 }

// Remember returns the next run's Config.Remembered.
func (e *Estimator) Remember() Memory {
	up, down := e.Lasting()
	m := Memory{Up: e.up.rate, Down: down}
	if up < m.Up {
		m.Ceiling = e.up.found
	} else if up > m.Up { // each flow is shaped
		m.Ceiling = up
	}
	return m
}

// recall starts from an earlier run's rates. The link may have changed since, so they are tested like any others.
func (e *Estimator) recall(m Memory) {
	e.up.recall(m.Up)
	e.down.recall(m.Down)
	if m.Ceiling > 0 && !math.IsInf(m.Ceiling, 1) {
		e.up.set(e.env.Now(), m.Ceiling, longestHold)
	}
}

func (e *estimate) recall(rate float64) {
	if rate > 0 && math.IsInf(e.limit, 1) {
		e.rate = min(max(rate, minRate), maxUnverified)
		e.tested = e.rate
	}
}
