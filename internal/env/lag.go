package env

import (
	"math"
	"time"
)

const (
	// MaxLag is the longest lag. It bounds what a peer can gain by overstating its own.
	MaxLag = time.Second
	// punctual is how late a timer may fire on a host that has processors to spare.
	punctual = 10 * time.Millisecond
	// lagSeconds is how long a delay is remembered. It spans the time between two blocks, so that each finds what
	// the last one showed. More keeps work off a node for longer after its load has gone.
	lagSeconds = 4
	// A delay counts for at most fastestRise times the one before it, so that a lone stall is not lag.
	// That earlier delay fades with stallHalfLife.
	fastestRise   = 4
	stallHalfLife = 500 * time.Millisecond
)

// lagMeter keeps how late the timers have fired.
type lagMeter struct {
	// seconds holds the longest delay of each recent second that had one, at the second's number modulo lagSeconds.
	seconds [lagSeconds]delay
	// stall is the longest recent delay, before fastestRise is applied.
	stall delay
	// swampedUntil is lagSeconds after the last NoteSwamped.
	swampedUntil Time
}

type delay struct {
	length time.Duration
	at     Time
}

// Lag returns how long the owner has lately had to wait for a processor, going by its timers. It is zero on a
// host that keeps up, also after a single stall, and at most MaxLag.
func (e *Env) Lag() (lag time.Duration) {
	for _, d := range e.lag.seconds {
		if e.now-d.at < lagSeconds*time.Second {
			lag = max(lag, d.length)
		}
	}
	return lag
}

// NoteSwamped says that a turn has read a whole buffer of datagrams, and more were waiting.
func (e *Env) NoteSwamped() { e.lag.swampedUntil = e.now + lagSeconds*time.Second }

// Swamped reports whether datagrams have lately come faster than the owner could read them. A single stall does not count.
func (e *Env) Swamped() bool { return e.now < e.lag.swampedUntil && e.Lag() > 0 }

// The work that Throttle allows is halved at a lag of halvingLag, and is never under one part in deepestThrottle.
const halvingLag, deepestThrottle = 5 * time.Millisecond, 16

// Throttle returns how much to take on at once of work that can wait: all of most, unless the node lags.
func (e *Env) Throttle(most int) int {
	return max(most/deepestThrottle, int(time.Duration(most)*halvingLag/(halvingLag+e.Lag())))
}

// note takes the time at which the first of the timers that fire now was due.
func (m *lagMeter) note(now, due Time) {
	if now-due <= punctual {
		return
	}
	length := min(now-due-punctual, MaxLag)
	counted := min(length, fastestRise*Fade(m.stall.length, due-m.stall.at, stallHalfLife))
	if length >= Fade(m.stall.length, now-m.stall.at, stallHalfLife) {
		m.stall = delay{length, now}
	}
	start, second := now.Truncate(time.Second), &m.seconds[now/time.Second%lagSeconds]
	if second.at != start || counted > second.length {
		*second = delay{counted, start}
	}
}

// Fade returns what is left of a delay after some time, in whole milliseconds so that it ends at zero.
func Fade(delay, after, halfLife time.Duration) time.Duration {
	if delay == 0 {
		return 0
	}
	left := float64(delay) * math.Exp2(-float64(max(after, 0))/float64(halfLife))
	return time.Duration(left).Truncate(time.Millisecond)
}
