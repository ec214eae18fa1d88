package overlay

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// This file decides when Hellos go by TCP too, and leads sessions back to UDP. docs/protocol/tcp.md has the rules.
//
// Invariants:
//   - With wire.Auto every dial tries UDP, so a peer that only UDP reaches is never lost to TCP.
//   - A node is on TCP only once UDP has failed where TCP works. One lost Hello does not cost it its place as a relay.
//   - Only an answer by UDP leads back, not the silence of the peers on TCP.

const (
	// udpGrace is how long UDP is tried alone at an address. A node that has been without peers for aloneGrace grants none.
	udpGrace, aloneGrace = 500 * time.Millisecond, 2 * time.Second
	// In each tick, so many suspect contacts are dialed again: a few while TCP is only a hope, and many once it has answered.
	hopefulRedials, redials = 2, 64
	// A node that some peers still answer by UDP takes the fault for its own after outvotedFor. By then the others
	// would have found that it is theirs.
	outvotedFor = 5 * time.Second
	// returnHellos is how many Hellos ask whether UDP is back.
	returnHellos = 2
)

// returnBackoff is the pause between tries of UDP. Each costs two datagrams.
var returnBackoff = env.Backoff{First: time.Second, Last: 10 * time.Second}

// fallback is how far a node has come to depend on TCP.
type fallback struct {
	// byTCP counts the answering peers that this node has called by TCP, and byUDP those on UDP, as of the last tick.
	byTCP, byUDP  int
	aloneSince    env.Time // or env.Never
	outvotedSince env.Time // since when most peers that have UDP answer only by TCP, or env.Never
	partedSince   env.Time // since when half of the dialable peers are silent or lately lost, or env.Never
	leftAt        env.Time // when the node last moved to TCP
	udpFailed     bool     // a try of UDP has been in vain
	trying        int      // the tries that are under way
	pause         time.Duration
	tryAt         env.Time
	// sought has the addresses that seekParted is dialing.
	sought []netip.AddrPort
}

// calledByTCP reports whether the session is on a connection that this node has made.
func (c *contact) calledByTCP() bool { return c.TCP && !wire.IsTCPCaller(c.Addr) }

// Transport returns what carries most of the sessions that this node has opened: wire.UDP or wire.TCP.
func (o *Overlay) Transport() wire.Transport {
	if o.reach.onTCP {
		return wire.TCP
	}
	return wire.UDP
}

func (o *Overlay) chooseTransports(addr netip.AddrPort, silent time.Duration) session.Transports {
	if o.transport.allowed != wire.Auto {
		return session.Transports{UDP: o.transport.allowed != wire.TCP, TCP: o.transport.allowed == wire.TCP}
	}
	if o.starvation.prefer {
		return preferredTransports(silent)
	}
	f, c := &o.fallback, o.roster.byAddr[addr]
	atOnce := f.byTCP > f.byUDP || o.env.Now()-aloneGrace >= f.aloneSince || c != nil && c.TCP
	needed := f.byTCP > 0 || o.reach.onTCP || f.aloneSince != env.Never || o.dialer.isBootstrap(addr) || o.isTrustedAt(addr) ||
		slices.Contains(f.sought, addr)
	return session.Transports{UDP: true, TCP: atOnce || needed && silent >= udpGrace}
}

// noteTransport follows a handshake. The first that only TCP has answered speeds up the dials that come of it.
func (o *Overlay) noteTransport(c *contact) {
	if f := &o.fallback; c.calledByTCP() && f.byTCP == 0 {
		f.byTCP, f.tryAt = 1, o.env.Now()+f.pause
	}
}

// reviseTransport runs in each tick.
func (o *Overlay) reviseTransport() {
	if o.transport.allowed != wire.Auto {
		return
	}
	f, now := &o.fallback, o.env.Now()
	f.byTCP, f.byUDP = 0, 0
	open := 0 // of byTCP, those that say that UDP reaches them
	for _, c := range o.roster.items {
		switch {
		case c.Suspect():
		case c.calledByTCP():
			if f.byTCP++; c.dialable() {
				open++
			}
		case !c.TCP && (!o.reach.onTCP || c.Heard > f.leftAt):
			f.byUDP++
		}
	}
	if f.aloneSince = min(f.aloneSince, now); !o.dialer.deserted() {
		f.aloneSince = env.Never
	}
	o.revisePreference()
	suspect := func(c *contact) bool { return c.Suspect() }
	switch {
	case f.byTCP > 0:
		o.redial(redials, o.transport.sessions.Dial, suspect)
		o.tryUDP()
	case f.aloneSince != env.Never || o.reach.onTCP && f.byUDP == 0:
		o.redial(hopefulRedials, o.transport.sessions.Dial, suspect)
	default:
		f.udpFailed, f.pause = false, 0
	}
	o.seekParted()
	if f.outvotedSince = min(f.outvotedSince, now); open <= f.byUDP {
		f.outvotedSince = env.Never
	}
	lacksUDP := f.byUDP == 0 && f.byTCP > 0 || now-outvotedFor >= f.outvotedSince || o.reach.onTCP && open > f.byUDP
	onTCP := f.udpFailed && lacksUDP || o.starvation.prefer && f.byTCP > 0
	if f.byTCP+f.byUDP > 0 && onTCP != o.reach.onTCP { // an outage says nothing of either
		if o.reach.setOnTCP(onTCP); onTCP {
			f.leftAt = now
			o.onLeftUDP()
		}
	}
}

// seekParted tries TCP with a few of the silent and lost peers, while those are half of all that could be dialed.
// A site that loses UDP still hears itself, so none of its nodes is deserted.
func (o *Overlay) seekParted() {
	f, now := &o.fallback, o.env.Now()
	lost, silent, answering := o.dialer.lostLately(), 0, 0
	for _, c := range o.roster.items {
		if c.dialable() && c.Suspect() {
			silent++
		} else if c.dialable() {
			answering++
		}
	}
	if f.partedSince = min(f.partedSince, now); silent+len(lost) < max(1, answering) {
		f.partedSince = env.Never
	}
	if now-aloneGrace < f.partedSince || o.transport.behindSentries {
		return
	}
	dial := func(addr netip.AddrPort, attempts int, done func(*session.Session, error)) bool {
		f.sought = append(f.sought, addr)
		forget := func() {
			f.sought = slices.DeleteFunc(f.sought, func(other netip.AddrPort) bool { return other == addr })
		}
		began := o.transport.sessions.Dial(addr, attempts, func(s *session.Session, err error) { forget(); done(s, err) })
		if !began {
			forget()
		}
		return began
	}
	if f.byTCP == 0 && f.aloneSince == env.Never { // or reviseTransport has called them
		o.redial(hopefulRedials, dial, (*contact).Suspect)
	}
	if len(lost) > 0 {
		p := lost[o.env.Rand.IntN(len(lost))]
		dial(p.addr, session.Attempts, func(s *session.Session, err error) { o.dialer.onLostDialed(p, s, err) })
	}
}

// redial calls some contacts again. Their sessions go on by whichever transport answers.
func (o *Overlay) redial(most int, dial func(netip.AddrPort, int, func(*session.Session, error)) bool, due func(*contact) bool) {
	now := o.env.Now()
	for range most {
		c := o.roster.randomContact(func(c *contact) bool {
			return due(c) && now >= c.redialAt && (c.dialable() || o.dialer.isBootstrap(c.Addr))
		})
		if c == nil {
			return
		}
		c.redialAt = now + returnBackoff.Last
		addr := c.dialAddr()
		if o.transport.behindSentries {
			addr = c.Addr
		}
		dial(addr, session.Attempts, func(*session.Session, error) {})
	}
}

// tryUDP shakes hands over UDP with one peer that is on TCP, if that is due. If it answers, all others are tried.
// The peers take turns, so that one which has no UDP itself does not use up the tries.
func (o *Overlay) tryUDP() {
	f := &o.fallback
	if f.trying > 0 || o.starvation.prefer || o.env.Now() < f.tryAt {
		return
	}
	oldest := env.Never
	for _, c := range o.roster.items {
		if c.calledByTCP() && !c.Suspect() {
			oldest = min(oldest, c.udpTriedAt)
		}
	}
	c := o.roster.randomContact(func(c *contact) bool { return c.calledByTCP() && !c.Suspect() && c.udpTriedAt == oldest })
	if c == nil {
		return
	}
	c.udpTriedAt = o.env.Now()
	o.moveToUDP(c, func(moved bool) {
		f.udpFailed, f.pause = f.udpFailed || !moved, returnBackoff.Next(f.pause)
		if f.tryAt = o.env.Now() + f.pause; !moved {
			return
		}
		for _, other := range o.roster.items {
			if other.calledByTCP() {
				o.moveToUDP(other, func(bool) {})
			}
		}
	})
}

func (o *Overlay) moveToUDP(c *contact, done func(moved bool)) {
	if o.transport.sessions.DialUDP(c.Addr, returnHellos, func(s *session.Session, err error) {
		o.fallback.trying--
		done(err == nil && !s.TCP)
	}) {
		o.fallback.trying++
	}
}

// setOnTCP says whether the node depends on TCP. It is then not reachable, whatever it has been told or has found.
func (r *reachability) setOnTCP(on bool) {
	r.onTCP, r.check, r.failures, r.wait = on, check{}, 0, 0
	r.headStart.end()
	if on {
		r.env.Count("moves_to_tcp")
		r.env.Log.Warn("UDP is blocked or too slow, so the node goes on over TCP, and relays nothing")
		r.timer.Stop()
		r.openBeforeTCP = r.reachable()
		r.setReach(ReachNAT)
	} else {
		r.env.Count("moves_to_udp")
		r.env.Log.Info("the node is back on UDP")
		r.setReach(ReachUnknown)
		r.checked, r.failedOnce = false, false
		// In a small network no stranger is left to prove it again. Checks that fail still end it.
		if r.presumed || r.openBeforeTCP || r.endpoint.configured.IsValid() {
			r.proveReachable()
		}
		r.timer.Reset(0)
	}
	r.host.tellEverybody()
}
