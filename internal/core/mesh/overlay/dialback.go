package overlay

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// dialBackPeers is how many peers are asked to dial back for one Check.
	dialBackPeers = 4
	// scarce is the number of suitable peers below which less suitable ones must do.
	scarce = 8
	// checkCost is what a Check takes from a peer's allowance of requests.
	checkCost = 5
	// asidesPerSecond limits the dial-backs from new ports, over all peers. Each costs a socket.
	asidesPerSecond = 50
)

// onCheck helps a peer to find out whether it is behind NAT.
func (o *Overlay) onCheck(from *contact, m *wire.Check) {
	if !o.afford(from, checkCost) {
		return
	}
	addr := from.dialAddr()
	if m.Port != 0 && !from.advertised.proven {
		addr = netip.AddrPortFrom(addr.Addr(), m.Port)
	}
	// In a small network there may be no stranger to ask, and one that seems so may have been let in by an old mapping.
	if o.reach.asides.Take(o.env.Now(), 1, asidesPerSecond, 2*asidesPerSecond) {
		o.sessions.DialBackAside(addr)
	}
	// If the asker has just restarted, only a peer that has not can tell whether it is a stranger to it.
	now, old := o.env.Now(), 0
	young := func(c *contact) bool { return now-c.opened < min(youngFor, (now-o.join.started)/2) }
	for _, c := range o.roster.items {
		if !young(c) {
			old++
		}
	}
	onlyOld := young(from) && old >= scarce
	unreachable := dialBackPeers / 2
	if !from.Reachable && young(from) {
		unreachable = 1
	}
	var asked [dialBackPeers]*contact
	suitable := func(c *contact) bool {
		return c != from && !c.Suspect() && !c.flags.Has(wire.Private) && (!onlyOld || !young(c)) && !slices.Contains(asked[:], c) &&
			usable(addr, c.Addr) && !slices.Contains(c.Links, from.Tag())
	}
	spared := o.sparedFromDialingBack(suitable)
	able := func(c *contact) bool { return c != spared && suitable(c) }
	for i := range asked {
		// Reachable nodes give the best proof. Those behind NAT are the least likely to have a session.
		asked[i] = o.randomContact(func(c *contact) bool { return c.Reachable == (i >= unreachable) && able(c) })
		if asked[i] == nil {
			asked[i] = o.randomContact(able)
		}
		if asked[i] != nil {
			o.send(asked[i], &wire.DialBack{Top: from.ID.Top(), Addr: addr})
		}
	}
}

// sparedFromDialingBack returns one of some peers that is not to be asked, or nil. Of two nodes, only the one that is
// called first gets proof from the other. So in a small network the oldest peer that lacks proof is left to be called.
func (o *Overlay) sparedFromDialingBack(suitable func(*contact) bool) (spared *contact) {
	if o.table.depth > 0 {
		return nil
	}
	count := 0
	for _, c := range o.roster.items {
		if !suitable(c) {
			continue
		}
		count++
		if c.flags.Has(wire.Undecided) && (spared == nil || c.opened < spared.opened) {
			spared = c
		}
	}
	if count < 2 {
		return nil
	}
	return spared
}

func (o *Overlay) onDialBack(from *contact, m *wire.DialBack) {
	if !o.afford(from, 1) || !meaningful(m.Addr, from.Addr) || o.roster.get(m.Top) != nil || o.roster.byAddr[m.Addr] != nil ||
		o.behindSentries {
		return
	}
	// Behind NAT, this node does not see who has sent to it, so it cannot be sure to be a stranger. It
	// vouches only where reachable nodes are scarce.
	_, reachable := o.digest(ident.Subtree{})
	if o.sessions.DialBack(m.Addr, o.Reachable() || reachable < scarce) {
		o.send(from, &wire.DialedBack{Top: m.Top})
	}
}

func (o *Overlay) onDialedBack(from *contact, m *wire.DialedBack) {
	if c := o.roster.get(m.Top); c != nil && c != from {
		if o.afford(from, 1) {
			o.send(c, m)
		}
	} else if check := &o.reach.check; slices.Contains(check.asked, from) {
		check.reported = min(check.reported+1, dialBackPeers*len(check.asked))
	}
}
