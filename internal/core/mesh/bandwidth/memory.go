package bandwidth

import "math"

// Memory is what one run tells the next of the link, in bytes a second. Zero is unknown, or no ceiling.
type Memory struct {
	Up, Down, Ceiling float64
	// Configured is the uplink's rate that the run was told.
	Configured float64
}

// Remember returns the next run's Config.Remembered.
func (e *Estimator) Remember() Memory {
	up, down := e.Lasting()
	m := Memory{Up: e.up.rate, Down: down, Configured: e.up.configured()}
	if up < m.Up {
		m.Ceiling = e.up.found
	} else if up > m.Up { // each flow is shaped
		m.Ceiling = up
	}
	return m
}

// recall starts from an earlier run's rates. The link may have changed since, so they are tested like any others.
// An operator who has configured another rate says that it has.
func (e *Estimator) recall(m Memory) {
	e.up.recall(m.Up)
	e.down.recall(m.Down)
	if told := e.up.configured(); m.Ceiling > 0 && !math.IsInf(m.Ceiling, 1) && (told == 0 || told == m.Configured) {
		e.up.set(e.env.Now(), m.Ceiling, longestHold)
	}
}

func (e *estimate) recall(rate float64) {
	if rate > 0 && math.IsInf(e.limit, 1) {
		e.rate = min(max(rate, minRate), maxUnverified)
		e.tested = e.rate
	}
}

// configured returns the configured rate in whole bytes a second, or zero.
func (e *estimate) configured() float64 {
	if math.IsInf(e.limit, 1) {
		return 0
	}
	return math.Floor(e.limit)
}
