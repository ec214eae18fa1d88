package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Homes that start together dial each other back and punch, so each one's NAT lets most of the others in.
func TestHomesThatDialEachOtherBackFindTheirNAT(t *testing.T) {
	n := newNet(t)
	for range 10 {
		n.nodes, n.bootstrap = nil, nil
		n.found(3)
		for i := range 26 {
			node := n.add(true)
			node.hard = i >= 23
			node.start()
		}
		n.run(20 * time.Second)
		for _, node := range n.nodes {
			if s := node.Status(); node.nat && s.Reach != ReachNAT {
				t.Errorf("a home has %+v", s)
			}
			node.Crash()
		}
		n.run(2 * natTimeout)
	}
}

// Each pair of nodes has one proof to give, so three beside the bootstrap node are the fewest that can all have one.
func TestTheNodesOfASmallNetworkProveThatTheyAreReachable(t *testing.T) {
	for size := 4; size <= 9; size++ {
		n := newNet(t)
		n.found(1)
		for len(n.nodes) < size {
			n.add(false).start()
			n.run(3 * time.Second)
		}
		for i, node := range n.nodes {
			if !node.Reachable() {
				t.Errorf("node %d of %d has no proof", i, size)
			}
		}
	}
}

// The home has lost its disk, so it does not know that its NAT lets the peers of its last run in.
func TestACallThroughTheMappingOfAnEarlierRunIsNoProof(t *testing.T) {
	n := newNet(t)
	n.found(1)
	seed, home := n.nodes[0], n.add(true).start()
	n.run(5 * time.Second)
	seed.start(home.addr)
	n.bootstrap = nil
	home.start()
	n.run(5 * time.Second)
	if len(home.roster.items) != 1 || home.Reachable() {
		t.Errorf("the home has %+v", home.Status())
	}
}

func TestAHomeIsToldOfItsLastRunAfterItsSessionHasEnded(t *testing.T) {
	n := newNet(t)
	n.found(1)
	seed, home := n.nodes[0], n.add(true).start()
	n.run(5 * time.Second)
	home.Crash()
	seed.transport.sessions.Close(&seed.roster.items[0].Session)
	n.run(20 * time.Second)
	home.start()
	n.run(2 * time.Second)
	if !home.reach.justRestarted() {
		t.Error("it takes itself for a new node")
	}
}

func TestANodeGetsProofThoughNoStrangerIsLeft(t *testing.T) {
	for _, nat := range []bool{false, true} {
		n := newNet(t)
		n.found(1)
		node := n.add(nat).start(n.bootstrap...)
		n.run(2 * time.Second)
		if node.Proven() == nat || node.Reachable() {
			t.Errorf("with NAT %v, proven is %v and reachable %v", nat, node.Proven(), node.Reachable())
		}
	}
}

// A NAT that filters by address alone lets that dial-back in, and keeps the strangers' out.
func TestADialBackFromANewPortIsNoProofUntilTheCheckHasEnded(t *testing.T) {
	n := newNet(t)
	n.found(6)
	n.run(5 * time.Second)
	n.bootstrap = n.bootstrap[:1]
	home := n.add(true).start()
	for range 100 {
		n.run(100 * time.Millisecond)
		host{home.Overlay}.Visited(n.bootstrap[0], session.AsideDialBack)
		if home.Proven() {
			t.Fatalf("the home takes it for proof: %+v", home.Status())
		}
	}
}

// homeWithoutStrangers returns a node behind NAT that has had a session with every other node for a minute.
// Its socket has the address inside, or if that is empty the one that its peers see, as behind a firewall.
func homeWithoutStrangers(t *testing.T, anyPort bool, inside string) *testNode {
	n := newNet(t)
	n.found(1)
	home := n.add(true)
	home.anyPort = anyPort
	if inside != "" {
		home.configure = func(c *Config) { c.Listen = netip.MustParseAddrPort(inside) }
	}
	home.start()
	n.run(time.Minute)
	return home
}

func TestAHomeHasNoProofInANetworkWithoutStrangers(t *testing.T) {
	if home := homeWithoutStrangers(t, false, ""); home.Proven() {
		t.Errorf("the home has proof: %+v", home.Status())
	}
}

// In a network without strangers, a home whose NAT filters by address gets the same datagrams as a cloud's machine behind
// one-to-one NAT. So both count themselves in a majority. Majorities still meet, because their peers count them too.
func TestAHomeWhoseNATFiltersByAddressCountsLikeACloudMachine(t *testing.T) {
	type sent struct {
		at       env.Time
		from, to netip.AddrPort
		size     int
	}
	run := func(filters bool) (trace []sent) {
		n := newNet(t)
		n.found(1)
		n.tap = func(from *testNode, d wire.Datagram) {
			trace = append(trace, sent{n.Clock.Now(), from.addr, d.Addr, d.Size})
		}
		seed, node := n.nodes[0], n.add(filters)
		node.anyPort = true
		node.configure = func(c *Config) { c.Listen = netip.MustParseAddrPort("192.168.1.2:7000") }
		node.start()
		n.run(time.Minute)
		if !node.Proven() || !slices.Contains(seed.Remember(), node.addr) {
			t.Errorf("filtering is %v, proof is %v, and its peer remembers %v", filters, node.Proven(), seed.Remember())
		}
		return trace
	}
	if home, cloud := run(true), run(false); !slices.Equal(home, cloud) {
		t.Errorf("the runs can be told apart: they have %d and %d datagrams", len(home), len(cloud))
	}
}

// Both have lost their disks, so each takes the other for a stranger.
func TestAStrangersCallIsNoProofWhileAnEarlierRunsMappingsMayLast(t *testing.T) {
	for _, nat := range []bool{false, true} {
		n := newNet(t)
		n.found(1)
		seed, node := n.nodes[0], n.add(nat).start()
		n.run(5 * time.Second)
		n.bootstrap = nil
		node.start()
		n.bootstrap = []netip.AddrPort{node.addr}
		seed.start()
		n.run(time.Second)
		host{node.Overlay}.Visited(seed.addr, session.StrangerHello)
		for _, wait := range []time.Duration{2 * time.Second, time.Minute} {
			n.run(wait)
			if node.Proven() == nat {
				t.Errorf("with NAT %v, proven is %v after %v", nat, node.Proven(), wait)
			}
		}
	}
}

// The firewalls pass nothing from new ports.
func TestAStrangersCallIsProofOnceAnEarlierRunsMappingsAreGone(t *testing.T) {
	n := newNet(t)
	n.asides = false
	n.found(1)
	node := n.add(false).start()
	n.run(time.Minute)
	host{node.Overlay}.Visited(n.add(false).addr, session.StrangerHello)
	if !node.Proven() {
		t.Errorf("it has no proof: %+v", node.Status())
	}
}

// The dial-backs of known peers are left out of the count, so all that are lost weigh on the few others.
func TestTwoLostDialBacksOfTwelveDoNotPutAnOpenNodeBehindNAT(t *testing.T) {
	n := newNet(t)
	n.found(1)
	node := n.add(false).start()
	n.run(5 * time.Second)
	node.reach.check = check{asked: node.roster.items, reported: 12, known: 9, arrived: 1}
	node.reach.checkReach()
	if !node.Proven() {
		t.Errorf("it has lost its proof: %+v", node.reach)
	}
}

// The home once got into the list, while it could not tell that it is behind NAT.
func TestAPeerThatIsBehindNATIsNotRememberedFromRunToRun(t *testing.T) {
	n := newNet(t)
	n.found(1)
	for range 8 {
		n.add(false).start()
	}
	n.run(5 * time.Second)
	seed, home := n.nodes[0], n.add(true).start()
	n.run(20 * time.Second)
	seed.start(append(seed.Remember(), home.addr)...)
	n.run(time.Minute)
	if seed.roster.byAddr[home.addr] == nil || slices.Contains(seed.Remember(), home.addr) {
		t.Errorf("the seed remembers %v, and the home has %+v", seed.Remember(), home.Status())
	}
}

func TestANodeBehindOneToOneNATHasProofInANetworkWithoutStrangers(t *testing.T) {
	n := newNet(t)
	n.found(1)
	node := n.add(false)
	node.configure = func(c *Config) { c.Listen = netip.MustParseAddrPort("192.168.1.2:7000") }
	node.start()
	n.run(time.Minute)
	if !node.Proven() {
		t.Errorf("it has no proof, and needs one answer too many: %+v", node.Status())
	}
}

// Its strangers all come in its first 45 s.
func TestANodeWhoseFirewallPassesOnlyItsPeersOwnPortsHasProof(t *testing.T) {
	n := newNet(t)
	n.asides = false
	n.found(1)
	for range 3 {
		n.add(false).start()
		n.run(3 * time.Second)
	}
	n.run(time.Minute)
	if node := n.nodes[1]; !node.Proven() {
		t.Errorf("it has no proof, and needs one answer too many: %+v", node.Status())
	}
}

// It sees what a home does that is called through the mappings of its last run.
func TestTheOnlyNodeWhoseFirewallKeepsNewPortsOutHasProof(t *testing.T) {
	knownbug.Expect(t, "one answer too many")
	n := newNet(t)
	n.found(1)
	for i := range 3 {
		node := n.add(false)
		node.portToPort = i == 0
		node.start()
		n.run(3 * time.Second)
	}
	n.run(time.Minute)
	if node := n.nodes[1]; !node.Proven() {
		t.Errorf("it has no proof, and needs one answer too many: %+v", node.Status())
	}
}

func TestARestartAsksFewOfItsRememberedPeersForDialBacks(t *testing.T) {
	n := settledNet(t, 80)
	node := n.firstNode(true)
	remembered := node.Remember()
	node.Crash()
	n.run(time.Second)
	node.start(remembered...)
	most := 0
	for range 100 {
		n.run(20 * time.Millisecond)
		most = max(most, len(node.reach.check.asked))
	}
	if most == 0 || most > maxAsked {
		t.Errorf("it asked %d of its %d peers at once", most, len(remembered))
	}
}
