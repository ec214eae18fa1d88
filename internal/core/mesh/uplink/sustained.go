package uplink

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// A link can be faster than its host. A train is over before that shows, so the scheduler measures it: a host that is
// the limit leaves the link idle while data waits. See journal/sustained-rate.md.

const (
	// usageHalfLife is how fast the measurement fades. A node that was given less work for it gets no new one.
	usageHalfLife = 15 * time.Second
	// assumedBusy is the time for which the host is taken to have kept up, so that a short backlog says little.
	assumedBusy = 50 * time.Millisecond
)

// usage is the seconds for which the link has lately been busy, and idle, while data waited for it.
type usage struct {
	busy, idle float64
	at         env.Time
}

func (u usage) faded(now env.Time) usage {
	left := math.Exp2(-float64(now-u.at) / float64(usageHalfLife))
	return usage{u.busy * left, u.idle * left, now}
}

// noteBacklog is for a call of Pump after one that left data waiting for the link. A lone stall counts no more than in the lag.
func (s *Scheduler) noteBacklog() {
	now := s.Env.Now()
	idle := max(0, now-s.link.Due())
	s.usage = s.usage.faded(now)
	s.usage.busy += (now - s.backlogAt - idle).Seconds()
	s.usage.idle += min(idle, maxLate+s.Env.Lag()).Seconds()
}

// Sustained implements Sender.
func (s *Scheduler) Sustained() float64 {
	up, _ := s.Rates()
	if s.usage.idle == 0 {
		return up
	}
	u := s.usage.faded(s.Env.Now())
	busy := u.busy + assumedBusy.Seconds()
	return up * busy / (busy + u.idle)
}
