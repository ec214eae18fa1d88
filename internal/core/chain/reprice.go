package chain

import (
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// reprice runs when the limits change. What a producer is ahead of a raised limit takes less time to pay off.
func (c *Chain) reprice(old, next network.Limits) {
	if old == next {
		return
	}
	now := c.Env.Now()
	scale := func(until env.Time, oldRate, nextRate float64) env.Time {
		return min(until, now+env.Time(float64(max(0, until-now))*min(1, oldRate/nextRate)))
	}
	repriced := func(a allowance) allowance {
		return allowance{
			scale(a.blocks, old.BlocksPerSecond, next.BlocksPerSecond),
			scale(a.bytes, old.BlockBytesPerSecond, next.BlockBytesPerSecond),
		}
	}
	for _, p := range c.publishing.keys {
		p.rate = repriced(p.rate)
	}
	for _, l := range c.producers.byName {
		missed := l.missed.plus(allowance{c.readiness.slept, c.readiness.slept})
		l.pushed = repriced(l.pushed)
		l.saved = repriced(l.saved.minus(missed)).plus(missed)
	}
}
