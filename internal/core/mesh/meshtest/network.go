// Package meshtest runs real meshes on a network in memory and in virtual time, for the tests of services.
package meshtest

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/bandwidth"
	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// OneWay is the delay between any two nodes.
const OneWay = 20 * time.Millisecond

// Network is some nodes, of which the first is the bootstrap node.
type Network struct {
	envtest.Clock
	paths *nettest.Network
	nodes []*Node
}

// Node is one host.
type Node struct {
	*mesh.Mesh
	Env *env.Env
	Key ident.Key

	network  *Network
	addr     netip.AddrPort
	private  ed25519.PrivateKey
	register func(*Node)
	host     nettest.Host
}

// New returns a network with no nodes.
func New() *Network {
	paths := nettest.New(time.Hour)
	return &Network{Clock: paths.Clock, paths: paths}
}

// Add starts a node. register is called at each of its starts, to register its services.
func (w *Network) Add(register func(*Node)) *Node {
	seed := w.seed()
	n := &Node{network: w, addr: address(len(w.nodes)), private: ed25519.NewKeyFromSeed(seed[:]), register: register}
	n.Key = ident.KeyOf(n.private)
	w.nodes = append(w.nodes, n)
	n.Restart()
	return n
}

func (w *Network) seed() (seed [32]byte) {
	_, _ = w.Entropy.Read(seed[:]) // it never fails
	return seed
}

func address(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), 1}), 7000)
}

// Restart replaces the node's process, as after a crash.
func (n *Node) Restart() {
	n.Env = n.host.Boot(n.network.paths, nettest.Process{Seed: n.network.seed(), Flush: func() env.Time { return n.Flush() }})
	n.Mesh = mesh.New(mesh.Config{
		Env: n.Env, Key: n.private, Network: "test", Crypto: session.Noise(),
		Listen: n.addr, Bootstrap: []netip.AddrPort{address(0)}, Send: n.send,
	})
	n.register(n)
	n.Do(func() { n.Start(bandwidth.NoTraffic()) })
}

// Suspend stops the node for a time. What is sent to it meanwhile is lost.
func (n *Node) Suspend(d time.Duration) {
	n.host.Paused = true
	n.network.After(d, func() {
		n.host.Paused = false
		n.Do(func() {})
	})
}

// Do calls f in one turn of the node's event loop, unless the node is suspended.
func (n *Node) Do(f func()) { n.host.Turn(f) }

// Peer returns another node as this one's peer, or nil if they have no session.
func (n *Node) Peer(other *Node) (found *peer.Peer) {
	n.Overlay.EachPeer(func(p *peer.Peer) {
		if p.Key == other.Key {
			found = p
		}
	})
	return found
}

func (n *Node) send(d wire.Datagram) {
	for _, to := range n.network.nodes {
		if to.addr == d.Addr {
			arrived := wire.Datagram{Addr: n.addr, Size: d.Size, Bytes: bytes.Clone(d.Bytes)}
			n.network.paths.Carry(OneWay, false, func() { to.Do(func() { to.Receive(arrived) }) })
		}
	}
}
