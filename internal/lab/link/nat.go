package link

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A NAT admits a packet only from an address and port that its node has sent to lately. An ordinary one
// shows every peer the node's own address. A hard one has an outside address of its own, and on it another
// port for each peer, so what one peer sees is of no use to another.

// The outside addresses of hard NATs are the node's index within one of these ranges, whichever is as
// widely valid as the node's own address. No real packet is ever sent to them.
var (
	loopbackOutside = netip.MustParsePrefix("127.64.0.0/10")
	privateOutside  = netip.MustParsePrefix("100.64.0.0/10")
	publicOutside   = netip.MustParsePrefix("25.0.0.0/10")
)

const (
	outsideIndexMask = 1<<22 - 1
	firstOutsidePort = 1024
)

// Directory knows the address that each node of a run listens on.
type Directory interface {
	Address(node int) netip.AddrPort
	Node(netip.AddrPort) (node int, known bool)
}

// Source returns the address from which one node's packets reach another.
func (t *Topology) Source(d Directory, from, to int) netip.AddrPort {
	own := d.Address(from)
	if place := t.Places[from]; !place.NAT || !place.HardNAT {
		return own
	}
	outside := publicOutside
	if own.Addr().IsLoopback() {
		outside = loopbackOutside
	} else if own.Addr().IsPrivate() {
		outside = privateOutside
	}
	ip := outside.Addr().As4()
	binary.BigEndian.PutUint32(ip[:], binary.BigEndian.Uint32(ip[:])|uint32(from))
	var ports rand.PCG
	ports.Seed(t.Seed, uint64(from)<<32|uint64(to))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(firstOutsidePort+ports.Uint64()%(1<<16-firstOutsidePort)))
}

// Destination is where a packet goes.
type Destination struct {
	Node int
	// Unmapped says that the node's NAT has not given this address to the sender.
	Unmapped bool
}

// Route returns where a node's packet to an address goes, if the address is in the run.
func (t *Topology) Route(d Directory, from int, to netip.AddrPort) (Destination, bool) {
	node, known := d.Node(to)
	if ip := to.Addr(); !known && (loopbackOutside.Contains(ip) || privateOutside.Contains(ip) || publicOutside.Contains(ip)) {
		node = int(binary.BigEndian.Uint32(ip.AsSlice()) & outsideIndexMask)
		known = node < len(t.Places) && t.Places[node].HardNAT
	}
	if !known {
		return Destination{}, false
	}
	return Destination{Node: node, Unmapped: t.Source(d, node, from) != to}, true
}

// Finder returns a function that names the node which one node sees at an address.
func (t *Topology) Finder(d Directory, from int) func(netip.AddrPort) (node int, known bool) {
	return func(address netip.AddrPort) (int, bool) {
		destination, known := t.Route(d, from, wire.Plain(address))
		return destination.Node, known
	}
}
