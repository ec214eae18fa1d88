package overlay

import "github.com/larkcast/larkcast/internal/proto/wire"

// A guest has this node in one of its cells, and is not in this node's table. The fastest nodes would have most of the
// network for guests, so they have places for them. A guest with no place is told that the node is Crowded, and leaves
// once it has found another contact. No session is closed for this, so one that has no other choice stays.

// maxGuests is the number of places. Fewer move work to slower nodes.
const maxGuests = 256

// reviseGuest gives a contact a place if it needs one and one is free, and takes it back when it no longer does.
func (o *Overlay) reviseGuest(c *contact) {
	due := !c.Gone && c.flags.Has(wire.Keep) && !o.protected(c) && o.self.Shared(c.ID) < int(c.Depth)-1
	switch {
	case c.guest && !due:
		c.guest = false
		o.guests--
	case !c.guest && due && o.guests < maxGuests:
		c.guest = true
		o.guests++
	}
}

// crowdedFor reports whether to ask a contact to prefer other nodes. Neighbours are told too, since they name this one to strangers.
func (o *Overlay) crowdedFor(c *contact) bool {
	placed := c.guest || o.protected(c) && o.self.Shared(c.ID) < o.table.wide
	return o.guests >= maxGuests && !placed || len(o.roster.items) > crowdedSessions
}
