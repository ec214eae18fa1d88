package session

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// In each resetPeriod at most resetsPerPeriod Resets are sent, one for each index.
	resetPeriod     = 100 * time.Millisecond
	resetsPerPeriod = 128
	// renewGap is the least time between two handshakes that one session starts.
	renewGap = time.Second
	// A session that is reset again within contestedFor after that gap waits for renewBackoff. Another node with this key may
	// have taken it, and would get nothing if it were taken back at once.
	contestedFor, renewBackoff = 2 * renewGap, renewGap / 2
)

type resets struct {
	sent  []uint32
	until env.Time
}

// sendReset tells the sender of a data datagram to shake hands again. It is shorter than any data.
//
// After a restart, hundreds of peers are waiting to be told. A node that lags tells few at a time, or their handshakes
// would take the processor from its blocks and votes. It dials the peers that it needs by itself.
func (l *Layer) sendReset(to netip.AddrPort, index uint32) {
	r := &l.resets
	if now := l.env.Now(); now >= r.until {
		r.sent, r.until = r.sent[:0], now+resetPeriod+l.env.Lag()
	}
	if len(r.sent) < l.env.Throttle(resetsPerPeriod) && !slices.Contains(r.sent, index) && ScopeOf(to) != Unusable {
		r.sent = append(r.sent, index)
		l.sendPacket(to, newPacket(kindReset, index, prefixSize))
	}
}

// meeting reports whether a Hello is on its way to an address, or a handshake there has only just ended. Either gives the peer
// new keys. A Reset would have it dial too, and both ends would shake hands twice.
func (l *Layer) meeting(addr netip.AddrPort) bool {
	now := l.env.Now()
	if d := l.dials[addr]; d != nil && now-d.sent < firstWait+l.schedDelays() && d.hellos == 1 {
		return true
	}
	s := l.host.SessionAt(addr)
	return s != nil && now-s.current.made < min(s.RTT, firstWait)+l.schedDelays()
}

// onReset closes nothing, since a Reset is not authenticated. The handshake finds out the truth.
func (l *Layer) onReset(from netip.AddrPort, index uint32) {
	s := l.host.SessionAt(from)
	if s == nil || s.current.remote != index {
		l.env.Count("drop_stray_reset")
		return
	}
	now := l.env.Now()
	if !s.current.reset && s.renewAt != 0 && now < s.renewAt+contestedFor {
		s.renewAt = max(s.renewAt, now+renewBackoff)
	}
	s.current.reset = true
	s.Missed(now)
	l.renew(s)
}

// renew replaces a session's keys, or closes it if another node has taken over its address.
func (l *Layer) renew(s *Session) {
	now := l.env.Now()
	if now < s.renewAt {
		return
	}
	s.renewAt = now + renewGap
	addr := s.Addr
	how := callKnown
	if s.Reachable {
		how = callPublic
	}
	l.dial(addr, Attempts, how, func(found *Session, err error) {
		if err == nil && found != s && s.Addr == addr {
			l.Close(s)
		}
	})
}
