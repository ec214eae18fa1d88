package overlay

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/standin"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	natTimeout = 30 * time.Second
	asidePort  = 50_000
)

// testNet is a network in memory and in virtual time, with delay, loss, NAT and partitions.
type testNet struct {
	*nettest.Network
	t         testing.TB
	crypto    session.Crypto
	nodes     []*testNode
	byAddr    map[netip.AddrPort]*testNode
	bootstrap []netip.AddrPort
	asides    bool // nodes can send from new ports, which few NATs let in
	// staleMappings has a router answer a new caller through the mapping that a dial-back to it has made.
	staleMappings bool
	tap           func(from *testNode, d wire.Datagram)
	blocked       func(from, to *testNode) bool
	lastSent      map[[2]netip.AddrPort]env.Time // by nodes behind NAT
}

type testNode struct {
	*Overlay
	nettest.Host
	net        *testNet
	private    ed25519.PrivateKey
	id         ident.ID
	addr       netip.AddrPort
	six        netip.AddrPort // its IPv6 address, if it has one besides
	nat        bool
	hard       bool                              // its NAT shows each peer another port
	anyPort    bool                              // its NAT filters by address alone, so it lets in every port of a host that was sent to
	portToPort bool                              // its firewall lets in only the ports that nodes listen on
	forwarded  netip.AddrPort                    // an outside address that its NAT lets anybody through
	outside    map[netip.AddrPort]netip.AddrPort // the address that each peer knows it by, where that is not addr
	configure  func(*Config)
	region     int
	upMbit     float64
	queue      []func() (wire.Datagram, bool)
	packets    int
	keepalives int
	pings      int
	waiting    map[*peer.Peer][]func() wire.Message // to be piggybacked
	bytes      int
}

func newNet(t testing.TB) *testNet {
	paths := nettest.New(time.Hour)
	paths.Rand = rand.New(rand.NewPCG(*seedFlag, 0))
	return &testNet{
		Network: paths, t: t, crypto: standin.Sessions(),
		byAddr: map[netip.AddrPort]*testNode{}, lastSent: map[[2]netip.AddrPort]env.Time{}, asides: true,
	}
}

func (n *testNet) seed() (seed [32]byte) {
	binary.BigEndian.PutUint64(seed[:], n.Rand.Uint64())
	return seed
}

// add makes a node that is not started yet.
func (n *testNet) add(nat bool) *testNode {
	i := len(n.nodes) + 1
	return n.addAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 7000), nat)
}

func (n *testNet) addAt(addr netip.AddrPort, nat bool) *testNode {
	seed := n.seed()
	node := &testNode{net: n, private: ed25519.NewKeyFromSeed(seed[:]), addr: addr, nat: nat, region: n.Rand.IntN(5)}
	node.outside = map[netip.AddrPort]netip.AddrPort{}
	node.id = ident.KeyOf(node.private).ID()
	node.upMbit = []float64{1000, 250, 100, 20, 20, 10}[n.Rand.IntN(6)]
	n.nodes, n.byAddr[addr] = append(n.nodes, node), node
	return node
}

// found starts bootstrap nodes, each of which is given all their addresses.
func (n *testNet) found(count int) {
	for range count {
		node := n.add(false)
		node.upMbit = 1000
		n.bootstrap = append(n.bootstrap, node.addr)
	}
	for _, node := range n.nodes {
		node.start()
	}
}

// grow starts nodes evenly over a time, 28% of them behind NAT.
func (n *testNet) grow(count int, over time.Duration) {
	for range count {
		n.add(n.Rand.Float64() < 0.28).start()
		n.run(over / time.Duration(count))
	}
}

func (node *testNode) start(remembered ...netip.AddrPort) *testNode {
	n := node.net
	closed := map[*peer.Peer]bool{}
	config := Config{
		Env: node.Boot(n.Network, nettest.Process{Seed: n.seed(), Flush: node.sendQueued}),
		Key: node.private, Network: "test", Crypto: n.crypto, Uplink: node, Bootstrap: n.bootstrap, Remembered: remembered, Listen: node.addr,
		SendAside: func(d wire.Datagram) {
			if to := n.byAddr[d.Addr]; n.asides && to != nil && !to.portToPort && (!to.nat || to.anyPort) {
				n.carryFrom(node, netip.AddrPortFrom(node.addrFor(d.Addr).Addr(), asidePort), d)
			}
		},
		Closed: func(p *peer.Peer) {
			if closed[p] || !p.Gone {
				n.t.Fatal("a peer was closed twice, or is not gone")
			}
			closed[p] = true
		},
	}
	if node.configure != nil {
		node.configure(&config)
	}
	config.Asker = ask.New(config.Env)
	node.Overlay = New(config)
	node.flush()
	return node
}

func (node *testNode) resume() {
	node.Paused = false
	node.flush()
}

func (node *testNode) Send(to *peer.Peer, _ wire.Class, m wire.Message) bool {
	if m.Type() == wire.TypeKeepalive {
		node.keepalives++
	} else if m.Type() == wire.TypePing {
		node.pings++
	}
	node.queue = append(node.queue, func() (wire.Datagram, bool) { return node.Seal(to, m, nil) })
	return true
}

// Piggyback waits its time out, unless a test calls carry: the overlay's tests have no other traffic.
func (node *testNode) Piggyback(to *peer.Peer, within time.Duration, compose func() wire.Message) {
	if node.waiting == nil {
		node.waiting = map[*peer.Peer][]func() wire.Message{}
	}
	node.waiting[to] = append(node.waiting[to], compose)
	node.env.After(within, func() { node.carry(to) })
}

// carry sends what waits for a datagram to a peer.
func (node *testNode) carry(to *peer.Peer) {
	waiting := node.waiting[to]
	delete(node.waiting, to)
	for _, compose := range waiting {
		if m := compose(); m != nil {
			node.Send(to, wire.Control, m)
		}
	}
}

func (node *testNode) SendRaw(d wire.Datagram) bool {
	node.queue = append(node.queue, func() (wire.Datagram, bool) { return d, true })
	return true
}

func (*testNode) Queue(uplink.Run) bool         { panic("the overlay sends no runs") }
func (*testNode) Withdraw(block.Ref)            {}
func (*testNode) Backlog(wire.Class) int        { return 0 }
func (node *testNode) Sustained() float64       { up, _ := node.Rates(); return up }
func (*testNode) Congestion() uplink.Congestion { return uplink.Congestion{} }

func (*testNode) FlowRate(*peer.Peer) float64 { panic("the overlay sends no blocks") }

func (node *testNode) Rates() (up, down float64) { return node.upMbit * wire.Mbit, 1000 * wire.Mbit }

func (*testNode) Reply(*peer.Peer, wire.Message) { panic("the overlay has budgets of its own") }

func (node *testNode) flush() { node.Turn(func() {}) }

// sendQueued ends a turn. The overlay's tests leave the uplink unpaced.
func (node *testNode) sendQueued() env.Time {
	n := node.net
	node.env.FireTimers()
	for i := 0; i < len(node.queue); i++ {
		if d, ok := node.queue[i](); ok {
			n.carry(node, d)
		}
	}
	clear(node.queue)
	node.queue = node.queue[:0]
	return node.env.Deadline()
}

func oneWay(a, b *testNode) time.Duration {
	return time.Duration(10+35*max(a.region-b.region, b.region-a.region)) * time.Millisecond
}

func (n *testNet) carry(from *testNode, d wire.Datagram) {
	n.carryFrom(from, from.sourceFor(d.Addr), d)
}

func (n *testNet) carryFrom(from *testNode, source netip.AddrPort, d wire.Datagram) {
	from.packets++
	from.bytes += d.Size + wire.IPOverhead
	if n.tap != nil {
		n.tap(from, d)
	}
	called := d.Addr
	if from.nat {
		n.lastSent[[2]netip.AddrPort{source, called}] = n.Clock.Now()
	}
	if to := n.byAddr[called]; to != nil {
		d.Addr = source
		n.Carry(oneWay(from, to), n.blocked != nil && n.blocked(from, to), func() { to.receive(d, called) })
	}
}

// addrFor returns the node's address in the family of another.
func (node *testNode) addrFor(to netip.AddrPort) netip.AddrPort {
	if node.six.IsValid() && to.Addr().Is6() {
		return node.six
	}
	return node.addr
}

func (node *testNode) sourceFor(to netip.AddrPort) netip.AddrPort {
	if own := node.addrFor(to); own != node.addr {
		return own
	}
	if node.hard && !node.outside[to].IsValid() {
		node.outside[to] = netip.AddrPortFrom(node.addr.Addr(), uint16(20_000+len(node.outside)))
		node.net.byAddr[node.outside[to]] = node
	}
	return cmp.Or(node.outside[to], node.addr)
}

// forward opens an outside address to anybody.
func (node *testNode) forward(addr netip.AddrPort) *testNode {
	node.forwarded, node.net.byAddr[addr] = addr, node
	return node
}

func (n *testNet) run(d time.Duration) { n.Clock.Run(d) }

func (node *testNode) receive(d wire.Datagram, called netip.AddrPort) {
	n := node.net
	mapped := func(own netip.AddrPort) bool {
		return n.Clock.Now()-n.lastSent[[2]netip.AddrPort{own, d.Addr}] <= natTimeout
	}
	if !node.Running() || node.nat && !mapped(called) && called != node.forwarded && (!node.anyPort || d.Addr.Port() != asidePort) {
		return
	}
	// A router answers a new caller from the address that it called, even if a dial-back has just gone to it.
	if called == node.forwarded && (!n.staleMappings && node.roster.byAddr[d.Addr] == nil || !mapped(cmp.Or(node.outside[d.Addr], node.addr))) {
		node.outside[d.Addr] = called
	}
	node.Turn(func() {
		if from, contents := node.Open(d); contents != nil {
			node.Handle(from, contents.Messages[0])
		}
	})
}

func (n *testNet) running() []*testNode {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(node *testNode) bool { return !node.Running() })
}

// pick returns a random share of the running nodes.
func (n *testNet) pick(share float64) []*testNode {
	nodes := n.running()
	n.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:int(share*float64(len(nodes)))]
}

func (node *testNode) peerFor(other *testNode) *peer.Peer { return node.table.get(other.id.Top()) }
