package overlay

import (
	"net/netip"
	"slices"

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
func (r *reachability) onCheck(from *contact, m *wire.Check) {
	if from.TCPCaller() || from.flags.Has(wire.Private) || !r.transport.afford(from, checkCost) {
		return
	}
	addr := from.dialAddr()
	if m.Port != 0 && !from.advertised.proven {
		addr = netip.AddrPortFrom(addr.Addr(), m.Port)
	}
	// In a small network there may be no stranger to ask, and one that seems so may have been let in by an old mapping.
	if r.affordAside() {
		r.transport.sessions.DialBackAside(addr)
	}
	// If the asker has just restarted, only a peer that has not can tell whether it is a stranger to it.
	now, old := r.env.Now(), 0
	young := func(c *contact) bool { return now-c.opened < min(youngFor, (now-r.started)/2) }
	for _, c := range r.roster.items {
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
		return c != from && !c.Suspect() && !c.TCPCaller() && !c.mayHide() && (!onlyOld || !young(c)) && !slices.Contains(asked[:], c) &&
			usable(addr, c.Addr) && !slices.Contains(c.Links, from.Tag())
	}
	spared := r.sparedFromDialingBack(suitable)
	able := func(c *contact) bool { return c != spared && suitable(c) }
	for i := range asked {
		// Reachable nodes give the best proof. Those behind NAT are the least likely to have a session.
		asked[i] = r.roster.randomContact(func(c *contact) bool { return c.Reachable == (i >= unreachable) && able(c) })
		if asked[i] == nil {
			asked[i] = r.roster.randomContact(able)
		}
		if asked[i] != nil {
			r.transport.send(asked[i], &wire.DialBack{Top: from.ID.Top(), Addr: addr})
		}
	}
}

func (r *reachability) affordAside() bool {
	return r.asides.Take(r.env.Now(), 1, asidesPerSecond, 2*asidesPerSecond)
}

// sparedFromDialingBack returns one of some peers that is not to be asked, or nil. Of two nodes, only the one that is
// called first gets proof from the other. So in a small network the oldest peer that lacks proof is left to be called.
func (r *reachability) sparedFromDialingBack(suitable func(*contact) bool) (spared *contact) {
	if r.table.depth > 0 {
		return nil
	}
	count := 0
	for _, c := range r.roster.items {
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

func (r *reachability) onDialBack(from *contact, m *wire.DialBack) {
	if !r.transport.afford(from, 1) || !meaningful(m.Addr, from.Addr) || r.roster.visible(m.Top) != nil || r.roster.visibleAt(m.Addr) != nil ||
		r.closed() {
		return
	}
	// The asker may call next. Some routers would answer it through the dial-back's mapping, from an address that it did not call.
	dialBack := r.transport.sessions.DialBack
	if r.sendsFromElsewhere() {
		if dialBack = r.transport.sessions.DialBackUnmapped; !r.affordAside() {
			return
		}
	}
	// Behind NAT, this node does not see who has sent to it, so it cannot be sure to be a stranger. It
	// vouches only where reachable nodes are scarce.
	if dialBack(m.Addr, r.reachable() || r.dialableNodes() < scarce) {
		r.transport.send(from, &wire.DialedBack{Top: m.Top})
	}
}

// dialableNodes counts the dialable nodes that this one knows, itself included.
func (r *reachability) dialableNodes() (count int) {
	if r.dialable() {
		count++
	}
	for _, c := range r.roster.items {
		if c.dialable() {
			count++
		}
	}
	return count
}

func (r *reachability) onDialedBack(from *contact, m *wire.DialedBack) {
	if c := r.roster.visible(m.Top); c != nil && c != from {
		if r.transport.afford(from, 1) {
			r.transport.send(c, m)
		}
	} else if check := &r.check; slices.Contains(check.asked, from) {
		check.reported = min(check.reported+1, dialBackPeers*len(check.asked))
	}
}
