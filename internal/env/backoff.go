package env

import (
	"cmp"
	"time"
)

// Backoff is a schedule of pauses that grow exponentially from First to Last. Its user keeps the latest pause,
// and sets that to zero to start over.
type Backoff struct {
	First, Last time.Duration
	// Factor is how many times longer each pause is than the one before. Zero means 2.
	Factor int
}

// Next returns the pause that follows another.
func (b Backoff) Next(pause time.Duration) time.Duration {
	return min(max(time.Duration(cmp.Or(b.Factor, 2))*pause, b.First), b.Last)
}
