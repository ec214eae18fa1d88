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
)

// preferBackoff is how long TCP is preferred if it helps, and how long it is not tried again if it does not.
// Each return to a policed link makes the blocks of about half a minute late.
var preferBackoff = env.Backoff{First: 10 * time.Minute, Last: 4 * time.Hour}

// starvation is what a node knows of whether its transport lets it keep up.
type starvation struct {
	// arrears returns how many blocks the node lacks, or 0 unless most peers have long held some of them.
	arrears  func() uint64
	lookAt   env.Time
	had      uint64 // the arrears at since
	since    env.Time
	prefer   bool // TCP, although UDP answers
	hold     time.Duration
	holdEnds env.Time
	relapses env.Bucket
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
	s, now := &o.starvation, o.env.Now()
	starves := s.starves(o.env) && !o.live.cutOff
	switch {
	case s.prefer && (starves || now >= s.holdEnds):
		s.prefer, s.had = false, 0
	case starves && !o.reach.onTCP && now >= s.holdEnds:
		o.preferTCP()
	}
	if s.prefer {
		o.redial(redials, o.transport.sessions.DialTCP, func(c *contact) bool { return !c.TCP })
	}
}

func (o *Overlay) preferTCP() {
	s := &o.starvation
	o.env.Count("tcp_trials")
	s.prefer, s.had, s.hold = true, 0, preferBackoff.Next(s.hold)
	s.holdEnds = o.env.Now() + s.hold
}

// onLeftUDP has a node stay on TCP whose UDP fails again and again, as behind a guard against floods.
func (o *Overlay) onLeftUDP() {
	if s := &o.starvation; !s.prefer && !s.relapses.Take(o.env.Now(), 1, 1/preferBackoff.First.Seconds(), freeRelapses) {
		o.preferTCP()
	}
	if o.LeftUDP != nil {
		o.LeftUDP()
	}
}

// preferredTransports gives TCP the first Hello. A peer that has no TCP port still answers the second.
func preferredTransports(silent time.Duration) session.Transports {
	return session.Transports{UDP: silent >= udpGrace, TCP: true}
}
