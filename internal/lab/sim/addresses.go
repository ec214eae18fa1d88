package sim

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain"
)

// directory is where the nodes are between two moves. It implements link.Directory, and never changes once it is made.
type directory struct {
	addresses []netip.AddrPort
	indexes   map[netip.AddrPort]int
}

func privateAddress(node int) netip.AddrPort {
	n := node + 1
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 7400)
}

func newDirectory(nodes int, addressOf func(node int) netip.AddrPort) (*directory, error) {
	d := &directory{indexes: map[netip.AddrPort]int{}}
	for i := range nodes {
		address := addressOf(i)
		if other, taken := d.indexes[address]; taken {
			return nil, fmt.Errorf("nodes %d and %d both have the address %s", other, i, address)
		}
		d.addresses = append(d.addresses, address)
		d.indexes[address] = i
	}
	return d, nil
}

func (d *directory) Address(node int) netip.AddrPort { return d.addresses[node] }

func (d *directory) Node(address netip.AddrPort) (node int, known bool) {
	node, known = d.indexes[address]
	return node, known
}

// after returns the directory in which one node has moved to an unused address, or each of several to that of the next.
func (d *directory) after(moved []int, unused netip.AddrPort) *directory {
	next := &directory{addresses: slices.Clone(d.addresses), indexes: map[netip.AddrPort]int{}}
	for nth, node := range moved {
		next.addresses[node] = d.addresses[moved[(nth+1)%len(moved)]]
	}
	if len(moved) == 1 {
		next.addresses[moved[0]] = unused
	}
	for node, address := range next.addresses {
		next.indexes[address] = node
	}
	return next
}

// noteMove takes the directory in which some nodes have moved.
func (h *host) noteMove(moved []int, next *directory) {
	h.directory, h.lastAddress = next, netip.AddrPort{}
	for _, node := range moved {
		h.port.Forget(h.now, node)
	}
	if h.process != nil {
		h.process.listener.NoteMove()
	}
}

// resolve looks up the bootstrap names that the process has no answer for, and returns the list.
func (p *process) resolve() []chain.BootstrapName {
	h := p.host
	p.unresolved = slices.DeleteFunc(p.unresolved, func(node int) bool { return !slices.Contains(h.state.Unresolved, node) })
	names := make([]chain.BootstrapName, len(h.world.bootstrap))
	for i, node := range h.world.bootstrap {
		address := []netip.AddrPort{h.directory.Address(node)}
		switch {
		case slices.Contains(p.unresolved, node):
		case node == h.index:
			names[i].Own = address
		default:
			names[i].Others = address
		}
	}
	return names
}

// resolveAgain tells the core of the names that have begun to resolve.
func (p *process) resolveAgain() {
	before := len(p.unresolved)
	names := p.resolve()
	if len(p.unresolved) < before {
		p.do(func() {
			p.sentries = names
			p.core.SetBootstrap(names)
		})
	}
}
