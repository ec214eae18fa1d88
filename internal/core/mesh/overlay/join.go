package overlay

import (
	"cmp"
	"errors"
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
	// seedsAtOnce is how many bootstrap addresses are dialed at a time.
	seedsAtOnce = 3
	// A joined node visits each bootstrap address every seedRevisit, in case the network has split. It
	// retries a silent one after seedRetry for each level of its depth, so large networks go easy on it.
	seedRevisit = 10 * time.Minute
	seedRetry   = 3 * time.Second
	// For eagerFor after its start, a node that is alone sends eagerHellos a tick to a silent bootstrap address.
	// More outlast a longer run of lost packets, and load a bootstrap node that comes back under many joiners.
	eagerFor, eagerHellos = 30 * time.Second, 6
	// settleWithin is how long joining waits for nodes that do not answer.
	settleWithin = 3 * time.Second

	lookAroundGap = 3 * time.Second
)

type joining struct {
	seeds []*seed
	// lost is where reachable peers were before they fell silent, and those of the last run, oldest
	// first. Dialing them is what merges the sides of a partition.
	lost []*lostPeer
	// remembered is the addresses of the last run.
	remembered []netip.AddrPort
	// foundAt is the node that has last shaken hands at each of those. Its session may be at another of its addresses.
	foundAt map[netip.AddrPort]ident.Key
	// own is the addresses at which the node has reached itself.
	own []netip.AddrPort
	// referrals is addresses that peers named and that did not answer, in the order of their next try.
	referrals []*lostPeer

	started, locatedAt, lookedAround env.Time
	located                          bool // the first lookup of the node's own ID has ended
	settled                          bool
}

type seed struct {
	addr          netip.AddrPort
	key           *ident.Key // of the node that last answered a dial
	tried, next   env.Time
	dialing, self bool
	foreign       bool // the node that last answered is of another network
	// keySince is when the dial began that first found key here, and answered is when the last one did find it.
	keySince, answered env.Time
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

// Joined reports whether the node has filled its table once, or has nobody to join. It stays true.
func (o *Overlay) Joined() bool { return o.join.settled }

// SetBootstrap replaces the bootstrap addresses.
func (o *Overlay) SetBootstrap(addrs []netip.AddrPort) {
	var seeds []*seed
	for _, addr := range addrs {
		addr = wire.Canonical(addr)
		same := func(s *seed) bool { return s.addr == addr }
		if i := slices.IndexFunc(o.join.seeds, same); i >= 0 && !slices.ContainsFunc(seeds, same) {
			seeds = append(seeds, o.join.seeds[i])
		} else if !slices.ContainsFunc(seeds, same) {
			seeds = append(seeds, &seed{addr: addr})
			o.enrol(absentee{addr: addr})
		}
	}
	o.env.Rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	o.join.seeds = seeds
	if o.behindSentries {
		o.replan()
	}
}

// Bootstrap calls each for every bootstrap address but the node's own, with the peer there or nil.
func (o *Overlay) Bootstrap(each func(netip.AddrPort, *peer.Peer)) {
	for _, s := range o.join.seeds {
		c := o.roster.byAddr[s.addr]
		if c == nil && s.key != nil {
			c = o.roster.get(s.key.ID().Top())
		}
		if c != nil {
			each(s.addr, &c.Peer)
		} else if !s.self {
			each(s.addr, nil)
		}
	}
}

// Dialable reports whether a peer, or with nil the node itself, is reachable or cannot tell: in a network
// of a few nodes no stranger is left to dial back.
func (o *Overlay) Dialable(p *peer.Peer) bool {
	if p == nil {
		return o.Reachable() || o.undecided()
	}
	return contactOf(p).dialable()
}

// Remember returns addresses for Config.Remembered: the longest-lived reachable contacts, and the
// node's own if it has proof that it is reachable, since it then counts itself. After a restart inside a
// partition, any one of them may be the only node in reach.
func (o *Overlay) Remember() []netip.AddrPort {
	known := slices.DeleteFunc(slices.Clone(o.roster.items), func(c *contact) bool { return !c.chosen || !c.dialable() })
	if proven := slices.DeleteFunc(slices.Clone(known), func(c *contact) bool { return !c.Reachable }); len(proven) >= scarce {
		known = proven
	}
	slices.SortStableFunc(known, func(a, b *contact) int { return cmp.Compare(a.opened, b.opened) })
	var addrs []netip.AddrPort
	if o.Reachable() && o.Proven() && o.endpoint.advertised.IsValid() {
		addrs = append(addrs, o.endpoint.advertised)
	}
	for _, c := range known {
		addrs = append(addrs, c.dialAddr())
	}
	for _, p := range slices.Backward(o.join.lost) {
		if !slices.Contains(addrs, p.addr) {
			addrs = append(addrs, p.addr)
		}
	}
	// One that has just answered is no longer lost and not yet dialable. If it stays so, it is behind NAT.
	for _, addr := range o.join.remembered {
		c := o.roster.byAddr[addr]
		if c != nil && (c.dialable() || c.mayBeUntested()) && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return slices.Clone(addrs[:min(len(addrs), maxLost)])
}

// alone reports whether the node has nobody who could lead it to the rest of the network.
func (o *Overlay) alone() bool {
	return !o.join.located || o.live.cutOff || !slices.ContainsFunc(o.roster.items, (*contact).referable)
}

// Stranded reports whether fresh bootstrap addresses could help: the node is alone, or lacks one of its sentries.
func (o *Overlay) Stranded() bool {
	if o.behindSentries {
		return len(o.table.items) == 0 || slices.ContainsFunc(o.join.seeds, func(s *seed) bool {
			c := o.contactAt(s)
			return c == nil || !c.chosen || c.Suspect()
		})
	}
	return o.alone()
}

// seekPeers dials the bootstrap and lost addresses that are due.
func (o *Overlay) seekPeers() {
	now, alone, free := o.env.Now(), o.alone(), seedsAtOnce
	slices.SortStableFunc(o.join.seeds, func(a, b *seed) int { return cmp.Compare(a.tried, b.tried) })
	for _, s := range o.join.seeds {
		// A first node that lost its disk learns of its peers only from their calls, and waits only seconds
		// after the first. So the calls must be too many for a short burst of loss to take them all.
		if alone && s.dialing {
			o.sessions.Insist(s.addr)
			for i := 1; i < eagerHellos && now-o.join.started < eagerFor; i++ {
				o.env.After(tickPeriod*time.Duration(i)/eagerHellos, func() { o.sessions.Insist(s.addr) })
			}
		}
		// A router that forwards a port may not let the node dial itself through it.
		s.self = s.self || s.addr == o.endpoint.configured
		if c := o.contactAt(s); free > 0 && !s.self && !s.dialing && (c == nil || c.silent()) && (alone || now >= s.next) {
			free--
			o.dialSeed(s)
		}
	}
	if o.behindSentries {
		return
	}
	o.dialLost(lostPerTick)
	o.dialReferral()
}

// contactAt returns the contact at a bootstrap address, or nil. A node that is listed by two addresses has its one
// session at either. Dialing the other would end that session. But if the node has not answered here since it turned
// up there, it may have moved, and another may be here now.
func (o *Overlay) contactAt(s *seed) *contact {
	if c := o.roster.byAddr[s.addr]; c != nil || s.key == nil {
		return c
	}
	c := o.roster.get(s.key.ID().Top())
	alsoAt := func(other *seed) bool { return other.addr == c.Addr && other.arrival(c) <= s.answered }
	if c != nil && slices.ContainsFunc(o.join.seeds, alsoAt) {
		return c
	}
	return nil
}

func (o *Overlay) isBootstrap(addr netip.AddrPort) bool {
	return slices.ContainsFunc(o.join.seeds, func(s *seed) bool { return s.addr == addr })
}

func (o *Overlay) dialSeed(s *seed) {
	s.tried = o.env.Now() + 1
	s.dialing = o.sessions.Dial(s.addr, session.Attempts-1, func(found *session.Session, err error) {
		s.dialing = false
		s.next = o.env.Now() + o.around(seedRetry*time.Duration(o.table.depth))
		switch {
		case err == nil:
			s.noteAnswer(found.Key, o.env.Now())
			s.next = o.env.Now() + o.around(seedRevisit)
			o.enterThrough(contactOf(&found.Peer))
		case errors.Is(err, session.ErrSelf):
			s.self = true
			o.presumeReachable()
			o.settle()
		case errors.Is(err, session.ErrTwin):
			o.twin.until = o.env.Now() + twinFor
		case errors.Is(err, session.ErrForeign) && !s.foreign:
			s.foreign = true
			o.env.Log.Warn("cannot join through a bootstrap address", "address", s.addr, "reason", err)
		}
	})
}

func (o *Overlay) enterThrough(c *contact) {
	if o.behindSentries {
		return
	}
	if o.reach.state == ReachUnknown {
		o.askForDialBacks(c)
	}
	o.locate(c)
}

// lookAround has the whole table searched again, since more of the network may be in reach than was.
// It returns false if that was done a moment ago.
func (o *Overlay) lookAround() bool {
	now := o.env.Now()
	if now < o.join.lookedAround {
		return false
	}
	o.join.lookedAround = now + lookAroundGap
	clear(o.finder.failed)
	for _, p := range o.join.lost {
		p.next = min(p.next, now)
	}
	o.refreshNeighboursSoon()
	for _, c := range o.cells {
		if c.fit < o.quota(c) {
			c.searchSoon()
		}
	}
	return true
}

// settle ends joining when the neighbours are met and each cell has a contact or was searched in vain.
func (o *Overlay) settle() {
	j, now := &o.join, o.env.Now()
	if j.settled {
		return
	}
	switch {
	case o.behindSentries:
		j.settled = len(o.table.items) > 0
	case j.located:
		unfinished := func(c *cell) bool {
			return c.fit == 0 && (c.searches == 0 || c.searching || c.dialing > 0 || o.arriving(c.tree))
		}
		busy := o.neighbours.busy > 0 || o.arriving(o.self.Subtree(o.wideDepth())) ||
			o.table.timer.Active() && len(o.table.items) == 0 || slices.ContainsFunc(o.cells, unfinished)
		j.settled = !busy || now-j.locatedAt >= settleWithin
	default:
		onlySeed := !slices.ContainsFunc(j.seeds, func(s *seed) bool { return !s.self })
		j.settled = onlySeed && (len(j.lost) == 0 || now-j.started >= settleWithin)
	}
	if j.settled {
		o.tellKeepers()
		o.replan()
	}
}
