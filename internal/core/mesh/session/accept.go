package session

import (
	"crypto/subtle"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// Each handshake that is answered costs a few hundred microseconds, so their rates bound the CPU
// that strangers can take. Forged sources can use up only the first allowance.
const (
	unprovenPerSecond, unprovenBurst = 100, 200
	provenPerSecond, provenBurst     = 600, 600
	subnetPerSecond, subnetBurst     = 10, 50
	// stalePerSecond bounds the Hellos that are taken although their callers have had time to repeat them.
	stalePerSecond, staleBurst = 10, 50
	// cheapPerSecond bounds the answers that cost no key exchange: Cookies and repeated Welcomes.
	cheapPerSecond, cheapBurst = 5000, 2000

	subnetBuckets = 251
	maxHalfOpen   = 2048
	halfOpenFor   = 5 * time.Second
	cookieEpoch   = 30 * time.Second
	// A node that lags waits halfOpenSchedDelays longer for a Finish, or it would do each handshake again and again.
	halfOpenSchedDelays = 5
)

// halfOpen is a handshake that this node has answered and that has had no Finish.
type halfOpen struct {
	caller    caller
	local     uint32
	handshake Handshake
	welcome   []byte
	began     env.Time
	sent      env.Time // the latest Welcome
	// stranger says that the Hello had flagPublic, and came from an address that this node had no dealings with.
	// Anybody can send that, so it counts only once the Finish has authenticated it.
	stranger bool
}

type caller struct {
	addr  netip.AddrPort
	index uint32
}

type acceptor struct {
	byIndex  map[uint32]*halfOpen
	byCaller map[caller]*halfOpen
	order    []uint32 // indexes, oldest first, of finished handshakes too
	expiry   *env.Timer

	unproven, proven, cheap, stale env.Bucket
	subnets                        *[subnetBuckets]env.Bucket
	crowd                          crowd
}

// onHello answers a Hello that has waited for some time on this host.
func (l *Layer) onHello(from netip.AddrPort, packet []byte, waited time.Duration) {
	// A node that lags passes over a Hello which its caller has had time to repeat. Key exchanges would
	// otherwise lengthen its turns until every answer came after the caller had given up. A crowd at its start does that
	// before any lag is measured, so it takes only a few such Hellos in any case.
	urgent := l.acceptor.crowd.rationed && packet[helloFlags]&flagUrgent != 0
	if waited >= firstWait && (l.env.Lag() >= firstWait && !urgent || !l.acceptor.stale.Take(l.env.Now(), 1, stalePerSecond, staleBurst)) {
		l.env.Count("drop_handshake_no_time")
		return
	}
	a, now, who := &l.acceptor, l.env.Now(), caller{from, index(packet)}
	if h := a.byCaller[who]; h != nil {
		if l.takeCheap() {
			h.sent = now
			l.sendPacket(from, h.welcome)
		}
		return
	}
	if !l.affordHello(from, packet, urgent || a.crowd.hasTurn(now, waited)) {
		return
	}
	h := &halfOpen{caller: who, local: l.newIndex(), handshake: l.identity.Handshake(false), began: now, sent: now}
	payload, err := h.handshake.Read(packet[helloNoise:])
	if err == nil {
		prefix := binary.BigEndian.AppendUint32(newPacket(kindWelcome, who.index, welcomeSize), h.local)
		h.welcome, err = h.handshake.Write(prefix, l.abilities.Append(nil))
	}
	if err != nil {
		l.env.Count("drop_handshake_invalid")
		return
	}
	h.stranger = payload[0]&flagPublic != 0 && !l.cameByTCP && !l.recent.has(from)
	a.add(h)
	if len(a.order) > maxHalfOpen && a.dropOldest() {
		l.env.Count("drop_half_open")
	}
	l.sendPacket(from, h.welcome)
}

// affordHello reports whether a Hello gets a key exchange. If not, it may get a Cookie. inTurn says that the node has time for it.
func (l *Layer) affordHello(from netip.AddrPort, packet []byte, inTurn bool) bool {
	a, now := &l.acceptor, l.env.Now()
	epoch, shown := uint64(now/cookieEpoch), Cookie(packet[helloCookie:])
	holds := func(epoch uint64) bool {
		want := l.identity.Cookie(from, epoch)
		return subtle.ConstantTimeCompare(shown[:], want[:]) == 1
	}
	if shown == (Cookie{}) || !holds(epoch) && !holds(epoch-1) {
		if inTurn && a.unproven.Take(now, 1, unprovenPerSecond, unprovenBurst) {
			return true
		}
		if l.takeCheap() {
			l.env.Count("cookies_sent")
			cookie := l.identity.Cookie(from, epoch)
			l.sendPacket(from, append(newPacket(kindCookie, index(packet), cookieSize), cookie[:]...))
		}
		return false
	}
	if inTurn && a.takeSubnet(now, SubnetOf(from)) && a.proven.Take(now, 1, provenPerSecond, provenBurst) {
		return true
	}
	l.env.Count("drop_handshake_rate")
	return false
}

func (l *Layer) takeCheap() bool {
	ok := l.acceptor.cheap.Take(l.env.Now(), 1, cheapPerSecond, cheapBurst)
	if !ok {
		l.env.Count("drop_handshake_rate")
	}
	return ok
}

func (l *Layer) onFinish(from netip.AddrPort, packet []byte) {
	h := l.acceptor.byIndex[index(packet)]
	if h == nil || h.caller.addr != from {
		l.env.Count("drop_stray_handshake")
		return
	}
	l.acceptor.remove(h)
	abilities, err := readPeer(h.handshake, packet[prefixSize:])
	if err != nil || h.handshake.Remote().Key == l.self {
		l.env.Count("drop_handshake_invalid")
		return
	}
	if !l.supports(from, &abilities) {
		return
	}
	if h.stranger {
		l.visited(from, StrangerHello)
	}
	if l.crossed(h.handshake.Remote(), from, false) != nil {
		return
	}
	k := &keys{cipher: h.handshake.Cipher(), addr: from, source: l.calledAt, tcp: l.cameByTCP, local: h.local, remote: h.caller.index}
	k.repeated = h.sent != h.began
	l.establish(h.handshake.Remote(), abilities, k, l.roundTrip(h.began, h.sent), false)
}

func (l *Layer) expireHalfOpen() {
	a := &l.acceptor
	for len(a.order) > 0 {
		if h := a.byIndex[a.order[0]]; h != nil && l.env.Now() < h.began+halfOpenFor+halfOpenSchedDelays*l.schedDelays() {
			a.expiry.Reset(time.Second)
			return
		}
		if a.dropOldest() {
			l.env.Count("drop_half_open")
		}
	}
	a.byIndex, a.byCaller, a.order = nil, nil, nil // maps never shrink
}

func (a *acceptor) takeSubnet(now env.Time, s Subnet) bool {
	if s == 0 {
		return true
	}
	if a.subnets == nil {
		a.subnets = new([subnetBuckets]env.Bucket)
	}
	return a.subnets[s%subnetBuckets].Take(now, 1, subnetPerSecond, subnetBurst)
}

func (a *acceptor) add(h *halfOpen) {
	if a.byIndex == nil {
		a.byIndex, a.byCaller = map[uint32]*halfOpen{}, map[caller]*halfOpen{}
	}
	a.byIndex[h.local], a.byCaller[h.caller] = h, h
	a.order = append(a.order, h.local)
	a.expiry.Within(halfOpenFor)
}

func (a *acceptor) remove(h *halfOpen) {
	delete(a.byIndex, h.local)
	delete(a.byCaller, h.caller)
}

// dropOldest reports whether the oldest handshake was still waiting for its Finish.
func (a *acceptor) dropOldest() bool {
	h := a.byIndex[a.order[0]]
	a.order = a.order[1:]
	if h != nil {
		a.remove(h)
	}
	return h != nil
}
