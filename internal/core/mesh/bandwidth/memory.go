package bandwidth

import "math"

// Memory is what one run tells the next of the link, in bytes a second. Zero is unknown, or no ceiling.
type Memory struct{ Up, Down, Ceiling float64 }

// Remember returns the next run's Config.Remembered.
func (e *Estimator) Remember() Memory {
	m := Memory{Up: e.up.rate, Down: e.down.rate}
	if lasting, _ := e.Lasting(); lasting < m.Up {
		m.Ceiling = e.ceiling.found
	}
	return m
}

// recall starts from an earlier run's rates. The link may have changed since, so they are tested like any others.
func (e *Estimator) recall(m Memory) {
	e.up.recall(m.Up)
	e.down.recall(m.Down)
	if m.Ceiling > 0 && !math.IsInf(m.Ceiling, 1) {
		e.ceiling.cut(e.env.Now(), e.env.Now()+longestHold, m.Ceiling)
	}
}

func (e *estimate) recall(rate float64) {
	if rate > 0 && math.IsInf(e.limit, 1) {
		e.rate = min(max(rate, minRate), maxUnverified)
		e.tested = e.rate
	}
}
