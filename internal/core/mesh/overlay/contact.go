package overlay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	maxSessions     = 2048
	crowdedSessions = maxSessions * 3 / 4
	// The last newSessions that were admitted are the last to be closed for room. More give each of a crowd longer
	// to be served, and let a flood displace more of the sessions that peers keep.
	newSessions = maxSessions - crowdedSessions

	// A session that neither end keeps is closed once it is idle, and after lingerFor in any case.
	idleAfter = 4 * time.Second
	lingerFor = time.Minute
	// idleSchedDelays more are allowed where nodes lag. A caller that is shut out before it has asked calls again.
	idleSchedDelays = 8

	// By testedWithin of a session, a peer that has just started has ended its first check and told the result.
	testedWithin = 5 * time.Second

	// A peer whose score is under minScore gives way to any other, and is not sought for avoidFor.
	minScore   = 0.2
	avoidFor   = 10 * time.Minute
	maxAvoided = 512
)

// contact is a peer with a session. It is in the routing table while it is chosen.
type contact struct {
	flags      wire.ClaimFlags
	past       wire.ClaimFlags // what it is told of its last run
	introduced bool            // its claims have arrived
	dialed     bool            // this node opened the session
	expected   bool            // it is at a bootstrap or lost address, or its last run could be dialed there
	listed     bool            // its key is among the private peers'
	chosen     bool
	guest      bool   // it has one of the guests' places
	picked     bool   // what plan is about to set chosen to
	weighed    bool   // plan has seen its claims
	keptBefore bool   // its last run was in the table
	toldKeep   bool   // the last claims sent to it had wire.Keep
	wasFit     bool   // what fit said when it was last looked at
	run        uint16 // from its claims
	ping       pingState
	session.Session

	indexedAt netip.AddrPort // its key in roster.byAddr
	metAt     netip.AddrPort // the last address of its session that was not a TCP caller's, or zero
	listensAt netip.AddrPort // where it claims to be dialable, or zero; see callBack
	observed  netip.AddrPort // where it sees this node
	// seesOwnAddress says that observed has the IP address of the node's socket, so nothing between them translates it.
	seesOwnAddress bool
	toldAddr       netip.AddrPort // in the last claims sent to it
	advertised     advertisement
	subnet         session.Subnet
	place          place
	uplink         peakRate
	luck           float32 // see score.go
	serial         uint64  // how many sessions were opened before it
	opened         env.Time
	kept           env.Time // when either end was last seen to keep it
	held           env.Time // until when a service needs it
	used           env.Time // when it last carried more than pings
	sent           env.Time // when a datagram last left for it
	redialAt       env.Time // see redial
	udpTriedAt     env.Time // see tryUDP
	requests       env.Bucket
}

func contactOf(p *peer.Peer) *contact { return p.Session.(*contact) }

// dialable reports whether others should try to open a session with the contact.
func (c *contact) dialable() bool { return c.Reachable || c.flags.Has(wire.Undecided) }

// diedUntested reports whether a node that was worth calling fell silent before it could say that it still is.
// At a new address, the first dial-back that reaches it makes it worth calling.
func (c *contact) diedUntested() bool {
	return (c.expected || c.flags.Has(wire.NewPorts)) && c.mayBeUntested() && !c.TCPCaller()
}

// mayBeUntested reports whether the contact was last heard so early in its session that it may not have known its reach.
func (c *contact) mayBeUntested() bool { return c.Heard-c.opened < testedWithin }

// fit reports whether the contact answers and does the work that it accepts.
func (c *contact) fit(now env.Time) bool {
	return !c.silent() && c.Heard >= c.ping.unfitAt && c.Score(now) >= minScore
}

// host is the Overlay as its sessions see it.
type host struct{ *Overlay }

func (h host) Session(id ident.ID) *session.Session {
	if c := h.roster.get(id.Top()); c != nil && c.ID == id {
		return &c.Session
	}
	return nil
}

func (h host) SessionAt(addr netip.AddrPort) *session.Session {
	if c := h.roster.byAddr[addr]; c != nil {
		return &c.Session
	}
	return nil
}

func (h host) Admit(id ident.ID, addr netip.AddrPort, earlier *session.Session) *session.Session {
	if h.env.Now() < h.bans[id].Until {
		h.env.Count("drop_session_banned")
		return nil
	}
	subnet := h.roster.subnetOf(addr)
	if h.roster.get(id.Top()) != nil || id.Top() == h.self.Top() || !h.makeRoomIn(subnet) ||
		len(h.roster.items)-h.callers.count >= maxSessions && !h.makeRoom() {
		h.env.Count("drop_session_limit")
		return nil
	}
	now := h.env.Now()
	c := &contact{subnet: subnet, luck: luck(h.cells.salt, id.Top()), opened: now, kept: now, used: now, sent: now}
	c.Peer.Session, c.NeighbourLag, c.Budget = c, h.neighbourLag, h.budget
	if c.Met = now; earlier != nil && earlier.ID == id {
		c.Met = earlier.Met
	}
	if earlier != nil && earlier.Addr == addr && contactOf(&earlier.Peer).introduced {
		c.past = flagIf(earlier.Reachable, wire.WasReachable) | flagIf(!earlier.Reachable, wire.WasUnreachable)
	}
	c.listed = slices.ContainsFunc(h.privateKeys, func(key ident.Key) bool { return key.ID() == id })
	c.expected = h.dialer.isSought(addr)
	if earlier != nil && earlier.Addr == addr {
		last := contactOf(&earlier.Peer)
		c.expected = c.expected || last.dialable() || last.diedUntested()
		c.keptBefore = last.toldKeep
	}
	return &c.Session
}

// Retain keeps no rival across the link to a sentry, where a vote's way depends on who is in the table.
func (h host) Retain(s *session.Session) *session.Session {
	if h.transport.behindSentries || contactOf(&s.Peer).mayHide() || s.Banned(h.env.Now()) {
		return nil
	}
	c := new(contact)
	c.Peer.Session, c.NeighbourLag, c.UpKbit, c.DownKbit = c, h.neighbourLag, s.UpKbit, s.DownKbit
	return &c.Session
}

func (h host) Opened(s *session.Session, dialed bool) {
	c, now := contactOf(&s.Peer), h.env.Now()
	c.dialed, c.serial = dialed, h.roster.opened
	h.roster.opened++
	h.roster.insert(c.ID.Top(), c)
	h.roster.countIn(c.subnet, 1)
	if now < h.roster.avoided[c.ID.Top()] { // a new session does not clear a record
		c.Blame(now)
		c.Blame(now)
	}
	h.Renewed(s, dialed)
}

func (h host) Renewed(s *session.Session, dialed bool) {
	c := contactOf(&s.Peer)
	c.Stopped = false
	if old := h.roster.byAddr[c.Addr]; old != nil && old != c && old.Addr == c.Addr {
		h.transport.sessions.Close(&old.Session) // one address holds one node
	}
	if h.roster.byAddr[c.indexedAt] == c {
		delete(h.roster.byAddr, c.indexedAt)
	}
	h.roster.byAddr[c.Addr], c.indexedAt = c, c.Addr
	h.dialer.noteFound(c.Addr, c.Key)
	if h.noteTransport(c); c.TCPCaller() && c.introduced {
		h.disbelieve(c)
	}
	h.live.greet(c, dialed)
	if h.renewed != nil {
		h.renewed(&c.Peer)
	}
}

func (h host) Closed(s *session.Session) {
	c, now := contactOf(&s.Peer), h.env.Now()
	h.roster.remove(c.ID.Top())
	h.roster.countIn(c.subnet, -1)
	if h.roster.byAddr[c.indexedAt] == c {
		delete(h.roster.byAddr, c.indexedAt)
	}
	if c.OwnScore(now) < minScore && len(h.roster.avoided) < maxAvoided {
		h.roster.avoided[c.ID.Top()] = now + avoidFor
	}
	h.callers.release(c)
	h.departed.add(c, now)
	h.reach.forgetObserved(c)
	if c.referable() {
		h.dialer.addressBook.add(c.dialAddr())
	}
	if c.chosen {
		h.setChosen(c, false)
		h.replanFor(c)
	}
	if h.private(c) {
		h.pickPrivatePeers()
	}
	h.reviseGuest(c)
	h.closed(&c.Peer)
}

func (o *Overlay) displace(c *contact) bool {
	if c != nil {
		o.env.Count("sessions_displaced")
		o.transport.dismiss(c)
	}
	return c != nil
}

// makeRoom closes the session that is least missed: the oldest that neither end keeps, or else the
// youngest that only the peer or a service keeps. Those that are protected are never closed.
//
// New sessions go last, and in order. Otherwise each of a crowd would displace the one before it unserved, which would call again.
func (o *Overlay) makeRoom() bool {
	var idle, young, fresh *contact
	for _, c := range o.roster.items {
		switch kept := c.flags.Has(wire.Keep) || o.env.Now() < c.held; {
		case o.protected(c):
		case o.roster.opened-c.serial <= newSessions:
			if fresh == nil || c.serial < fresh.serial {
				fresh = c
			}
		case !kept && (idle == nil || c.serial < idle.serial):
			idle = c
		case kept && (young == nil || c.serial > young.serial):
			young = c
		}
	}
	return o.displace(cmp.Or(idle, young, fresh))
}

// unwanted reports whether neither end has a use for a session.
func (c *contact) unwanted(now env.Time) bool {
	if c.chosen || c.flags.Has(wire.Keep) || now < c.held {
		c.kept = now
		return false
	}
	return now-max(c.used, c.kept) > idleAfter+idleSchedDelays*c.SchedDelay() || now-c.kept > lingerFor
}
