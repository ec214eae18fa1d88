package bandwidth

import (
	"math"

	"github.com/larkcast/larkcast/internal/env"
)

// guard watches for a defence against floods, which answers a burst by dropping all that comes for seconds. Trains are too
// short to trip it, and a gauge takes it for an outage.
type guard struct {
	// burst and recent are the bytes a second that have come in about the last burstTime and the last second, as of at.
	burst, recent float64
	at            env.Time
	// A silence that began amid a burst, at the rate barred, ended at reopened.
	barred   float64
	reopened env.Time
	// Until then another trip shows that the last was no chance.
	suspectedUntil env.Time
}

// add takes a datagram. If that shows that all was lost in a silence which began amid a burst, it returns the rate that had come, and else zero.
func (g *guard) add(at env.Time, bytes int, afterGap bool) (tripped float64) {
	silence := max(0, at-g.at)
	if silence > leastBar && silence < longestBar && g.burst > max(burstiness*g.recent, leastFlood/burstTime.Seconds()) {
		g.barred, g.reopened = g.recent, at
	}
	if afterGap && at-g.reopened < leastBar {
		tripped, g.barred = g.barred, 0
	}
	g.burst = g.burst*math.Exp(-silence.Seconds()/burstTime.Seconds()) + float64(bytes)/burstTime.Seconds()
	g.recent, g.at = g.recent*math.Exp(-silence.Seconds())+float64(bytes), at
	return tripped
}

// heedGuard limits the downlink after a burst has tripped a guard. The first time may have been an outage, so that limit
// grows like any other. A later one does not: each try of a higher rate would cut the node off again.
func (e *Estimator) heedGuard(rate float64) {
	now := e.env.Now()
	e.env.Count(e.down.cuts)
	if now < e.guard.suspectedUntil {
		e.down.set(now, min(rate, alikeShare*e.down.found), lastPause)
		e.down.firm = true
	} else {
		e.down.set(now, rate, longestHold)
	}
	e.down.guarded = true
	e.guard.suspectedUntil = e.down.until + longestHold
	if e.Guarded != nil {
		e.Guarded()
	}
}
