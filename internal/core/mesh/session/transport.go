package session

import (
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Keys travel by the transport that their handshake came by: UDP, or a TCP connection. So a session changes its transport as it
// changes its address, by a new handshake. A dial may send its Hello by both, and takes the first answer.

// Transports is some of the two.
type Transports struct{ UDP, TCP bool }

// ChooseTransports says how a Hello leaves for an address that has been silent for some time.
type ChooseTransports func(addr netip.AddrPort, silent time.Duration) Transports

// IsData reports whether a sealed datagram belongs to a session, and not to a handshake.
func IsData(datagram []byte) bool { return len(datagram) > 0 && kind(datagram[0]) == kindData }

// DialUDP is Dial with no TCP, unless another dial to the address comes to share it.
func (l *Layer) DialUDP(addr netip.AddrPort, attempts int, done func(*Session, error)) bool {
	return l.dials[addr] == nil && l.dial(addr, attempts, callUDP, done)
}

// DialTCP is the same with no UDP.
func (l *Layer) DialTCP(addr netip.AddrPort, attempts int, done func(*Session, error)) bool {
	return l.dials[addr] == nil && l.dial(addr, attempts, callTCP, done)
}

// transportsOf returns how a dial's next Hello leaves.
func (l *Layer) transportsOf(d *dial) Transports {
	switch {
	case wire.IsTCPCaller(d.addr):
		return Transports{TCP: true}
	case d.cookies > 0: // which holds for one source alone
		return Transports{UDP: !d.cookieByTCP, TCP: d.cookieByTCP}
	case d.how == callTCP:
		return Transports{TCP: true}
	case d.how == callUDP || d.how == callPunch || l.chooseTransports == nil:
		return Transports{UDP: true}
	}
	return l.chooseTransports(d.addr, l.env.Now()-d.began)
}

// onHangup takes the end of a connection. The end that made it calls again at once, or it would miss all that is pushed
// to it until its next keepalive.
func (l *Layer) onHangup(far netip.AddrPort) {
	s := l.host.SessionAt(far)
	if s == nil || !s.TCP {
		return
	}
	if s.Missed(l.env.Now()); !wire.IsTCPCaller(far) {
		l.renew(s)
	}
}
