package plan

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/network"
)

// Trust has the network file list some nodes as trusted, which makes them bootstrap nodes too. They must be reachable.
func (p *Plan) Trust(nodes ...int) {
	for _, i := range nodes {
		p.Nodes[i].Trusted, p.Nodes[i].Bootstrap = true, true
	}
}

// Trusted returns the indexes of the trusted nodes.
func (p *Plan) Trusted() []int { return p.Select(func(n *Node) bool { return n.Trusted }) }

// TrustedConfirmations returns how many trusted nodes must be among the replicas of a block that a node publishes.
func (p *Plan) TrustedConfirmations(node int) int {
	others := slices.DeleteFunc(p.Trusted(), func(i int) bool { return i == node })
	return min(2, len(others), p.Confirmations())
}

// TrustedList returns the network file's list, given where each node is reached.
func (p *Plan) TrustedList(address func(node int) netip.AddrPort) (list []network.Trusted) {
	for _, i := range p.Trusted() {
		list = append(list, network.Trusted{Key: p.Nodes[i].Key, Address: address(i).String()})
	}
	slices.SortFunc(list, func(a, b network.Trusted) int { return a.Key.Compare(b.Key) })
	return list
}

// chooseTrusted takes the bootstrap nodes first, and then those with the fastest uplinks. It leaves a node to produce.
func (b builder) chooseTrusted() {
	nodes := b.Select(func(n *Node) bool { return !n.Bootstrap })
	slices.SortStableFunc(nodes, func(i, j int) int {
		return cmp.Compare(b.Classes[b.Nodes[j].Class].UpMbit, b.Classes[b.Nodes[i].Class].UpMbit)
	})
	b.Trust(append(b.Bootstrap(), nodes...)[:min(b.s.Trusted, len(b.Nodes)-1)]...)
}
