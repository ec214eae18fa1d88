package fetch

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// memory is the time over which arrivals are averaged.
	memory = 500 * time.Millisecond
	// burst is how far requests may run ahead of their pace.
	burst = 4 * time.Millisecond
	// probe is how far above the measured rate requests may go when the downlink was underrated.
	probe = 2
	// yielded is the share of the downlink that catch-up keeps while a push is arriving, and
	// pressed its share while one is lagging.
	yielded, pressed = 0.25, 0.1
)

// pacer spaces requests so that their answers, from however many peers, fit the downlink.
type pacer struct {
	clearAt env.Time // when everything asked for would have passed the downlink
	rate    float64
	at      env.Time
}

func (p *pacer) arrived(now env.Time, bytes int) {
	p.rate, p.at = p.measured(now)+float64(bytes)/memory.Seconds(), now
}

// measured returns the bytes a second of recent arrivals.
func (p *pacer) measured(now env.Time) float64 {
	return p.rate * math.Exp(-float64(now-p.at)/float64(memory))
}

// wait returns how long it is until the next request may leave.
func (p *pacer) wait(now env.Time) time.Duration { return max(0, p.clearAt-burst-now) }

func (p *pacer) spend(now env.Time, d time.Duration) { p.clearAt = max(p.clearAt, now) + d }
