package core

import (
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Hosts has the addresses of some HOST:PORT names. An IP:PORT needs no entry.
type Hosts map[string][]netip.AddrPort

func (h Hosts) addressesOf(name string) []netip.AddrPort {
	if addr, err := netip.ParseAddrPort(name); err == nil {
		return []netip.AddrPort{wire.Canonical(addr)}
	}
	return h[name]
}

// entrances is the nodes that a node has been told of.
type entrances struct {
	self           ident.Key
	behindSentries bool
	bootstrap      []chain.BootstrapName
	listed, own    []network.Trusted
	hosts          Hosts
}

// names returns the bootstrap list with the listed trusted nodes, unless the node is behind sentries.
func (e *entrances) names() []chain.BootstrapName {
	names := slices.Clip(e.bootstrap)
	for _, t := range e.listed {
		switch addrs := e.hosts.addressesOf(t.Address); {
		case e.behindSentries:
		case t.Key == e.self:
			names = append(names, chain.BootstrapName{Own: addrs})
		default:
			names = append(names, chain.BootstrapName{Others: addrs})
		}
	}
	return names
}

// trusted returns each trusted node once. The operator's address for one comes before the file's.
func (e *entrances) trusted() (nodes []overlay.Trusted) {
	for _, t := range e.own {
		if t.Key != e.self {
			nodes = append(nodes, overlay.Trusted{Key: t.Key, Addrs: e.hosts.addressesOf(t.Address), Own: true})
		}
	}
	for _, t := range e.listed {
		if !slices.ContainsFunc(nodes, func(own overlay.Trusted) bool { return own.Key == t.Key }) {
			nodes = append(nodes, overlay.Trusted{Key: t.Key, Addrs: e.hosts.addressesOf(t.Address)})
		}
	}
	return nodes
}

// SetBootstrap replaces the bootstrap list.
func (n *Node) SetBootstrap(names []chain.BootstrapName) { n.SetEntrances(names, n.entrances.hosts) }

// SetEntrances replaces the bootstrap list, and the addresses of the trusted nodes' names.
func (n *Node) SetEntrances(names []chain.BootstrapName, hosts Hosts) {
	n.entrances.bootstrap, n.entrances.hosts = names, hosts
	n.tellEntrances()
}

func (n *Node) tellEntrances() {
	names := n.entrances.names()
	n.Overlay.SetBootstrap(addressesOf(names))
	n.Overlay.SetTrusted(n.entrances.trusted())
	n.Chain.SetBootstrap(names)
	n.noteListed(names)
}
