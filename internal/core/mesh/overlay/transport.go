package overlay

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Each peer's requests are answered at this rate. A list of contacts counts once a datagram.
	requestsPerSecond, requestBurst = 20, 100
	// A referral can make the node send Hellos to any address, so its dials are limited.
	dialsPerSecond, dialBurst = 50, 1000
	// A node meets upkeepPerSecond peers that no block waits for, and a sixteenth of that while it lags. More ends a start
	// sooner on an idle machine. On a full one it only lengthens the turns, and every step of a block waits for one.
	upkeepPerSecond, upkeepBurst = 640, 32
)

// transport is how the parts of the overlay send and dial, with the rate limits that they share.
type transport struct {
	env            *env.Env
	uplink         uplink.Sender
	sessions       *session.Layer
	behindSentries bool
	allowed        wire.Transport
	dials          env.Bucket // to addresses that peers have named
	upkeep         env.Bucket // dials of the crawl, and to lost peers
	// sought has the addresses that seek is dialing.
	sought []netip.AddrPort
}

// seek is Dial for an address that may be silent only to UDP. See chooseTransports.
func (t *transport) seek(addr netip.AddrPort, attempts int, done func(*session.Session, error)) bool {
	began := t.sessions.Dial(addr, attempts, func(s *session.Session, err error) {
		t.sought = slices.DeleteFunc(t.sought, func(other netip.AddrPort) bool { return other == addr })
		done(s, err)
	})
	if began {
		t.sought = append(t.sought, addr)
	}
	return began
}

func (t *transport) send(to *contact, m wire.Message) { t.uplink.Send(&to.Peer, wire.Control, m) }

// afford charges a peer for a request, or counts a drop.
func (t *transport) afford(c *contact, cost int) bool {
	ok := c.requests.Take(t.env.Now(), float64(cost), requestsPerSecond, requestBurst)
	if !ok {
		t.env.Count("drop_overlay_rate")
	}
	return ok
}

// affordDial charges the one allowance of dials to addresses that peers have named.
func (t *transport) affordDial() bool {
	if t.behindSentries {
		return false
	}
	ok := t.dials.Take(t.env.Now(), 1, dialsPerSecond, dialBurst)
	if !ok {
		t.env.Count("drop_dial_limit")
	}
	return ok
}

// affordUpkeep charges for a dial that can wait.
func (t *transport) affordUpkeep() bool {
	return t.upkeep.Take(t.env.Now(), 1, float64(t.env.Throttle(upkeepPerSecond)), upkeepBurst)
}

// upkeepTime returns how long some of those take at the present pace.
func (t *transport) upkeepTime(dials int) time.Duration {
	return time.Duration(dials) * time.Second / time.Duration(t.env.Throttle(upkeepPerSecond))
}

// dismiss closes a session and says so. The Bye is sealed at once, while there are keys.
func (t *transport) dismiss(c *contact) {
	if d, ok := t.sessions.Seal(&c.Session, &wire.Bye{}, nil); ok {
		t.uplink.SendRaw(d)
	}
	t.sessions.Close(&c.Session)
}
