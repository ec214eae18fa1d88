package peers

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// This file counts the bootstrap nodes, which stand for the network while a node remembers nobody.

// BootstrapName is one entry of the bootstrap list, as it last resolved. One that did not resolve has no address.
type BootstrapName struct {
	Own    []netip.AddrPort // the addresses that are known to be this node's
	Others []netip.AddrPort
}

// BootstrapAt returns a name for each of some other nodes' addresses.
func BootstrapAt(addrs ...netip.AddrPort) []BootstrapName {
	var names []BootstrapName
	for _, addr := range addrs {
		names = append(names, BootstrapName{Others: []netip.AddrPort{addr}})
	}
	return names
}

// bootstrapHosts is the addresses of one or more names, each with the key of the node there, or zero if that is unknown.
type bootstrapHosts map[netip.AddrPort]ident.Key

// sharesAddress reports whether two sets have an address in common.
func (h bootstrapHosts) sharesAddress(other bootstrapHosts) bool {
	for addr := range h {
		if _, shared := other[addr]; shared {
			return true
		}
	}
	return false
}

// sharesNode reports whether some node is known to be in both of two sets.
func (h bootstrapHosts) sharesNode(other bootstrapHosts) bool {
	keys := other.keys()
	for _, key := range h {
		if keys[key] {
			return true
		}
	}
	return false
}

// keys returns the nodes that are known to be at the addresses.
func (h bootstrapHosts) keys() map[ident.Key]bool {
	keys := map[ident.Key]bool{}
	for _, key := range h {
		keys[key] = true
	}
	delete(keys, ident.Key{})
	return keys
}

// size returns how many nodes the addresses stand for. A node may have an address of each family, of which
// only one is in reach. A name that does not resolve is a node too.
func (h bootstrapHosts) size() int {
	families := map[bool]bootstrapHosts{true: {}, false: {}}
	unknown := map[bool]int{}
	for addr, key := range h {
		family := addr.Addr().Is4()
		families[family][addr] = key
		unknown[family] += log.One(key == ident.Key{})
	}
	size := max(1, len(h.keys()))
	for family, hosts := range families {
		size = max(size, len(hosts.keys())+unknown[family])
	}
	return size
}

// mergeHosts returns some sets, with those that share something joined into one.
func mergeHosts(sets []bootstrapHosts, share func(a, b bootstrapHosts) bool) []bootstrapHosts {
	var all []bootstrapHosts
	for _, set := range sets {
		hosts := maps.Clone(set)
		all = slices.DeleteFunc(all, func(earlier bootstrapHosts) bool {
			shared := share(hosts, earlier)
			if shared {
				maps.Copy(hosts, earlier)
			}
			return shared
		})
		all = append(all, hosts)
	}
	return all
}

// bootstrapEntries returns who is behind each bootstrap name. Names that share an address are merged.
func (mem *Memory) bootstrapEntries() []bootstrapHosts {
	others := bootstrapHosts{}
	mem.node.Table.Bootstrap(func(addr netip.AddrPort, p *peer.Peer) { others[addr] = mem.keyAt(addr, p) })
	var all []bootstrapHosts
	for _, name := range mem.bootstrap {
		hosts := bootstrapHosts{}
		for _, addr := range slices.Concat(name.Own, name.Others) {
			addr = wire.Canonical(addr)
			key, isOther := others[addr]
			if !isOther || key == (ident.Key{}) && mem.node.Table.IsOwn(addr) {
				key = mem.node.Self
			}
			hosts[addr] = key
		}
		all = append(all, hosts)
	}
	return mergeHosts(all, bootstrapHosts.sharesAddress)
}

// bootstrapHosts is bootstrapEntries, with those merged too that are known to share a node.
func (mem *Memory) bootstrapHosts() []bootstrapHosts {
	return mergeHosts(mem.bootstrapEntries(), bootstrapHosts.sharesNode)
}

// keyAt returns the key of the node at an address, given the peer there if its session lasts. Zero is unknown.
func (mem *Memory) keyAt(addr netip.AddrPort, p *peer.Peer) ident.Key {
	if p != nil {
		return p.Key
	}
	for _, r := range slices.Backward(mem.heads.Rows()) {
		if r.Peer.Addr == addr {
			return r.Peer.Key
		}
	}
	return ident.Key{}
}

// mostBootstrap reports whether the rows and the node itself are most of the bootstrap list, if there is one.
//
// They must have most of its entries. All nodes count those alike, whomever they have met, so any two such majorities meet.
//
// They must be most of its nodes too, since one node may have several entries. An entry that is silent, or of an IP family
// that the node cannot use, may be the second address of a node that has answered. It may also be a node of its own, so it
// counts as one. But a silent node with an entry in each family then counts twice, so a majority in both families will do.
//
// A name's two families may lead to different machines. Only a network with trusted nodes allows for that: it has them for a quorum
// if one of the addresses is dead.
func (mem *Memory) mostBootstrap(has func(*Row) bool) bool {
	size := bootstrapHosts.size
	if len(mem.node.Trust.Listed()) > 0 {
		size = bootstrapHosts.mostSize
	}
	mostOf := func(sets []bootstrapHosts) bool {
		all, answered := 0, 0
		for _, hosts := range sets {
			all += size(hosts)
			for key := range hosts.keys() {
				answered += log.One(key == mem.node.Self || mem.heads.Count(func(r *Row) bool { return r.Peer.Key == key && has(r) }) > 0)
			}
		}
		return all == 0 || quorum.OverHalf(answered, all)
	}
	nodes := mem.bootstrapHosts()
	mostNodes := mostOf(nodes) || mostOf(ofFamily(nodes, netip.Addr.Is4)) && mostOf(ofFamily(nodes, netip.Addr.Is6))
	return mostNodes && mostOf(mem.bootstrapEntries())
}

// mostSize returns how many nodes the addresses stand for if no two lead to the same one, unless that is known.
func (h bootstrapHosts) mostSize() int {
	size := len(h.keys())
	for _, key := range h {
		size += log.One(key == ident.Key{})
	}
	return max(1, size)
}

// ofFamily returns the sets that may have an address of a family.
func ofFamily(sets []bootstrapHosts, inFamily func(netip.Addr) bool) []bootstrapHosts {
	return slices.DeleteFunc(slices.Clone(sets), func(h bootstrapHosts) bool { return !h.mayHave(inFamily) })
}

// mayHave reports whether one of the addresses is of a family. A name that does not resolve may have any.
func (h bootstrapHosts) mayHave(inFamily func(netip.Addr) bool) bool {
	for addr := range h {
		if inFamily(addr.Addr()) {
			return true
		}
	}
	return len(h) == 0
}

// NoOtherBootstrap reports whether no bootstrap node but this one is configured.
func (mem *Memory) NoOtherBootstrap() bool {
	return !slices.ContainsFunc(mem.bootstrapHosts(), func(hosts bootstrapHosts) bool { return hosts.size() > 1 || !hosts.keys()[mem.node.Self] })
}

// includesBootstrap reports whether a bootstrap node is among some rows.
func (mem *Memory) includesBootstrap(has func(*Row) bool) (included bool) {
	mem.node.Table.Bootstrap(func(_ netip.AddrPort, p *peer.Peer) {
		included = included || p != nil && mem.heads.AnyOf(p.Key, has)
	})
	return included
}

// hasBootstrapNear reports whether a bootstrap address is in the subnet of another address.
func (mem *Memory) hasBootstrapNear(addr netip.AddrPort) bool {
	near := func(listed netip.AddrPort) bool { return session.AnySubnetOf(listed) == session.AnySubnetOf(addr) }
	return slices.ContainsFunc(mem.bootstrap, func(name BootstrapName) bool {
		return slices.ContainsFunc(name.Own, near) || slices.ContainsFunc(name.Others, near)
	})
}

// IsBootstrapNode reports whether one of the bootstrap addresses is this node's.
func (mem *Memory) IsBootstrapNode() bool {
	return slices.ContainsFunc(mem.bootstrapHosts(), func(hosts bootstrapHosts) bool { return hosts.keys()[mem.node.Self] })
}

// Bootstrap returns the bootstrap list.
func (mem *Memory) Bootstrap() []BootstrapName { return mem.bootstrap }

// SetBootstrap replaces the bootstrap list.
func (mem *Memory) SetBootstrap(names []BootstrapName) { mem.bootstrap = names }
