package bandwidth

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
)

// ceiling is the rate that a bottleneck has been seen to deliver. It rises while it is reached without harm, and
// ends once it has been kept for long enough to pay for finding it again. The zero ceiling limits nothing.
type ceiling struct {
	rate  float64
	until env.Time
	// found is the rate of the last cut, which the round cutBy made, and earlier that of the one before.
	found, earlier float64
	loss, flows    float64 // of that round
	cutBy          env.Time
	// step is the share by which it rises next, and first is that after a cut.
	step, first float64
	round       env.Time // the beginning of the round that set it
}

func (c *ceiling) at(now env.Time) float64 {
	if now >= c.until {
		return math.Inf(1)
	}
	return c.rate
}

// cut sets the rate by a round in which the link was given more than it could carry, until some time at least.
// Later reports on the same round correct it.
func (c *ceiling) cut(round, until env.Time, rate float64) {
	if round != c.cutBy {
		c.cutBy, c.earlier, c.first = round, c.found, max(c.firstStep()/2, leastStep)
	}
	c.rate = max(rate, leastCeiling)
	c.round, c.found, c.step, c.until = round, c.rate, c.firstStep(), max(c.until, until)
}

// futile reports whether a round lost about as much as the one that made the cut, though it left no faster than that one was
// delivered. Such loss does not follow the rate. It becomes the usual, and the ceiling rises boldly.
func (c *ceiling) futile(round env.Time, pace float64, t tally, u *usual) bool {
	if round <= c.cutBy || pace > c.found || t.loss() > mostUsualLoss || t.loss() < overfull*c.loss || c.loss == 0 {
		return false
	}
	u.loss, c.step = max(u.loss, min(t.loss(), c.loss)), boldStep
	return true
}

// cappedByFlows reports whether a round delivered clearly less than was found only because it went to fewer peers.
func (c *ceiling) cappedByFlows(r *round) bool {
	delivered, flows := float64(r.bytes)*(1-r.loss())/r.span().Seconds(), r.flows()
	return r.begins != c.cutBy && delivered < 0.9*c.found && flows < c.flows && delivered/flows > overfull*c.found/c.flows
}

// firstStep returns the step that follows the last cut. A rate that has been found twice is left slowly.
func (c *ceiling) firstStep() float64 {
	if c.found < overfull*c.earlier || overfull*c.found > c.earlier {
		return boldStep
	}
	return c.first
}

// pay keeps the ceiling for longer, since the link has been given so many bytes in vain.
func (c *ceiling) pay(now env.Time, bytes int) {
	if now < c.until {
		c.until = min(c.until+wasteRatio*uplink.Duration(bytes, c.rate), now+longestHold)
	}
}

// raise takes a round that reached its pace without harm.
func (c *ceiling) raise(round env.Time, pace float64) {
	if round > c.round && pace >= c.rate {
		c.rate, c.step, c.round = c.rate*(1+c.step), min(stepGrowth*c.step, 1), round
	}
}

// usual is the loss and delay that the link has at any rate.
type usual struct{ loss, delay float64 }

// learn takes what became of a round. One that was not modest may have caused its own trouble, so it counts only if it did clearly better.
func (u *usual) learn(t testimony, modest bool) {
	expected := u.loss * float64(t.reported)
	if modest && t.loss() <= mostUsualLoss || float64(t.lost) < expected-2*math.Sqrt(expected) {
		u.loss += (t.loss() - u.loss) * min(float64(t.reported)/usualReported, usualGain)
	}
	if t.timed && (modest || t.delay.Seconds() < u.delay) {
		u.delay += (t.delay.Seconds() - u.delay) * usualGain / 2
	}
}

// lossy reports whether more was lost than chance explains, by over a margin.
func (u *usual) lossy(t tally, margin float64) bool {
	expected := (u.loss + margin) * float64(t.reported)
	return t.reported >= leastReported && float64(t.lost) > expected+2*math.Sqrt(expected)+1
}

func (u *usual) queues(delay time.Duration) bool {
	return delay.Seconds() > longQueue.Seconds()+2*u.delay
}
