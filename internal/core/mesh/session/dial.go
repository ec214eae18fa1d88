package session

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Attempts is how many Hellos make it likely that a silent address is dead.
	Attempts = 3
	// The wait for a Welcome starts at firstWait and doubles. After the last Hello it is lastWait.
	firstWait = 500 * time.Millisecond
	lastWait  = 2 * time.Second
	// finishRepeats is how often a Finish is sent again while nothing comes back.
	finishRepeats = 3

	maxDials   = 512
	maxWaiters = 8
	maxCookies = 2
)

// The ways in which a dial fails.
var (
	ErrSilent  = errors.New("no answer")
	ErrSelf    = errors.New("the address is this node's own")
	ErrTwin    = errors.New("another node runs there with this node's key")
	ErrForeign = errors.New("the node there is of another network or protocol version")
	ErrRefused = errors.New("too many sessions, or the node there is banned")
	// ErrOutdated says that the node there lacks an ability of wire.Oldest.
	ErrOutdated = errors.New("the node there runs a release that is too old")
	// ErrSelfByTCP is the ErrSelf of a call that says nothing of the UDP port.
	ErrSelfByTCP = fmt.Errorf("%w, by TCP", ErrSelf)
	// ErrBusy is the ErrSilent of a node that has sent a Cookie, and so has more callers than it can answer.
	ErrBusy = fmt.Errorf("%w but a cookie", ErrSilent)
)

// call is what a dial takes its address for.
type call uint8

const (
	callPublic call = iota // open to anybody
	callUDP                // the same, and to be tried over UDP alone
	callTCP                // or over TCP alone
	callKnown              // that of a session
	callPunch              // that of a node behind NAT which is dialing too
)

// dial is a handshake that this node started and that has had no Welcome.
type dial struct {
	addr      netip.AddrPort
	handshake Handshake
	hello     []byte
	began     env.Time
	sent      env.Time // the latest Hello
	wait      time.Duration
	attempts  int // Hellos still to send
	cookies   int
	how       call
	// cookieByTCP is the transport of the latest Cookie.
	cookieByTCP bool
	// source is this host's address in its session with the peer, if that has a fixed one. The route from there
	// may be gone, as when a VPN comes up, so only every second Hello leaves from it.
	source  netip.Addr
	hellos  int
	detour  bool // the next Hello is to leave from a new port too
	timer   *env.Timer
	waiters []func(*Session, error)
}

// Dial opens a session with the node at an address that is believed open to anybody, sending at most
// attempts Hellos. If it returns true, done is called once, later.
func (l *Layer) Dial(addr netip.AddrPort, attempts int, done func(*Session, error)) bool {
	return l.dial(wire.Canonical(addr), attempts, callPublic, done)
}

// SilentAfter returns how long a Dial takes that nobody answers.
func (l *Layer) SilentAfter(attempts int) time.Duration {
	return firstWait<<(attempts-1) - firstWait + lastWait + time.Duration(attempts)*l.schedDelays()
}

// Punch is Dial for a node behind NAT that is dialing this one at the same time.
func (l *Layer) Punch(addr netip.AddrPort, done func(*Session, error)) bool {
	return l.dial(wire.Canonical(addr), Attempts, callPunch, done)
}

func (l *Layer) dial(addr netip.AddrPort, attempts int, how call, done func(*Session, error)) bool {
	if ScopeOf(addr) == Unusable {
		l.env.Count("drop_bad_address")
		return false
	}
	d := l.dials[addr]
	if d == nil && len(l.dials) >= maxDials || d != nil && len(d.waiters) >= maxWaiters {
		l.env.Count("drop_dial_limit")
		return false
	}
	if d != nil && (d.how == callUDP || d.how == callTCP) {
		d.how = how
		l.emitHello(d)
	}
	if d == nil {
		d = &dial{addr: addr, handshake: l.identity.Handshake(true), began: l.env.Now(), wait: firstWait, attempts: attempts, how: how}
		hello := newPacket(kindHello, l.newIndex(), helloSize)[:helloNoise]
		if l.urgent != nil && l.urgent(addr) {
			hello[helloFlags] = flagUrgent
		}
		payload := make([]byte, helloPadding)
		if (how == callPublic || how == callUDP) && l.isStrangerAt(addr) {
			payload[0] = flagPublic
		}
		d.hello = must(d.handshake.Write(hello, payload))
		d.source = l.sessionSource(addr)
		d.timer = l.env.NewTimer(func() { l.sendHello(d) })
		l.dials[addr] = d
		l.recent.add(addr)
		l.sendHello(d)
	} else if d.attempts == 0 && attempts > 1 {
		// The last Hello may have left before the reason for this call arose.
		d.wait, d.attempts = firstWait, attempts
		l.sendHello(d)
	}
	d.waiters = append(d.waiters, done)
	return true
}

// Insist repeats the Hello of a dial that has sent its last and is still waiting. The dial ends no later for it.
// After a Cookie it does nothing: the silence is then overload, and no loss.
func (l *Layer) Insist(addr netip.AddrPort) {
	if d := l.dials[wire.Canonical(addr)]; d != nil && d.attempts == 0 && d.cookies == 0 {
		l.emitHello(d)
	}
}

// Detour has the next Hello of a dial leave from a new port too, in case a gateway misroutes the flow of the node's own.
func (l *Layer) Detour(addr netip.AddrPort) {
	if d := l.dials[wire.Canonical(addr)]; d != nil {
		d.detour = true
	}
}

func (l *Layer) emitHello(d *dial) {
	hello := wire.Datagram{Addr: d.addr, Size: len(d.hello), Bytes: d.hello, Detour: d.detour && d.cookies == 0}
	if d.hellos%2 == 0 {
		hello.Local = d.source
	}
	d.sent, d.hellos, d.detour = l.env.Now(), d.hellos+1, false
	by := l.transportsOf(d)
	if by.UDP {
		l.send(hello)
	}
	if hello.TCP, hello.Detour = true, false; by.TCP {
		l.send(hello)
	}
}

func (l *Layer) sendHello(d *dial) {
	if d.attempts == 0 {
		err := ErrSilent
		if d.cookies > 0 {
			err = ErrBusy
		}
		l.endDial(d, nil, err)
		return
	}
	if d.attempts--; d.attempts == 0 {
		d.wait = lastWait
	}
	l.emitHello(d)
	d.timer.Reset(d.wait + l.schedDelays())
	d.wait *= 2
}

// scheduling delays is what a handshake's round trip may spend waiting for processors. A stranger has told no lag yet,
// so it is taken to have this node's.
func (l *Layer) schedDelays() time.Duration { return 2 * l.env.Lag() }

// roundTrip estimates a round trip from an answer that does not say which copy of a packet it is for. Copies from long
// before the latest were probably lost. Counting from them would delay the new session's retries by as long as the outage.
func (l *Layer) roundTrip(first, latest env.Time) time.Duration {
	return l.env.Now() - max(first, latest-firstWait-l.schedDelays())
}

func (l *Layer) endDial(d *dial, s *Session, err error) {
	d.timer.Stop()
	delete(l.dials, d.addr)
	for _, done := range d.waiters {
		done(s, err)
	}
}

// answered returns the dial that a Cookie or Welcome answers, or counts a drop.
func (l *Layer) answered(from netip.AddrPort, packet []byte) *dial {
	d := l.dials[from]
	if d == nil || index(d.hello) != index(packet) {
		l.env.Count("drop_stray_handshake")
		return nil
	}
	return d
}

// answeredSource returns a dial's source if the answer has come there, and else zero, with which a session follows the route.
func (l *Layer) answeredSource(d *dial) netip.Addr {
	if l.calledAt != d.source {
		return netip.Addr{}
	}
	return d.source
}

func (l *Layer) onCookie(from netip.AddrPort, packet []byte) {
	d := l.answered(from, packet)
	if d == nil || d.cookies == maxCookies {
		return
	}
	d.hello = slices.Clone(d.hello) // the uplink may still hold the old one
	copy(d.hello[helloCookie:], packet[prefixSize:cookieSize])
	d.cookies, d.cookieByTCP = d.cookies+1, l.cameByTCP
	d.source, d.hellos = l.answeredSource(d), 0 // the cookie holds for that address alone
	d.wait, d.attempts = firstWait, Attempts
	l.sendHello(d)
}

func (l *Layer) onWelcome(from netip.AddrPort, packet []byte) {
	d := l.answered(from, packet)
	if d == nil {
		return
	}
	k := &keys{addr: from, tcp: l.cameByTCP, local: index(packet), remote: binary.BigEndian.Uint32(packet[prefixSize:])}
	var finish []byte
	abilities, err := readPeer(d.handshake, packet[prefixSize+indexSize:])
	if err == nil {
		finish, err = d.handshake.Write(newPacket(kindFinish, k.remote, finishSize), l.abilities.Append(nil))
	}
	switch {
	case err != nil:
		l.env.Count("drop_handshake_invalid")
		l.endDial(d, nil, ErrForeign)
		return
	case d.handshake.Remote().Key == l.self:
		err = ErrTwin
		if h := l.acceptor.byIndex[k.remote]; h != nil && h.caller.index == k.local {
			if err = ErrSelf; l.cameByTCP { // this very layer answered
				err = ErrSelfByTCP
			}
		}
		l.endDial(d, nil, err)
		return
	case !l.supports(from, &abilities):
		l.endDial(d, nil, ErrOutdated)
		return
	}
	if s := l.crossed(d.handshake.Remote(), from, true); s != nil {
		l.endDial(d, s, nil)
		return
	}
	k.cipher, k.source = d.handshake.Cipher(), l.answeredSource(d)
	l.sendPacket(from, finish)
	s := l.establish(d.handshake.Remote(), abilities, k, l.roundTrip(d.began, d.sent), true)
	if s == nil {
		l.endDial(d, nil, ErrRefused)
		return
	}
	l.repeatFinish(k, finish, min(s.RTT*3/2+50*time.Millisecond, time.Second), finishRepeats)
	l.endDial(d, s, nil)
}

// repeatFinish sends a Finish again until data under its keys shows that it arrived.
func (l *Layer) repeatFinish(k *keys, finish []byte, wait time.Duration, left int) {
	l.env.After(wait+l.schedDelays(), func() {
		if k.window.next > 0 || l.keys[k.local] != k {
			return
		}
		l.sendPacketBy(k.tcp, k.addr, finish)
		if left > 1 {
			l.repeatFinish(k, finish, wait*3/2, left-1)
		}
	})
}
