package overlay

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// seedsAtOnce is how many bootstrap addresses are dialed at a time.
	seedsAtOnce = 3
	// A joined node visits each bootstrap address every seedRevisit, in case the network has split. It
	// retries a silent one after seedRetry for each level of its depth, so large networks go easy on it.
	seedRevisit = 10 * time.Minute
	seedRetry   = 3 * time.Second
	// For eagerFor after its start, a node that is alone sends eagerHellos a tick to a silent bootstrap address.
	// More outlast a longer run of lost packets, and load a bootstrap node that comes back under many joiners.
	eagerFor, eagerHellos = 30 * time.Second, 6
	// After detourAfter silent dials in a row, a node that needs the address calls it from new ports too.
	detourAfter = 3
)

// busyBackoff is the pause between dials to a bootstrap node that has more callers than it can answer. Longer
// ones spare it more Hellos, and leave it idle for longer once the crowd has gone.
var busyBackoff = env.Backoff{First: time.Second, Last: 4 * time.Second}

// dialerHost is what a dialer needs from the rest of the overlay.
type dialerHost interface {
	// alone reports whether the node has nobody who could lead it to the rest of the network.
	alone() bool
	// enterThrough joins the network by way of a contact.
	enterThrough(*contact)
	// lookAround has the table searched again, or returns false if that was done a moment ago.
	lookAround() bool
	// onLostFound is called when a lost peer has answered.
	onLostFound(*contact)
	// onTwinDialed is called when a node with this one's key has answered.
	onTwinDialed()
	// settle is called when a bootstrap address has proven to be the node's own, which may leave nobody to join.
	settle()
}

// dialer calls the addresses that can lead the node into the network, or back to it: the bootstrap addresses,
// lost peers (lost.go), referrals that failed (referral.go) and known addresses (addressbook.go).
//
// Invariants:
//   - No bootstrap address is given up, unless it is the node's own.
//   - Every list that peers can add to is bounded.
type dialer struct {
	env       *env.Env
	roster    *roster
	table     *table
	transport *transport
	live      *liveness
	reach     *reachability
	host      dialerHost
	started   env.Time

	seeds []*seed
	// lost is where reachable peers were before they fell silent, and those of the last run, oldest
	// first. Dialing them is what merges the sides of a partition.
	lost []*lostPeer
	// rounds dials them, at even steps of the tick that began at roundsFrom.
	rounds     *env.Timer
	roundsFrom env.Time
	seekAt     env.Time // when the next of them may be called by TCP
	// remembered is the addresses of the last run.
	remembered []netip.AddrPort
	// foundAt is the node that has last shaken hands at each of those. Its session may be at another of its addresses.
	foundAt map[netip.AddrPort]ident.Key
	// own is the addresses at which the node has reached itself.
	own []netip.AddrPort
	// referrals is addresses that peers named and that did not answer, in the order of their next try.
	referrals   []*lostPeer
	addressBook addressBook
}

// newDialer returns a dialer with the addresses of c.
func newDialer(s shared, live *liveness, reach *reachability, host dialerHost, c Config) *dialer {
	d := &dialer{
		env: s.env, roster: s.roster, table: s.table, transport: s.transport, live: live, reach: reach, host: host,
		started: s.env.Now(), foundAt: map[netip.AddrPort]ident.Key{},
	}
	d.rounds = s.env.NewTimer(d.round)
	d.setSeeds(c.Bootstrap)
	for i, addr := range c.Remembered {
		if addr = wire.Canonical(addr); i < maxLost { // the first matter most, and a full list would drop those
			d.lose(addr)
		}
		d.remembered = append(d.remembered, addr)
		d.foundAt[addr] = ident.Key{}
	}
	d.addressBook.recall(c)
	return d
}

type seed struct {
	addr          netip.AddrPort
	key           *ident.Key // of the node that last answered a dial
	tried, next   env.Time
	dialing, self bool
	foreign       bool // the node that last answered is of another network
	silences      int  // dials in a row that nobody has answered
	// keySince is when the dial began that first found key here, and answered is when the last one did find it.
	keySince, answered env.Time
	// pause is zero unless the node here is taken to be overloaded. busyAt is when it last showed that.
	pause               time.Duration
	busyAt, pausedUntil env.Time
}

// backOff sets the pause after a dial. An overloaded node drops most Hellos unread, so its silence counts as overload for a while.
func (s *seed) backOff(e *env.Env, err error) {
	now := e.Now()
	switch {
	case errors.Is(err, session.ErrBusy):
		s.pause, s.busyAt = busyBackoff.Next(s.pause), now
	case errors.Is(err, session.ErrSilent) && s.pause > 0 && now-s.busyAt < eagerFor:
		s.pause = busyBackoff.Next(s.pause)
	default:
		s.pause = 0
		return
	}
	s.pausedUntil = now + around(e, s.pause)
}

// noteAnswer notes which node has answered a dial.
func (s *seed) noteAnswer(key ident.Key, now env.Time) {
	if s.key == nil || *s.key != key {
		s.key = &key
		s.keySince = s.tried
	}
	s.answered = now
	s.foreign = false
}

// arrival returns when a contact that is at this address turned up here, or zero if no dial has been answered here.
func (s *seed) arrival(c *contact) env.Time {
	if s.key != nil && *s.key != c.Key {
		return c.opened
	}
	return s.keySince
}

// setSeeds replaces the bootstrap addresses, and returns those that are new.
func (d *dialer) setSeeds(addrs []netip.AddrPort) (added []netip.AddrPort) {
	var seeds []*seed
	for _, addr := range addrs {
		addr = wire.Canonical(addr)
		same := func(s *seed) bool { return s.addr == addr }
		if i := slices.IndexFunc(d.seeds, same); i >= 0 && !slices.ContainsFunc(seeds, same) {
			seeds = append(seeds, d.seeds[i])
		} else if !slices.ContainsFunc(seeds, same) {
			seeds = append(seeds, &seed{addr: addr})
			added = append(added, addr)
		}
	}
	d.env.Rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	d.seeds = seeds
	return added
}

// seekPeers dials the bootstrap and lost addresses that are due.
func (d *dialer) seekPeers() {
	now, alone, free := d.env.Now(), d.host.alone(), seedsAtOnce
	slices.SortStableFunc(d.seeds, func(a, b *seed) int { return cmp.Compare(a.tried, b.tried) })
	for _, s := range d.seeds {
		// A first node that lost its disk learns of its peers only from their calls, and waits only seconds
		// after the first. So the calls must be too many for a short burst of loss to take them all.
		if alone && s.dialing && s.pause == 0 {
			d.transport.sessions.Insist(s.addr)
			for i := 1; i < eagerHellos && now-d.started < eagerFor; i++ {
				d.env.After(tickPeriod*time.Duration(i)/eagerHellos, func() { d.transport.sessions.Insist(s.addr) })
			}
		}
		// A router that forwards a port may not let the node dial itself through it.
		s.self = s.self || s.addr == d.reach.endpoint.configured
		// A bootstrap node that falls silent is dialed at once, and so by TCP too: most peers may be on this side of a firewall.
		c := d.contactAt(s)
		due := now >= s.pausedUntil && (alone || now >= s.next || c != nil && s.answered >= s.tried)
		if free > 0 && !s.self && !s.dialing && (c == nil || c.silent()) && due {
			free--
			d.dialSeed(s)
		}
	}
	if d.transport.behindSentries {
		return
	}
	d.roundsFrom = now
	d.round()
	d.dialReferral()
}

// contactAt returns the contact at a bootstrap address, or nil. A node that is listed by two addresses has its one
// session at either. Dialing the other would end that session. But if the node has not answered here since it turned
// up there, it may have moved, and another may be here now.
func (d *dialer) contactAt(s *seed) *contact {
	if c := d.roster.byAddr[s.addr]; c != nil || s.key == nil {
		return c
	}
	c := d.roster.get(s.key.ID().Top())
	alsoAt := func(other *seed) bool { return other.addr == c.Addr && other.arrival(c) <= s.answered }
	if c != nil && slices.ContainsFunc(d.seeds, alsoAt) {
		return c
	}
	return nil
}

func (d *dialer) isBootstrap(addr netip.AddrPort) bool {
	return slices.ContainsFunc(d.seeds, func(s *seed) bool { return s.addr == addr })
}

func (d *dialer) dialSeed(s *seed) {
	s.tried = d.env.Now() + 1
	s.dialing = d.transport.sessions.Dial(s.addr, session.Attempts-1, func(found *session.Session, err error) {
		s.dialing = false
		s.backOff(d.env, err)
		if s.silences++; !errors.Is(err, session.ErrSilent) || s.pause > 0 {
			s.silences = 0
		}
		s.next = d.env.Now() + around(d.env, seedRetry*time.Duration(d.table.depth))
		switch {
		case err == nil:
			s.noteAnswer(found.Key, d.env.Now())
			s.next = d.env.Now() + around(d.env, seedRevisit)
			d.host.enterThrough(contactOf(&found.Peer))
		case errors.Is(err, session.ErrSelf):
			s.self = true
			d.onSelfDialed(err)
			d.host.settle()
		case errors.Is(err, session.ErrTwin):
			d.host.onTwinDialed()
		case errors.Is(err, session.ErrForeign) && !s.foreign:
			s.foreign = true
			d.env.Log.Warn("cannot join through a bootstrap address", "address", s.addr, "reason", err)
		}
	})
	if s.silences >= detourAfter && (d.transport.behindSentries || d.host.alone()) {
		d.transport.sessions.Detour(s.addr)
	}
}

// onSelfDialed takes a session.ErrSelf from a bootstrap or lost address, at which others have reached this node too.
func (d *dialer) onSelfDialed(err error) {
	if !errors.Is(err, session.ErrSelfByTCP) {
		d.reach.presumeReachable()
	}
}

func (d *dialer) noteFound(addr netip.AddrPort, key ident.Key) {
	if _, remembered := d.foundAt[addr]; remembered {
		d.foundAt[addr] = key
	}
}

// noteOwn takes note that a dial has led to this very node.
func (d *dialer) noteOwn(addr netip.AddrPort) {
	if !slices.Contains(d.own, addr) {
		d.own = env.AppendLatest(d.own, maxLost, addr)
	}
}
