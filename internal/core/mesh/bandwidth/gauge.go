package bandwidth

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
)

// load is bytes that were offered to a bottleneck together.
type load struct {
	at    env.Time
	bytes int
	span  time.Duration // since the load before, without the time in which the bottleneck idled
	pace  float64       // the rate that was allowed
	ahead float64       // the gauge's debt before it
}

// sample is what became of a load's datagrams.
type sample struct {
	load
	sent, lost int
}

// overrun sums the samples from a loss on, for as long as more of them are lost than chance explains.
type overrun struct {
	sample
	delivered           float64 // bytes
	firstCame, lastLost env.Time
}

func (o *overrun) loss() float64 { return float64(o.lost) / float64(o.sent) }

func (o *overrun) offered() float64 { return float64(o.bytes) / o.span.Seconds() }

// outage reports whether nothing at all came through for most of it, which says nothing of a rate.
func (o *overrun) outage() bool { return o.firstCame > (o.at+o.lastLost)/2+briefTime }

// gauge finds the token bucket that a bottleneck amounts to. At each loss a policer is empty, or a queue is full.
// So what is delivered between losses is its rate, and what passed before them its burst. The zero gauge limits nothing.
type gauge struct {
	// found and burst are the bucket, until some time.
	found, burst float64
	until        env.Time
	hold         time.Duration // for which it outlasts its last use
	// The rate grows while it is used without loss, and has doubled once that amounts to patience.
	used, patience time.Duration
	// filtered says that a flood filter has set the rate, which then does not grow with use.
	filtered bool

	// debt is the bytes that have been offered beyond the found rate, as of the latest load. With no limit it fades in burstTime.
	debt   float64
	latest load
	busy   time.Duration // how long after it the bottleneck may still be at work

	overrun overrun
	since   env.Time // earlier loads have had their verdict
	// chance is the loss that slowing down has not cured. It falls with usual, which is the mean loss of late.
	chance, usual float64
	cutLoss       float64 // what made the last cut
	uncut         float64 // what had been found before the cuts that did not lower it
	unprovoked    int     // overruns below the found rate, since the usual loss was last small
}

// limits takes any time: a datagram that has waited out a suspension seems to have come before the clock began.
func (g *gauge) limits(now env.Time) bool { return g.until != 0 && now < g.until }

func (g *gauge) losing() bool { return g.overrun.lost > 0 }

// sustained returns the rate at which the bucket is taken to fill.
func (g *gauge) sustained(now env.Time) float64 {
	if !g.limits(now) {
		return math.Inf(1)
	}
	near, far := g.used.Seconds()/g.patience.Seconds(), g.used.Seconds()/boldAfter.Seconds()
	return g.found * math.Exp2(near*near+math.Pow(far, 6))
}

// allowed returns the rate that may be offered now, which spends the tokens too.
func (g *gauge) allowed(now env.Time) float64 {
	if !g.limits(now) {
		return math.Inf(1)
	}
	tokens := g.burst - g.found*reserveTime.Seconds() - g.owed(now)
	return g.sustained(now) + max(0, tokens)/burstTime.Seconds()
}

func (g *gauge) owed(now env.Time) float64 {
	gap := max(0, now-g.latest.at).Seconds()
	if g.limits(now) {
		return max(0, g.debt-min(g.sustained(now), g.found/alikeShare)*gap)
	}
	return g.debt * math.Exp(-gap/burstTime.Seconds())
}

// offer takes bytes that enter the bottleneck at a pace.
func (g *gauge) offer(at env.Time, bytes int, pace float64) load {
	span := min(max(0, at-g.latest.at), g.busy)
	g.busy = max(min(g.busy-span+idleFactor*uplink.Duration(bytes, pace), longestBusy), idleFactor*uplink.Duration(bytes, pace))
	g.latest = load{at, bytes, span, pace, g.owed(at)}
	g.debt = g.latest.ahead + float64(bytes)
	return g.latest
}

// add takes a sample, and reports whether its loss makes an overrun that is long enough to measure.
func (g *gauge) add(s sample) bool {
	o := &g.overrun
	if s.at-o.at > memory {
		*o = overrun{}
	}
	if s.at < g.since {
		return false
	}
	expected := g.chance * float64(s.sent)
	g.usual += (float64(s.lost) - g.usual*float64(s.sent)) / float64(max(s.sent, chanceSamples))
	g.chance = min(g.chance, g.usual+furtherLoss/2)
	if float64(s.lost) <= expected || !g.losing() && float64(s.lost) <= expected+float64(s.sent)/fullSay {
		g.grow(s.load)
	}
	if s.lost == 0 && (!g.losing() || s.at < o.at) {
		return false
	}
	// Part of the first sample has passed on the burst.
	if !g.losing() {
		*o = overrun{sample: sample{load: load{at: s.at, pace: s.pace, ahead: s.ahead}}, firstCame: env.Never}
	} else {
		o.bytes, o.span = o.bytes+s.bytes, o.span+s.span
		o.delivered += float64(s.bytes*(s.sent-s.lost)) / float64(s.sent)
		if s.lost < s.sent {
			o.firstCame = min(o.firstCame, s.at)
		}
	}
	o.at, o.pace, o.sent, o.lost = min(o.at, s.at), min(o.pace, s.pace), o.sent+s.sent, o.lost+s.lost
	if s.lost > 0 {
		o.lastLost, o.ahead = max(o.lastLost, s.at), min(o.ahead, s.ahead)
	}
	excess := float64(o.lost) - g.tolerated(s.at)*float64(o.sent)
	if excess <= 0 {
		*o = overrun{}
	}
	needed := leastLost * max(1, g.chance/furtherLoss) // more chance also strays further from its mean
	// Datagrams that came in one read have one time, and show no rate.
	lasted := o.span >= briefTime || o.span > 0 && !g.limits(s.at)
	return s.lost > 0 && excess >= needed && o.delivered >= leastCame*fullDatagram && lasted
}

// tolerated returns the share that may be lost without a bottleneck.
func (g *gauge) tolerated(now env.Time) float64 {
	if g.limits(now) {
		return g.chance + furtherLoss
	}
	return g.chance + firstLoss
}

// grow takes a load that has passed unharmed. It counts if the limit held it back.
func (g *gauge) grow(l load) {
	if took := uplink.Duration(l.bytes, l.pace); g.limits(l.at) && !g.filtered && 2*l.span < 3*took {
		if g.used, g.until = g.used+took, max(g.until, l.at+g.hold); g.sustained(l.at) > outgrown*g.found {
			g.until = 0
		}
	}
}

// acquit ends the overrun, and ignores all that has been offered so far.
func (g *gauge) acquit(now env.Time) { g.overrun, g.since = overrun{}, now }

// cut sets the bucket by the overrun.
func (g *gauge) cut(now env.Time) {
	o := g.overrun
	g.acquit(now)
	offered, delivered := o.offered(), o.delivered/o.span.Seconds()
	if o.outage() {
		return
	}
	if g.until == 0 || now > g.until+longestHold {
		g.found, g.hold = 0, leastHold
	}
	// Loss that stays while the rate is cut, and cut again, does not follow the rate.
	futile := alike(offered, g.found) && o.pace < tolerance*g.found && max(o.loss(), g.cutLoss) < mostChance && 2*o.loss() > g.cutLoss
	switch g.uncut = max(g.uncut, g.found); {
	case !futile:
		g.uncut = 0
	case o.loss() < firstLoss: // too little to have set a limit
		g.chance, g.patience, g.used = o.loss(), leastPatience, 0
		return
	case g.found*tolerance*tolerance < g.uncut:
		g.chance, g.usual, g.until = min(o.loss(), g.cutLoss), o.loss(), 0
		return
	}
	passed := 1 - o.loss()
	rate := max(delivered/(1-g.chance), o.pace*max(passed*passed*passed, deepestCut), leastLimit)
	if alike(rate, g.found) {
		g.patience, g.hold = mostPatience, g.hold*3/2
	} else {
		g.patience = leastPatience
	}
	g.hold = min(g.hold+wasteRatio*uplink.Duration(o.bytes-int(o.delivered), rate), longestHold)
	g.cutLoss, g.filtered = o.loss(), false
	g.found, g.until, g.used, g.burst, g.debt = rate, now+g.hold, 0, o.ahead, o.ahead
}

// putDownToChance lifts the limit once several overruns have begun below it, while the usual loss stayed high. It reports whether it did.
// cut tells chance only on a link that is offered just its limit, which answers to requests seldom are.
func (g *gauge) putDownToChance(now env.Time) bool {
	switch o := &g.overrun; {
	case !g.limits(now) || g.usual < firstLoss || g.usual >= mostChance:
		g.unprovoked = 0
	case o.offered() < g.found && o.loss() < mostChance:
		g.unprovoked++
	}
	if g.unprovoked < mostUnprovoked {
		return false
	}
	g.acquit(now)
	g.chance, g.until, g.unprovoked = g.usual, 0, 0
	return true
}

// followTrains takes a change of the rate that trains find. It lifts the limit if they saw the same bottleneck, and have now seen it go.
func (g *gauge) followTrains(before, after float64) {
	if before < tolerance*tolerance*g.found && after > tolerance*before {
		g.until = 0
	}
}

// set limits the gauge to a rate that is known from elsewhere.
func (g *gauge) set(now env.Time, rate float64, hold time.Duration) {
	*g = gauge{found: max(rate, leastLimit), until: now + hold, hold: hold, patience: mostPatience, since: now}
}

func alike(a, b float64) bool { return min(a, b) > alikeShare*max(a, b) }
