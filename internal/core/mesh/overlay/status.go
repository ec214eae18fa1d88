package overlay

import (
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Status is a snapshot of the overlay for operators.
type Status struct {
	CutOff bool // it has peers, and none of them answers
	Reach  Reach
	// Transport is that of Overlay.Transport, and Forced says that the operator has chosen TCP. OverTCP counts the sessions on it.
	Transport wire.Transport
	Forced    bool
	OverTCP   int
	Parted    int // see partedPeers
	Sessions  int
	Contacts  int
	Neighbors int
	Punched   int // neighbours behind NAT, if this node is too
	Suspects  int
	Buckets   []int // contacts in each bucket above the neighbourhood

	// Address is where the node is dialed if it is reachable, and otherwise where peers see it. It may be zero.
	Address netip.AddrPort
	// Unreached is the address given to Advertise, if the node is not reachable there.
	Unreached netip.AddrPort
	// Proxied says that something replaces the addresses of the node's callers.
	Proxied bool
	// Twin says that another node is running with this one's key.
	Twin bool
	// Foreign is the bootstrap addresses that answer for another network or wire version.
	Foreign []netip.AddrPort
	// Outdated is the peers that were lately refused because their release is too old.
	Outdated []netip.AddrPort
	// Refusing is the sentries that answer, but do not list this node's key.
	Refusing []netip.AddrPort
	// Trusted has the trusted nodes that this one may dial, in its order of preference. Callers counts the places that it has given as one.
	Trusted []TrustedStatus
	Callers int
	// MissesMostListed says that most of the listed ones among them have failed.
	MissesMostListed bool
	// ListedInVain says that this node is listed as trusted, though it is behind sentries.
	ListedInVain bool
}

// Status returns a snapshot.
func (o *Overlay) Status() Status {
	e := &o.reach.endpoint
	s := Status{
		CutOff: o.live.cutOff, Reach: o.reach.state,
		Sessions: len(o.roster.items), Contacts: len(o.table.items), Punched: len(o.puncher.links),
		Neighbors: len(o.Within(o.self.Subtree(o.Depth()))), Buckets: make([]int, o.Depth()),
		Address: e.observed, Proxied: e.proxied, Twin: o.env.Now() < o.twin.until,
		Outdated: o.transport.sessions.Outdated(),
	}
	if o.Reachable() && e.advertised.IsValid() {
		s.Address = e.advertised
	}
	if !o.Reachable() || e.advertised != e.told() {
		s.Unreached = e.told()
	}
	s.Transport, s.Forced, s.Parted = o.Transport(), o.transport.allowed == wire.TCP, o.partedPeers()
	for _, c := range o.roster.items {
		if c.TCP {
			s.OverTCP++
		}
	}
	s.Callers, s.MissesMostListed = o.callers.count, o.missesMostListed()
	s.ListedInVain = o.callers.served && o.transport.behindSentries
	for _, t := range o.trusted {
		s.Trusted = append(s.Trusted, TrustedStatus{t.Trusted, o.stateOf(t)})
	}
	for _, p := range o.table.items {
		if p.Suspect() {
			s.Suspects++
		}
	}
	for i := range s.Buckets {
		s.Buckets[i] = len(o.Within(o.self.Bucket(i)))
	}
	for _, b := range o.dialer.seeds {
		c := o.roster.byAddr[b.addr]
		if b.foreign && c == nil {
			s.Foreign = append(s.Foreign, b.addr)
		}
		if o.transport.behindSentries && c != nil && c.introduced && !c.flags.Has(wire.Sentry) {
			s.Refusing = append(s.Refusing, b.addr)
		}
	}
	return s
}

// Role is why a node has a session with a peer.
type Role string

// The roles.
const (
	RoleNeighbor Role = "neighbor" // in the table, and in the neighbourhood
	RoleContact  Role = "contact"  // elsewhere in the table
	RoleSentry   Role = "sentry"   // one of this node's sentries
	RolePrivate  Role = "private"  // this node is its sentry
	RoleGuest    Role = "guest"    // not in the table
)

// Session describes one session for operators.
type Session struct {
	*peer.Peer
	Role    Role
	Inbound bool
	Age     time.Duration
}

// Sessions describes every session, in order of ID.
func (o *Overlay) Sessions() []Session {
	all := make([]Session, len(o.roster.items))
	for i, c := range o.roster.items {
		all[i] = Session{Peer: &c.Peer, Role: o.roleOf(c), Inbound: !c.dialed, Age: o.env.Now() - c.opened}
	}
	return all
}

func (o *Overlay) roleOf(c *contact) Role {
	switch {
	case o.private(c):
		return RolePrivate
	case !c.chosen:
		return RoleGuest
	case o.transport.behindSentries:
		return RoleSentry
	case o.self.Shared(c.ID) >= o.Depth():
		return RoleNeighbor
	}
	return RoleContact
}

// twinFor is how long a sign of another node with this one's key is shown.
const twinFor = time.Minute

// twinReports decides whether another node runs with this one's key. One peer's word is enough only where
// there are hardly any others.
type twinReports struct {
	last   ident.ID
	lastAt env.Time
	until  env.Time
}

func (o *Overlay) onTwinReported(by *contact) {
	t, now := &o.twin, o.env.Now()
	if t.last != (ident.ID{}) && t.last != by.ID && now-t.lastAt < twinFor || len(o.roster.items) <= 2 {
		t.until = now + twinFor
	}
	t.last, t.lastAt = by.ID, now
}
