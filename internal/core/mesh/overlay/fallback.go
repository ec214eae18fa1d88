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
	// Peers that have lost their own UDP say so within partedFor. If they do not, the fault lies between them and this node.
	partedFor = 2 * outvotedFor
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
	// parted counts the contacts on TCP that say that UDP reaches them. There have been some since partedSince, which is otherwise env.Never.
	parted      int
	partedSince env.Time
	leftAt      env.Time // when the node last moved to TCP
	udpFailed   bool     // a try of UDP has been in vain
	trying      int      // the tries that are under way
	pause       time.Duration
	tryAt       env.Time
}

// openCaller reports whether a contact of the table has called by TCP, and says that it can be dialed at an address that is known.
func (c *contact) openCaller() bool { return c.chosen && c.TCPCaller() && c.listensAt.IsValid() }

// noteListening takes a contact's claims, before those of a caller are disbelieved. A caller cannot name another host.
func (c *contact) noteListening(told wire.Claims) {
	switch {
	case !told.Flags.Has(wire.Reachable | wire.Undecided):
		c.listensAt = netip.AddrPort{}
	case told.Addr.Addr() == wire.Plain(c.Addr).Addr():
		c.listensAt = told.Addr
	default:
		c.listensAt = c.metAt
	}
}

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
		slices.Contains(o.transport.sought, addr)
	return session.Transports{UDP: true, TCP: (atOnce || needed && silent >= udpGrace) && !o.hasCallerWithoutUDP(addr)}
}

// hasCallerWithoutUDP reports whether the node that was met at an address has since called by TCP, answers, and claims no reach. A call by
// TCP would only take the session from it: see callBack.
func (o *Overlay) hasCallerWithoutUDP(addr netip.AddrPort) bool {
	return slices.ContainsFunc(o.roster.items, func(c *contact) bool {
		return c.metAt == addr && c.TCPCaller() && !c.listensAt.IsValid() && !c.Suspect()
	})
}

// noteTransport follows a handshake. The first that only TCP has answered speeds up the dials that come of it.
func (o *Overlay) noteTransport(c *contact) {
	if !c.TCPCaller() {
		c.metAt = c.Addr
	}
	if f := &o.fallback; c.CalledByTCP() && f.byTCP == 0 {
		f.byTCP, f.tryAt = 1, o.env.Now()+f.pause
	}
}

// reviseTransport runs in each tick.
func (o *Overlay) reviseTransport() {
	if o.transport.allowed == wire.TCP {
		o.redial(redials, o.transport.sessions.Dial, (*contact).Suspect) // which replaces a connection that has died in silence
		o.callBack()
	}
	if o.transport.allowed != wire.Auto {
		return
	}
	f, now := &o.fallback, o.env.Now()
	f.byTCP, f.byUDP = 0, 0
	var open, openCallers int // of byTCP and of the callers, those that say that UDP reaches them
	for _, c := range o.roster.items {
		switch {
		case c.Suspect():
		case c.CalledByTCP():
			if f.byTCP++; c.dialable() {
				open++
			}
		case c.openCaller():
			openCallers++
		case !c.TCP && (!o.reach.onTCP || c.Heard > f.leftAt):
			f.byUDP++
		}
	}
	f.parted = open + openCallers
	f.aloneSince = heldSince(f.aloneSince, now, o.dialer.deserted())
	f.outvotedSince = heldSince(f.outvotedSince, now, open > f.byUDP)
	f.partedSince = heldSince(f.partedSince, now, f.parted > 0)
	o.revisePreference()
	switch {
	case f.byTCP > 0:
		o.redial(redials, o.transport.sessions.Dial, (*contact).Suspect)
		o.tryUDP()
	case f.aloneSince != env.Never || o.reach.onTCP && f.byUDP == 0:
		o.redial(hopefulRedials, o.transport.sessions.Dial, (*contact).Suspect)
	default:
		// A site that loses UDP still hears itself, so none of its nodes is deserted.
		o.redial(hopefulRedials, o.transport.seek, (*contact).silent)
		f.udpFailed, f.pause = false, 0
	}
	if o.reach.onTCP || f.parted > f.byUDP {
		o.callBack()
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

// heldSince returns since when a condition has held without a break, or env.Never.
func heldSince(since, now env.Time, holds bool) env.Time {
	if holds {
		return min(since, now)
	}
	return env.Never
}

// partedPeers counts the contacts that UDP has not reached for some time, though it reaches them from elsewhere.
func (o *Overlay) partedPeers() int {
	if o.env.Now()-partedFor < o.fallback.partedSince {
		return 0
	}
	return o.fallback.parted
}

// callBack dials the callers that say that UDP reaches them. A caller is handed no work, so of two ends the one without UDP must make the call.
func (o *Overlay) callBack() {
	o.redial(redials, o.transport.seek, (*contact).openCaller)
}

// redial calls some contacts again. Their sessions go on by whichever transport answers.
func (o *Overlay) redial(most int, dial func(netip.AddrPort, int, func(*session.Session, error)) bool, due func(*contact) bool) {
	now := o.env.Now()
	for range most {
		c := o.roster.randomContact(func(c *contact) bool {
			return due(c) && now >= c.redialAt && (c.dialable() || c.openCaller() || o.dialer.isBootstrap(c.Addr))
		})
		if c == nil {
			return
		}
		c.redialAt = now + returnBackoff.Last
		addr, wasSuspect := c.dialAddr(), c.Suspect()
		if o.transport.behindSentries {
			addr = c.Addr
		} else if c.openCaller() {
			addr = c.listensAt
		}
		dial(addr, session.Attempts, func(_ *session.Session, err error) {
			if err == nil && wasSuspect { // it may soon fall silent again. Two that call each other back must not hurry.
				c.redialAt = o.env.Now() + c.patience()
			}
		})
	}
}

// tryUDP shakes hands over UDP with two of the peers that it has called by TCP, if that is due: one that says that UDP reaches it, and one
// that does not. So peers without UDP do not put off the return. If either answers, all others are tried.
func (o *Overlay) tryUDP() {
	f := &o.fallback
	if f.trying > 0 || o.starvation.prefer || o.env.Now() < f.tryAt {
		return
	}
	pause := returnBackoff.Next(f.pause)
	for _, dialable := range []bool{true, false} {
		c := o.nextToTry(dialable)
		if c == nil {
			continue
		}
		c.udpTriedAt = o.env.Now()
		o.moveToUDP(c, func(moved bool) {
			f.udpFailed, f.pause = f.udpFailed || !moved, pause
			if f.tryAt = o.env.Now() + pause; !moved {
				return
			}
			for _, other := range o.roster.items {
				if other.CalledByTCP() {
					o.moveToUDP(other, func(bool) {})
				}
			}
		})
	}
}

// nextToTry returns the peer of one of those kinds whose turn it is, or nil.
func (o *Overlay) nextToTry(dialable bool) *contact {
	ofKind := func(c *contact) bool { return c.CalledByTCP() && !c.Suspect() && c.dialable() == dialable }
	oldest := env.Never
	for _, c := range o.roster.items {
		if ofKind(c) {
			oldest = min(oldest, c.udpTriedAt)
		}
	}
	return o.roster.randomContact(func(c *contact) bool { return ofKind(c) && c.udpTriedAt == oldest })
}

func (o *Overlay) moveToUDP(c *contact, done func(moved bool)) {
	if o.transport.sessions.DialUDP(c.Addr, returnHellos, func(s *session.Session, err error) {
		o.fallback.trying--
		done(err == nil && !s.TCP)
	}) {
		if o.fallback.trying++; o.transport.behindSentries && o.fallback.udpFailed {
			o.transport.sessions.Detour(c.Addr)
		}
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
