package chain

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/core/transport/session"
)

// several is how many ready peers stand for the network.
const several = 3

// quorum reports whether some rows stand for the network. It depends on answers alone, never on time.
//
// Ready peers serve a running network. The two majorities start a whole one, since they need no ready peer,
// and the nodes that get ready by them then serve the rest.
func (c *Chain) quorum(has func(*row) bool) bool {
	switch {
	case c.Table.BehindSentries():
		return c.readySubnets(has) > 0
	case c.Network.Confirmations == 0 && c.noOtherBootstrap():
		return true
	case c.readySubnets(has) >= c.readyNeeded():
		return true
	case c.remembersOthers():
		return c.mostRemembered(has)
	case c.PeersLost:
		return false // it is no new node, and cannot tell what most of its peers would be
	default:
		return c.table.count(has) > 0 && c.mostBootstrap(has)
	}
}

// readyNeeded returns how many ready peers make a quorum. A network that needs fewer replicas may have no more.
func (c *Chain) readyNeeded() int {
	if n := c.Network.Confirmations; n > 0 {
		return min(n, several)
	}
	return several
}

// readySubnets counts the ready peers that the node chose, up to several. Those of one public subnet count once.
func (c *Chain) readySubnets(has func(*row) bool) int {
	var subnets []session.Subnet
	for _, r := range c.table.rows {
		if len(subnets) == several {
			break
		}
		if !r.chosen || !r.ready || !has(r) {
			continue
		}
		if subnet := session.SubnetOf(r.peer.Addr); subnet == 0 || !slices.Contains(subnets, subnet) {
			subnets = append(subnets, subnet)
		}
	}
	return len(subnets)
}

// mostRemembered reports whether the rows are over half of the nodes that this one remembers. A reachable
// node is among those that others remember, so it counts itself: any two such majorities then meet.
func (c *Chain) mostRemembered(has func(*row) bool) bool {
	var peers []*peer.Peer
	for _, r := range c.table.rows {
		if r.remembered && has(r) {
			peers = append(peers, r.peer)
		}
	}
	self, all, answered := c.memory.self, 0, 0
	for _, known := range c.memory.others {
		if c.Table.IsOwn(known.Addr) {
			self = true
			continue
		}
		all++
		answered += one(slices.ContainsFunc(peers, func(p *peer.Peer) bool { return isPeer(known, p) }))
	}
	return 2*(answered+one(self)) > all+one(self)
}

// mostBootstrap reports whether the rows and the node itself are over half of the bootstrap addresses, if there
// are any. A name may stand for an address of each family, of which the node can reach only one.
func (c *Chain) mostBootstrap(has func(*row) bool) bool {
	var all, answered [2]int
	own := c.Table.Bootstrap(func(addr netip.AddrPort, p *peer.Peer) {
		family := addr.Addr().BitLen() / 128
		all[family]++
		answered[family] += one(slices.ContainsFunc(c.table.rows, func(r *row) bool {
			return has(r) && (r.peer.Addr == addr || p != nil && r.peer.Key == p.Key)
		}))
	})
	self := one(own || c.Seed)
	most := func(family int) bool { return all[family] > 0 && 2*(answered[family]+self) > all[family]+self }
	return c.noOtherBootstrap() || most(0) || most(1)
}

// noOtherBootstrap reports whether no bootstrap address but the node's own is configured. A name that does
// not resolve gives no address, and still is one.
func (c *Chain) noOtherBootstrap() bool {
	others := false
	own := c.Table.Bootstrap(func(netip.AddrPort, *peer.Peer) { others = true })
	return !others && (own || c.Alone)
}
