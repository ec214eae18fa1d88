package overlay

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
)

// UDP may answer and still not do: a provider polices it below the chain's rate, or drops large datagrams. No measurement of UDP
// tells that from a slow link, so a node that cannot keep up tries TCP. It compares itself with most of its peers, so an
// overloaded network does not lose all its relays to this.

const (
	// The node looks whether it is behind each arrearsEvery. It starves once it has gained nothing for starvedAfter.
	arrearsEvery, starvedAfter = 5 * time.Second, 15 * time.Second
	// With a lag of busyLag the processor is the likelier cause.
	busyLag = 100 * time.Millisecond
	// freeRelapses is how often in a row a node goes back to UDP as soon as that answers.
	freeRelapses = 2
	// A trouble that ends by itself during a trial looks like TCP's doing. So a first trial lasts only firstTrial, unless the node
	// gains within arrearsEvery.
	firstTrial = 3 * starvedAfter
)

// preferBackoff is how long TCP is preferred if it helps, and how long it is not tried again if it does not.
// Each return to a policed link makes the blocks of about half a minute late.
var preferBackoff = env.Backoff{First: 10 * time.Minute, Last: 4 * time.Hour}

// starvation is what a node knows of whether its transport lets it keep up.
type starvation struct {
	// arrears returns how many blocks the node lacks, or 0 unless most peers have long held some of them.
	arrears func() uint64
	lookAt  env.Time
	had     uint64 // the arrears at since
	since   env.Time
	prefer  bool // TCP, although UDP answers
	// hold is how long the last preference lasted, or 0 if it did not help. pause is the wait after the last that did not.
	hold, pause time.Duration
	holdEnds    env.Time // or the pause
	began       env.Time // the last preference
	lacked      uint64   // the arrears then
	relapses    env.Bucket
}

// WatchArrears gives the overlay its measure of how far the node is behind: see starvation.
func (o *Overlay) WatchArrears(arrears func() uint64) { o.starvation.arrears = arrears }

// starves reports whether the node has been behind for starvedAfter without gaining.
func (s *starvation) starves(e *env.Env) bool {
	now := e.Now()
	if s.arrears == nil || now < s.lookAt {
		return false
	}
	s.lookAt = now + arrearsEvery
	if has := s.arrears(); s.had == 0 || has < s.had || e.Lag() >= busyLag {
		s.had, s.since = has, now
	}
	return now-s.since >= starvedAfter
}

// revisePreference runs in each tick.
func (o *Overlay) revisePreference() {
	s := &o.starvation
	if s.revise(o.env, s.starves(o.env) && !o.live.cutOff, o.reach.onTCP); s.prefer {
		o.redial(redials, o.transport.sessions.DialTCP, func(c *contact) bool { return !c.TCP })
	}
}

// revise begins or ends the preference.
func (s *starvation) revise(e *env.Env, starves, onTCP bool) {
	switch now := e.Now(); {
	case s.prefer && starves:
		s.prefer, s.had, s.hold, s.pause = false, 0, 0, preferBackoff.Next(s.pause)
		s.holdEnds = now + s.pause
	case s.prefer && s.hold == firstTrial && now <= s.began+arrearsEvery && s.arrears() < s.lacked:
		s.hold, s.holdEnds = preferBackoff.First, s.began+preferBackoff.First
	case s.prefer && now >= s.holdEnds:
		s.prefer, s.had, s.pause = false, 0, 0
	case !s.prefer && starves && !onTCP && now >= s.holdEnds:
		s.preferTCP(e, false)
	}
}

// preferTCP begins a preference. It is long from the start if UDP has failed before, or fails soon after TCP has helped.
func (s *starvation) preferTCP(e *env.Env, failedBefore bool) {
	e.Count("tcp_trials")
	if e.Now() >= s.holdEnds+preferBackoff.First {
		s.hold = 0
	}
	if s.hold == 0 && !failedBefore {
		s.hold, s.lacked = firstTrial, s.arrears()
	} else {
		s.hold = preferBackoff.Next(s.hold)
	}
	s.prefer, s.had, s.began, s.holdEnds = true, 0, e.Now(), e.Now()+s.hold
}

// onLeftUDP has a node stay on TCP whose UDP fails again and again, as behind a flood filter.
func (o *Overlay) onLeftUDP() {
	if s := &o.starvation; !s.prefer && !s.relapses.Take(o.env.Now(), 1, 1/preferBackoff.First.Seconds(), freeRelapses) {
		s.preferTCP(o.env, true)
	}
	if o.LeftUDP != nil {
		o.LeftUDP()
	}
}

// preferredTransports gives TCP the first Hello. A peer that has no TCP port still answers the second.
func preferredTransports(silent time.Duration) session.Transports {
	return session.Transports{UDP: silent >= udpGrace, TCP: true}
}
