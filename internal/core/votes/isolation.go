package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// isolation sums the stretches in which no peer answered for over a Window. Recovery makes up for a shorter one.
type isolation struct {
	total time.Duration
	// The present stretch began at since, and is in total up to counted.
	since, counted env.Time
}

// advance brings the total up to date.
func (i *isolation) advance(now env.Time) {
	if now-i.since > Window {
		i.total += now - i.counted
		i.counted = now
	}
}

// restart begins a new stretch.
func (i *isolation) restart(now env.Time) { i.since, i.counted = now, now }
