package overlay

import (
	"net/netip"
	"slices"
)

// This file passes what one part of the overlay finds to the parts above it, which it does not know.

// watchesAlone reports whether this node must notice a contact's death by itself. A contact behind NAT sends
// keepalives, so that costs nothing. A contact in a higher cell is known to few of this node's other peers.
func (o *Overlay) watchesAlone(c *contact) bool {
	if !c.Reachable {
		return !o.OnlyCalls(&c.Peer)
	}
	return c.chosen && slices.ContainsFunc(o.cells.all, func(cell *cell) bool { return !cell.whole && cell.tree.Contains(c.ID) })
}

// throughNAT reports whether the path to a contact may lead through a mapping of this node's NAT. A port that is
// forwarded is no mapping, but a contact that sees another address is not using it.
func (o *Overlay) throughNAT(c *contact) bool {
	return !o.Reachable() || c.CalledByTCP() || c.observed.IsValid() && c.observed != o.reach.endpoint.advertised
}

func (o *Overlay) onObserved(by *contact, addr netip.AddrPort) { o.reach.noteObserved(by, addr) }

func (o *Overlay) onEvicted(c *contact) {
	if c.dialable() || c.diedUntested() && !c.mayHide() { // lost addresses are named to whoever asks
		o.dialer.lose(c.dialAddr())
	}
}

func (o *Overlay) onWake() {
	o.lookAround()
	o.dialer.dialLost(lostPerTick)
}

func (o *Overlay) onReachChanged() {
	o.table.version++
	o.tellEverybody()
	o.cells.searchSoon()
}

func (o *Overlay) onFound(addr netip.AddrPort, doubtful bool) {
	if doubtful {
		o.dialer.addressBook.addIfFew(addr)
	} else {
		o.dialer.addressBook.add(addr)
	}
}

func (o *Overlay) onReferralFailed(addr netip.AddrPort) { o.dialer.keepReferral(addr) }

func (o *Overlay) onTwinDialed() { o.twin.until = o.env.Now() + twinFor }

func (o *Overlay) onLostFound(c *contact) {
	if o.lookAround() || !o.join.located {
		o.enterThrough(c)
	}
}
