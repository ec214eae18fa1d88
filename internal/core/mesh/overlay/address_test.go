package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// mustBeDialedAt has a newcomer behind NAT join, which can meet the node only by dialing it.
func mustBeDialedAt(t *testing.T, n *testNet, node *testNode, addr netip.AddrPort) {
	t.Helper()
	newcomer := n.add(true)
	newcomer.hard = true
	newcomer.start()
	n.run(5 * time.Second)
	if p, s := newcomer.peerFor(node), node.Status(); p == nil || p.Addr != addr || s.Reach != ReachOpen || s.Address != addr {
		t.Fatalf("the newcomer has %+v of a node whose status is %+v", p, s)
	}
}

func TestANodeIsDialedWhereItIsToldThatItCanBe(t *testing.T) {
	for _, otherIP := range []bool{false, true} {
		dialForwarded(t, settledNet(t, *nodesFlag), otherIP)
	}
}

func TestWhatCallersByTCPHaveDialedIsNotTheNodesAddress(t *testing.T) {
	n := settledNet(t, 12)
	node := n.nodes[0]
	for _, c := range node.roster.items {
		caller := *c
		caller.TCP, caller.Addr = true, wire.TCPCaller(c.Addr)
		if node.reach.noteObserved(&caller, netip.AddrPortFrom(node.addr.Addr(), 443)); caller.observed.IsValid() {
			t.Fatalf("a caller's report of %v counts", caller.observed)
		}
	}
}

// Timing decides which networks show it.
func TestANodeIsDialedAtItsForwardedPortThoughItsRouterAnswersFromAnother(t *testing.T) {
	longtest.Only(t)
	for i := range 40 {
		n := settledNet(t, *nodesFlag+i/2)
		n.staleMappings = true
		dialForwarded(t, n, i%2 == 1)
	}
}

// dialForwarded gives a node behind NAT a forwarded port, at which a newcomer must reach it, and then takes that away.
func dialForwarded(t *testing.T, n *testNet, otherIP bool) {
	node := n.firstNode(true)
	addr := netip.AddrPortFrom(node.addr.Addr(), 4444)
	if otherIP {
		addr = netip.MustParseAddrPort("10.8.8.8:4444")
	}
	node.forward(addr).Advertise(addr)
	node.flush()
	n.run(time.Minute)
	for n.add(true); !node.id.Subtree(node.Depth()).Contains(n.nodes[len(n.nodes)-1].id); {
		n.add(true)
	}
	newcomer := n.nodes[len(n.nodes)-1].start()
	if n.run(3 * time.Second); newcomer.peerFor(node) == nil || newcomer.peerFor(node).Addr != addr || node.Status().Unreached.IsValid() {
		t.Fatalf("it was not dialed at %v: %+v", addr, node.Status())
	}

	node.forwarded = netip.AddrPort{}
	node.Advertise(netip.AddrPort{})
	if n.run(time.Minute); node.Reachable() {
		t.Errorf("it lost its mapping, and still has %+v", node.Status())
	}
}

func TestANodeFindsItsForwardedPort(t *testing.T) {
	t.Run("where callers dial it", func(t *testing.T) {
		n := newNet(t)
		addr := netip.MustParseAddrPort("10.0.0.1:4444")
		first := n.add(true).forward(addr).start()
		n.bootstrap = []netip.AddrPort{addr}
		n.grow(6, time.Second)
		n.run(time.Minute)
		n.bootstrap = []netip.AddrPort{n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return !node.nat })].addr}
		mustBeDialedAt(t, n, first, addr)
	})
	t.Run("behind a NAT that changes its outgoing port", func(t *testing.T) {
		n := homeNet(t, 3, 20)
		node := n.add(true)
		node.hard = true
		node.forward(node.addr).start()
		n.run(time.Minute)
		mustBeDialedAt(t, n, node, node.addr)
	})
}

func TestAWrongAdvertisedAddressIsNamedAndLeadsNobodyThere(t *testing.T) {
	n := homeNet(t, 3, 20)
	node, victim, sent := n.nodes[3], netip.MustParseAddrPort("10.9.9.9:53"), 0
	n.tap = func(_ *testNode, d wire.Datagram) {
		if d.Addr == victim {
			sent++
		}
	}
	node.Advertise(victim)
	node.flush()
	peers := len(node.roster.items)
	n.grow(10, time.Second)
	n.run(time.Minute)
	if s := node.Status(); s.Reach != ReachNAT || s.Unreached != victim || sent > maxChallenges*(peers+10) {
		t.Errorf("the address got %d datagrams, and the status is %+v", sent, s)
	}
}

func TestAllNodesOfOneSubnetJoin(t *testing.T) {
	n := newNet(t)
	n.bootstrap = []netip.AddrPort{publicAddr(1, 1)}
	first := n.addAt(n.bootstrap[0], false).start()
	for i := range subnetPlaces + 50 {
		n.addAt(publicAddr(0, i+1), false).start()
		n.run(50 * time.Millisecond)
	}
	n.run(20 * time.Second)
	if got := first.Status().Contacts; got != subnetPlaces {
		t.Errorf("the subnet has %d places in another node's table", got)
	}
	for _, node := range n.nodes[1:] {
		for _, other := range n.nodes[1:] {
			if member := node.id.Subtree(node.Depth()).Contains(other.id); !node.Joined() || member && other != node && node.peerFor(other) == nil {
				t.Fatalf("a node lacks a neighbour: %+v", node.Status())
			}
		}
	}
}

func TestInAWideNetworkANodesOwnSubnetGainsNoPlaces(t *testing.T) {
	n := newNet(t)
	n.bootstrap = []netip.AddrPort{publicAddr(1, 1)}
	for i := range manySubnets + 1 {
		n.addAt(publicAddr(1+i, 1), false).start()
	}
	n.converge(10 * time.Second)
	target := n.nodes[0]
	n.crowd(300, 6*time.Second, func(i int) netip.AddrPort { return publicAddr(1, 2+i) })
	if s := target.Status(); s.Contacts > manySubnets+subnetPlaces || s.Sessions <= s.Contacts || target.Depth() != 0 {
		t.Errorf("its neighbours at the provider took too much: %+v", s)
	}
}

func TestTheStatusNamesAnotherNetworkAndASharedKey(t *testing.T) {
	n := settledNet(t, 10)
	stray := n.add(false)
	stray.configure = func(c *Config) { c.Network = "other" }
	stray.start()
	n.nodes[5].start() // a restart is no twin
	if n.run(5 * time.Second); len(stray.Status().Foreign) != len(n.bootstrap) || n.nodes[5].Status().Twin {
		t.Errorf("the stray node has %+v, the restarted one %+v", stray.Status(), n.nodes[5].Status())
	}
	stray.Crash()
	for _, original := range []*testNode{n.nodes[0], n.firstNode(true)} {
		twin := n.add(false)
		twin.private, twin.id = original.private, original.id
		twin.start()
		if n.run(50 * time.Second); !twin.Status().Twin || !original.Status().Twin {
			t.Errorf("the twin has %+v, the original %+v", twin.Status(), original.Status())
		}
		twin.Crash()
		if n.run(3 * twinFor); original.Status().Twin {
			t.Error("the note outlives the twin")
		}
	}
}

func TestANodeBehindSentriesIsKnownToThemAlone(t *testing.T) {
	n := settledNet(t, 20)
	validator, sentries, unwilling := n.add(false), n.nodes[:2], n.nodes[2]
	for _, sentry := range sentries {
		sentry.privateKeys = []ident.Key{ident.KeyOf(validator.private)}
	}
	validator.configure = func(c *Config) { c.BehindSentries = true }
	n.tap = func(from *testNode, d wire.Datagram) {
		if from == validator && !slices.Contains(n.bootstrap, d.Addr) || d.Addr == validator.addr && !slices.Contains(n.nodes[:3], from) {
			t.Fatalf("%v sent to %v", from.addr, d.Addr)
		}
	}
	validator.start(n.firstNode(false).addr)
	n.grow(5, time.Second)
	n.run(2 * time.Minute)
	sentries[0].Crash()
	n.run(time.Minute)
	sentries[0].start().privateKeys = sentries[1].privateKeys
	n.run(5 * time.Second)

	s := validator.Status()
	if !validator.Joined() || s.Contacts != len(sentries) || !slices.Equal(s.Refusing, []netip.AddrPort{unwilling.addr}) {
		t.Errorf("the validator has %+v", s)
	}
	for _, node := range n.nodes {
		if want := slices.Contains(sentries, node); node.peerFor(validator) != nil || len(node.Private()) > 0 != want {
			t.Errorf("a node has it in its table, or has %d private peers", len(node.Private()))
		}
	}
	n.tap = nil
	caller := n.add(false)
	n.bootstrap = []netip.AddrPort{validator.addr}
	caller.start()
	if n.run(5 * time.Second); len(caller.roster.items) > 0 {
		t.Error("it answered a stranger")
	}
}
