package overlay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// settleWithin is how long joining waits for nodes that do not answer.
	settleWithin = 3 * time.Second

	lookAroundGap = 3 * time.Second
)

// joining is how far the node has come in filling its table.
type joining struct {
	started, locatedAt, lookedAround env.Time
	located                          bool // the first lookup of the node's own ID has ended
	settled                          bool
}

// Joined reports whether the node has filled its table once, or has nobody to join. It stays true.
func (o *Overlay) Joined() bool { return o.join.settled }

// SetBootstrap replaces the bootstrap addresses.
func (o *Overlay) SetBootstrap(addrs []netip.AddrPort) {
	for _, addr := range o.dialer.setSeeds(addrs) {
		o.crawl.add(crawlEntry{Addr: addr})
	}
	if o.transport.behindSentries {
		o.replan()
	}
}

// SetListed says whether the node is a bootstrap node itself. One counts as reachable if no stranger is left to prove it.
func (o *Overlay) SetListed(listed bool) { o.reach.listed = listed }

// Bootstrap calls each for every bootstrap address but the node's own, with the peer there or nil.
func (o *Overlay) Bootstrap(each func(netip.AddrPort, *peer.Peer)) {
	for _, s := range o.dialer.seeds {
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
		return o.reach.dialable()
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
	if o.Reachable() && o.Proven() && o.reach.endpoint.advertised.IsValid() {
		addrs = append(addrs, o.reach.endpoint.advertised)
	}
	for _, c := range known {
		addrs = append(addrs, c.dialAddr())
	}
	for _, p := range slices.Backward(o.dialer.lost) {
		if !slices.Contains(addrs, p.addr) {
			addrs = append(addrs, p.addr)
		}
	}
	// One that has just answered is no longer lost and not yet dialable. If it stays so, it is behind NAT.
	for _, addr := range o.dialer.remembered {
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

// Stranded reports whether fresh bootstrap addresses could help: the node is alone, or cannot reach one of its sentries or trusted nodes.
func (o *Overlay) Stranded() bool {
	if o.transport.behindSentries {
		return len(o.table.items) == 0 || slices.ContainsFunc(o.dialer.seeds, func(s *seed) bool {
			c := o.dialer.contactAt(s)
			return c == nil || !c.chosen || c.Suspect()
		})
	}
	return o.alone() || slices.ContainsFunc(o.trusted, func(t *trustedNode) bool { return o.stateOf(t).Failed() })
}

func (o *Overlay) enterThrough(c *contact) {
	if o.transport.behindSentries {
		return
	}
	if o.reach.state == ReachUnknown {
		o.reach.askForDialBacks(c)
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
	o.finder.retryFailed()
	o.dialer.retryLost()
	o.refreshNeighboursSoon()
	o.cells.fillSoon()
	return true
}

func (o *Overlay) onlySeed() bool {
	return !slices.ContainsFunc(o.dialer.seeds, func(s *seed) bool { return !s.self })
}

// settle ends joining when the neighbours are met and each cell has a contact or was searched in vain.
func (o *Overlay) settle() {
	j, now := &o.join, o.env.Now()
	if j.settled {
		return
	}
	switch {
	case o.transport.behindSentries:
		j.settled = len(o.table.items) > 0
	case j.located:
		unfinished := func(c *cell) bool {
			return c.fit == 0 && (c.searches == 0 || c.searching || c.dialing > 0 || o.roster.arriving(c.tree))
		}
		busy := o.neighbours.busy > 0 || o.roster.arriving(o.self.Subtree(o.table.wide)) ||
			o.table.timer.Active() && len(o.table.items) == 0 || slices.ContainsFunc(o.cells.all, unfinished)
		j.settled = !busy || now-j.locatedAt >= settleWithin
	default:
		j.settled = o.onlySeed() && (len(o.dialer.lost) == 0 || now-j.started >= settleWithin)
	}
	if j.settled {
		o.tellKeepers(0, 0)
		o.replan()
	}
}
