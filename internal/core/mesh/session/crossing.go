package session

import (
	"bytes"
	"net/netip"
	"time"
)

// crossWithin is how long after one handshake another in the opposite direction is taken to have crossed it.
// Longer covers longer round trips, and keeps out for longer a peer that has really changed its address.
const crossWithin = time.Second

// crossed returns the session that a handshake must leave in place, or nil.
//
// Two nodes with addresses in two subnets, as of IPv4 and IPv6, may dial each other at once over different ones. Each
// would take the handshake that ends last, reset the other's, and dial again, without end. So both keep the one that
// the lower key began.
func (l *Layer) crossed(who Remote, addr netip.AddrPort, dialed bool) *Session {
	s := l.host.Session(who.Key.ID())
	if s == nil || s.run != who.Run || SubnetOf(s.Addr) == SubnetOf(addr) {
		return nil
	}
	if s.current.dialed == dialed || l.env.Now()-s.current.made >= crossWithin {
		return nil
	}
	if selfIsLower := bytes.Compare(l.self[:], who.Key[:]) < 0; s.current.dialed != selfIsLower {
		return nil
	}
	return s
}
