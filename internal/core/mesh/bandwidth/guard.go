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
	// unanswered is when the node first sent something in the present silence, once that had lasted half of leastBar.
	unanswered env.Time
	// Until then another trip shows that the last was no chance.
	suspectedUntil env.Time
}

// sent takes a turn that leaves. A network that is merely idle would answer it.
func (g *guard) sent(at env.Time) {
	if g.unanswered <= g.at && at-g.at > leastBar/2 {
		g.unanswered = at
	}
}

// add takes a datagram. If that ends a bar which began amid a burst, it returns the rate that had come, and else zero.
func (g *guard) add(at env.Time, bytes int) (tripped float64) {
	silence := max(0, at-g.at)
	barred := g.unanswered > g.at && at-g.unanswered > leastBar/2 && silence < longestBar
	if barred && g.burst > max(burstiness*g.recent, leastFlood/burstTime.Seconds()) {
		tripped = g.recent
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
