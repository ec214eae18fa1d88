package overlay

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node behind sentries has sessions with its bootstrap addresses alone, and claims to be Private. A sentry
// that lists its key makes it a private peer: kept and served, but in no table and named to nobody.

// isSentry reports whether an address is one of this node's sentries.
func (o *Overlay) isSentry(addr netip.AddrPort) bool { return o.dialer.isBootstrap(addr) }

// Passes reports whether a datagram may come in or go out, or counts a drop.
func (o *Overlay) Passes(d *wire.Datagram) bool {
	if !d.TCP && o.transport.allowed == wire.TCP {
		o.env.Count("drop_not_tcp")
		return false
	}
	if o.transport.behindSentries && !o.isSentry(wire.Canonical(d.Addr)) {
		o.env.Count("drop_not_sentry")
		return false
	}
	return true
}

// private reports whether this node is a sentry for the contact.
func (o *Overlay) private(c *contact) bool {
	return c.flags.Has(wire.Private) && c.listed
}

// mayHide reports whether a contact is behind sentries, or might have said so if it had lived longer.
func (c *contact) mayHide() bool { return c.flags.Has(wire.Private) || c.listed }

// visible returns the contact with an ID that a peer has named, or nil. It leaves out those that may hide:
// whatever this node did differently for one of them would confirm a guess.
func (r *roster) visible(top uint64) *contact { return unlessHiding(r.get(top)) }

// visibleAt is visible for an address.
func (r *roster) visibleAt(addr netip.AddrPort) *contact { return unlessHiding(r.byAddr[addr]) }

func unlessHiding(c *contact) *contact {
	if c != nil && c.mayHide() {
		return nil
	}
	return c
}

// pickSentries picks the sentries that have agreed to be this node's.
func (o *Overlay) pickSentries() {
	for _, c := range o.roster.items {
		c.picked = c.flags.Has(wire.Sentry) && o.isSentry(c.Addr)
	}
}

func (o *Overlay) pickPrivatePeers() {
	if len(o.privateKeys) == 0 {
		return
	}
	before := o.table.private
	o.table.private = nil
	for _, c := range o.roster.items {
		if o.private(c) {
			o.table.private = append(o.table.private, &c.Peer)
		}
	}
	if !slices.Equal(before, o.table.private) {
		o.table.version++
	}
}

// SentryAt returns the key of the sentry that was last met at an address, in this run.
func (o *Overlay) SentryAt(addr netip.AddrPort) (key ident.Key, met bool) {
	addr = wire.Canonical(addr)
	if c := o.roster.byAddr[addr]; c != nil {
		return c.Key, true
	}
	for _, s := range o.dialer.seeds {
		if s.addr == addr && s.key != nil {
			return *s.key, true
		}
	}
	return key, false
}
