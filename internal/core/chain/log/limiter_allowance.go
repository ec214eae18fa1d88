package log

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// Allowance is the times up to which a producer has used its two rates.
type Allowance struct{ blocks, bytes env.Time }

// Price returns how much of each rate a block uses.
func Price(size uint32, limits network.Limits) Allowance {
	seconds := func(s float64) env.Time { return env.Time(min(s, 1e9) * float64(time.Second)) }
	return Allowance{seconds(1 / limits.BlocksPerSecond), seconds(float64(size) / limits.BlockBytesPerSecond)}
}

// since returns the allowance without what was left unused before a time.
func (a Allowance) since(t env.Time) Allowance { return a.AtLeast(Allowance{t, t}) }

// AtLeast returns the later time for each rate.
func (a Allowance) AtLeast(b Allowance) Allowance {
	return Allowance{max(a.blocks, b.blocks), max(a.bytes, b.bytes)}
}

func (a Allowance) atMost(b Allowance) Allowance {
	return Allowance{min(a.blocks, b.blocks), min(a.bytes, b.bytes)}
}

func (a Allowance) plus(b Allowance) Allowance {
	return Allowance{a.blocks + b.blocks, a.bytes + b.bytes}
}

func (a Allowance) minus(b Allowance) Allowance {
	return Allowance{a.blocks - b.blocks, a.bytes - b.bytes}
}

// ownBurst returns how far ahead a producer may be after it has paid a price. That price always fits, and so does
// a block of the default's largest size. So nodes agree on it whatever their files' max_block_bytes.
func ownBurst(paid Allowance, limits network.Limits) Allowance {
	return Price(network.DefaultMaxBlockBytes, limits).AtLeast(paid).since(OwnBurst)
}

// within reports whether the allowance, which has just paid a price, is at most a burst ahead.
func (a Allowance) within(now env.Time, paid Allowance, limits network.Limits, burst time.Duration) bool {
	largest := ownBurst(paid, limits)
	fits := func(used, own env.Time) bool {
		return float64(used-now) <= float64(own)*float64(burst)/float64(OwnBurst)
	}
	return fits(a.blocks, largest.blocks) && fits(a.bytes, largest.bytes)
}

// After returns the allowance after one more block, and whether there was enough. It saves nothing up.
func (a Allowance) After(now env.Time, size uint32, limits network.Limits, burst time.Duration) (Allowance, bool) {
	return a.pay(now, Price(size, limits), limits, burst)
}

func (a Allowance) pay(now env.Time, price Allowance, limits network.Limits, burst time.Duration) (Allowance, bool) {
	a = a.since(now).plus(price)
	return a, a.within(now, price, limits, burst)
}

// Wait returns how long it takes until After finds enough for a producer's own block.
func (a Allowance) Wait(now env.Time, size uint32, limits network.Limits) time.Duration {
	price := Price(size, limits)
	from := a.plus(price).minus(ownBurst(price, limits))
	return max(from.blocks, from.bytes, now) - now
}

// Before undoes After.
func (a Allowance) Before(size uint32, limits network.Limits) Allowance {
	return a.minus(Price(size, limits))
}

// Repriced returns the allowance under new limits. What a producer is ahead of a raised limit takes less time to pay off.
func (a Allowance) Repriced(now env.Time, old, next network.Limits) Allowance {
	if old == next {
		return a
	}
	scale := func(until env.Time, oldRate, nextRate float64) env.Time {
		return min(until, now+env.Time(float64(max(0, until-now))*min(1, oldRate/nextRate)))
	}
	return Allowance{
		scale(a.blocks, old.BlocksPerSecond, next.BlocksPerSecond),
		scale(a.bytes, old.BlockBytesPerSecond, next.BlockBytesPerSecond),
	}
}
