package overlay

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A node that the network file lists as trusted has places for the callers that keep a session with it. Those
// sessions do not count towards maxSessions, and are never closed for room. A caller that gets no place is like any peer.
const (
	maxCallers = 16_384
	// subnetCallers is one public subnet's places. With fewer, a flood that comes first needs more subnets to take them all.
	subnetCallers = 32
	// A caller has repeated a poll by about stalePoll. Longer answers more polls twice while the node lags.
	stalePoll = 500 * time.Millisecond
)

// callers counts the places that are taken.
type callers struct {
	served   bool // this node is listed
	count    int
	bySubnet map[session.Subnet]int
}

// place is what a contact has of the callers' places. Its subnet is the one that it was counted under.
type place struct {
	taken  bool
	subnet session.Subnet
}

func (o *Overlay) serveCallers(served bool) {
	if served == o.callers.served {
		return
	}
	o.transport.sessions.RationCrowd(served)
	if o.callers.served = served; o.callers.bySubnet == nil {
		o.callers.bySubnet = map[session.Subnet]int{}
	}
	for _, c := range o.roster.items {
		o.callers.revise(c)
	}
}

// revise gives a contact a place if it keeps the session and one is free, and takes it back when it no longer does.
func (cs *callers) revise(c *contact) {
	switch due := cs.served && c.flags.Has(wire.Keep); {
	case !due:
		cs.release(c)
	case !c.place.taken && cs.count < maxCallers && (c.subnet == 0 || cs.bySubnet[c.subnet] < subnetCallers):
		c.place = place{true, c.subnet}
		cs.count++
		cs.bySubnet[c.subnet]++
	}
}

func (cs *callers) release(c *contact) {
	if !c.place.taken {
		return
	}
	cs.count--
	if cs.bySubnet[c.place.subnet]--; cs.bySubnet[c.place.subnet] == 0 {
		delete(cs.bySubnet, c.place.subnet)
	}
	c.place = place{}
}

// OnlyCalls reports whether a peer has a caller's place, is in no part of the table, and cannot be dialed.
// Nothing but its own questions depends on such a peer, and a listed node has thousands.
func (o *Overlay) OnlyCalls(p *peer.Peer) bool {
	c := contactOf(p)
	return c.place.taken && !c.chosen && !c.dialable() && !c.listed
}

// named reports whether the operator has named a key, as a private peer or a trusted node.
func (o *Overlay) named(key ident.Key) bool {
	return slices.Contains(o.privateKeys, key) || o.trustedNode(key) != nil
}

// protected reports whether a session is never closed for room.
func (o *Overlay) protected(c *contact) bool {
	return c.chosen || c.place.taken || o.private(c) || o.trustedNode(c.Key) != nil
}

// Sheds reports whether a listed node leaves a caller's poll unanswered, since that has waited so long on this host.
// Every confirmation depends on the node's own blocks and receipts, which would otherwise wait behind thousands of those.
func (o *Overlay) Sheds(from *peer.Peer, m wire.Message, waited time.Duration) bool {
	if waited < stalePoll || !o.callers.served {
		return false
	}
	if c := contactOf(from); c.chosen || c.listed || o.trustedNode(c.Key) != nil {
		return false
	}
	switch m := m.(type) {
	case *wire.Digest, *wire.Hint, *wire.VoteTally, *wire.VoteCensusWant:
		return true
	case *wire.AskWord:
		return !m.Kind.Confirms()
	}
	return false
}
