package bandwidth

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// guard watches for a defence against floods, which answers a burst by dropping all that comes for seconds. Trains are too
// short to trip it, and a gauge takes it for an outage.
//
// An outage can begin amid a burst too. But a guard lets no larger burst pass than the one that trips it.
// Invariant: a limit outlasts briefGuard only if none has passed since the last bar, and it leaves room for the load.
type guard struct {
	// came is as of at, and most the highest since the last bar.
	came, most inflow
	at         env.Time
	// mean is the bytes a second of about the last longestBar, counted from the last bar.
	mean float64
	// unanswered is when the node first sent something in the present silence, once that had lasted half of leastBar.
	unanswered env.Time

	// The latest limit began at rate, and lasts for hold, until some time.
	rate  float64
	hold  time.Duration
	until env.Time
	full  stretch
}

// inflow is the bytes a second that have come in about the last burstTime and the last second.
type inflow struct{ burst, recent float64 }

// sent takes a turn that leaves. A network that is merely idle would answer it.
func (g *guard) sent(at env.Time) {
	if g.unanswered <= g.at && at-g.at > leastBar/2 {
		g.unanswered = at
	}
}

// add takes a datagram, and reports whether that sets a limit: it ends a bar which began amid a burst.
func (g *guard) add(at env.Time, bytes int) (tripped bool) {
	silence := max(0, at-g.at)
	if g.unanswered > g.at && at-g.unanswered > leastBar/2 && silence < longestBar {
		if tripped = g.came.burst > max(burstiness*g.came.recent, leastFlood/burstTime.Seconds()); tripped {
			g.trip(at)
		}
		g.most, g.mean = inflow{}, 0
	}
	with := func(rate float64, memory time.Duration) float64 {
		return rate*math.Exp(-silence.Seconds()/memory.Seconds()) + float64(bytes)/memory.Seconds()
	}
	g.came, g.mean, g.at = inflow{with(g.came.burst, burstTime), with(g.came.recent, time.Second)}, with(g.mean, longestBar), at
	g.most = inflow{max(g.most.burst, g.came.burst), max(g.most.recent, g.came.recent)}
	return tripped
}

// trip sets the limit. After what looks like an outage it lasts only for the missed blocks, in case the guard is new.
func (g *guard) trip(now env.Time) {
	rate := guardRoom * g.came.recent
	if g.at < g.until-lastingHold { // peers were keeping to the last one
		rate = min(rate, alikeShare*g.limit())
	}
	switch {
	case !alike(g.came.burst, g.most.burst) && !alike(g.came.recent, g.most.recent):
		g.hold = briefGuard
	case g.hold > briefGuard && now < g.until+longestHold:
		g.hold = lastPause
	default:
		g.hold = longestHold
	}
	g.rate, g.until = rate, now+g.hold
}

// limit follows the load, and does not grow with use: each try of a higher rate would cut the node off again.
func (g *guard) limit() float64 { return max(g.rate, guardRoom*g.mean, leastLimit) }

// outgrown takes a datagram, and reports whether a limit that rests on one bar has been full for so long that it may make
// a block late. It is then better to find out whether there is a guard.
func (g *guard) outgrown(at env.Time, bytes int) bool {
	return g.hold < lastPause && g.full.add(at, bytes, g.rate, longestBar/2)
}

// heedGuard takes a datagram, and keeps the downlink within the guard's limit.
func (e *Estimator) heedGuard(at env.Time, bytes int) {
	switch now := e.env.Now(); {
	case e.guard.add(at, bytes):
		e.env.Count(e.down.cuts)
		e.down.set(now, e.guard.limit(), e.guard.hold)
		if e.down.guarded = true; e.Guarded != nil {
			e.Guarded()
		}
	case e.down.guarded && e.down.limits(now):
		if e.down.found = e.guard.limit(); e.guard.outgrown(at, bytes) {
			e.down.until, e.guard.until = now, now
		}
	}
}
