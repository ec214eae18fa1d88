package bandwidth

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// floodFilter watches for a defence against floods, which answers a burst by dropping all that comes for seconds. A gauge takes
// that for an outage.
//
// An outage can begin amid a burst too. But a filter lets no larger burst pass than the one that trips it.
// Invariant: a limit outlasts briefFilter only if none has passed since the last bar, and it leaves room for the load
// and for the blocks and votes that are due. So a wrong verdict makes none too late.
type floodFilter struct {
	// came is as of at, and most the highest since the last bar.
	came, most inflow
	at         env.Time
	trainAt    env.Time // when a datagram of a train last came
	// mean is the bytes a second of about the last longestBar, counted from the last bar.
	mean float64
	// unanswered is when the node first sent something in the present silence, once that had lasted half of leastBar.
	unanswered env.Time

	// The latest limit began at rate, and lasts for hold, until some time.
	rate  float64
	hold  time.Duration
	until env.Time
	// waryUntil is when a small burst has ceased to be a likely trigger.
	waryUntil env.Time
}

// inflow is the bytes a second that have come in about the last burstTime, and without trains in about the last second.
type inflow struct{ burst, recent float64 }

// sent takes a turn that leaves. A network that is merely idle would answer it.
func (g *floodFilter) sent(at env.Time) {
	if g.unanswered <= g.at && at-g.at > leastBar/2 {
		g.unanswered = at
	}
}

// add takes a datagram of which some bytes are data, and reports whether that sets a limit: it ends a bar which began amid a burst.
func (g *floodFilter) add(at env.Time, bytes, data int) (tripped bool) {
	silence := max(0, at-g.at)
	switch {
	case g.unanswered <= g.at || at-g.unanswered <= leastBar/2:
	case silence < longestBar:
		tripped = g.barred(at)
		g.most, g.mean = inflow{}, 0
	default: // The link has outages, which explain the bars too. No limit has room for the backlog of a long one.
		g.until = min(g.until, at+lastingHold)
	}
	if data < bytes {
		g.trainAt = at
	}
	with := func(rate float64, bytes int, memory time.Duration) float64 {
		if silence == 0 { // as for all but the first datagram of a packet
			return rate + float64(bytes)/memory.Seconds()
		}
		return rate*math.Exp(-silence.Seconds()/memory.Seconds()) + float64(bytes)/memory.Seconds()
	}
	g.came, g.mean, g.at = inflow{with(g.came.burst, bytes, burstTime), with(g.came.recent, data, time.Second)}, with(g.mean, data, longestBar), at
	g.most = inflow{max(g.most.burst, g.came.burst), max(g.most.recent, g.came.recent)}
	return tripped
}

// barred takes the end of a silence, and reports whether it has set a limit. Outages often begin just after a small block,
// so that takes two in a row.
func (g *floodFilter) barred(now env.Time) bool {
	bytes := g.came.burst * burstTime.Seconds()
	if bytes <= leastTrainFlood || g.came.burst <= burstiness*g.came.recent {
		return false
	}
	if bytes <= leastFlood && g.at-g.trainAt >= briefTime && g.at >= g.waryUntil {
		g.waryUntil = now + longestBar/2
		return false
	}
	g.trip(now)
	g.waryUntil = g.until + longestBar/2
	return true
}

// trip sets the limit. After what looks like an outage it lasts only for the missed blocks, in case the filter is new.
func (g *floodFilter) trip(now env.Time) {
	rate := filterRoom * max(g.came.recent, leastFiltered)
	if g.at < g.until-lastingHold { // peers were keeping to the last one
		rate = min(rate, alikeShare*g.limit())
	}
	switch {
	case !alike(g.came.burst, g.most.burst) && !alike(g.came.recent, max(g.most.recent, leastTrainFlood)):
		g.hold = briefFilter
	case g.hold > briefFilter && now < g.until+longestHold:
		rate, g.hold = min(rate, g.limit()), lastPause
	default:
		g.hold = longestHold
	}
	g.rate, g.until = rate, now+g.hold
}

// limit follows the load, and does not grow with use: each try of a higher rate would cut the node off again.
func (g *floodFilter) limit() float64 { return max(g.rate, filterRoom*g.mean, leastLimit) }

// allowFor makes room for the bytes that the node lacks, unless a second bar has borne the limit out. A filter would then bar the
// node once more, but after one bar an outage is the likelier cause.
func (g *floodFilter) allowFor(backlog int) {
	if g.hold < lastPause {
		g.rate = max(g.rate, float64(backlog)/backlogTime.Seconds())
	}
}

// heedFilter takes a datagram, and keeps the downlink within the filter's limit.
func (e *Estimator) heedFilter(at env.Time, carrier wire.Type, bytes int) {
	data := bytes
	if carrier == wire.TypeTrain {
		data = 0
	}
	again := e.floodFilter.at < e.floodFilter.until
	switch now := e.env.Now(); {
	case e.floodFilter.add(at, bytes, data) && e.table != nil && (again || len(e.table.Within(ident.Subtree{})) > 1): // once, a lone peer may just have restarted
		e.env.Count(e.down.cuts)
		e.down.set(now, e.floodFilter.limit(), e.floodFilter.hold)
		e.down.filtered = true
		e.Tell()
	case e.down.filtered && e.down.limits(now):
		e.floodFilter.allowFor(e.traffic.Backlog())
		e.down.found, e.down.until = max(e.floodFilter.limit(), filterRoom*max(e.traffic.BlockDemand(), e.traffic.VoteDemand())), min(e.down.until, e.floodFilter.until)
	}
}
