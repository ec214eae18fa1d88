package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// Node 0 remembers nine others, of which three are left, so only ready peers can give it a quorum.
func TestAQuorumOfReadyPeersIsThreeInDistinctSubnets(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		ips   []string // of the peers that are left
		ready bool
	}{
		{"three", []string{"198.18.1.1", "198.18.2.1", "198.18.3.1"}, true},
		{"two", []string{"198.18.1.1", "198.18.2.1"}, false},
		{"three in two subnets", []string{"198.18.1.1", "198.18.2.1", "198.18.2.2"}, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := idleWorld(t, 10, 1)
			for i, ip := range c.ips {
				w.nodes[1+i].ip = netip.MustParseAddr(ip)
			}
			for _, n := range w.nodes {
				n.start()
			}
			w.ready(w.nodes...)
			w.run(2 * time.Second)
			w.shrinkTo(1 + len(c.ips))
			w.nodes[0].restart(nil)
			if ready := w.clock.RunUntil(time.Minute, w.nodes[0].Ready); ready != c.ready {
				t.Errorf("ready is %v: %+v", ready, w.nodes[0].Status())
			}
		})
	}
}

// Node 2 remembers two others, and one of them is left.
func TestOnlyAReachableNodeCountsItself(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ nat, knowsIt bool }{
		"reachable": {}, "behind NAT": {true, true}, "behind NAT, and cannot tell": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 3, 1)
			n := w.nodes[2]
			n.nat, n.untested = c.nat, c.knowsIt
			for _, each := range w.nodes {
				each.start()
			}
			w.ready(w.nodes...)
			w.run(2 * time.Second)
			w.nodes[1].kill()
			n.restart(nil)
			if ready := w.clock.RunUntil(time.Minute, n.Ready); ready == c.nat {
				t.Errorf("ready is %v: %+v", ready, n.Status())
			}
		})
	}
}

func TestANodeThatRemembersNobodyNeedsItsBootstrapNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[3]
	w.seed.kill()
	n.restart(memfs.New())
	if w.clock.RunUntil(time.Minute, n.Ready) {
		t.Fatal("two other peers made it ready")
	}
	w.seed.restart(nil)
	w.ready(n)
}

func TestANodeIsNotReadyUntilItsDiskRemembersItsPeers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	n.sync = 300 * time.Millisecond
	n.restart(memfs.New())
	w.ready(n)
	if got := len(n.Store.Peers()); got != len(w.nodes) {
		t.Errorf("it is ready with %d of %d nodes on disk", got, len(w.nodes))
	}
}

// Nodes 0 and 1 start a network, and are killed just after the others have called. Those have yet to get a
// place in the two nodes' tables.
func TestNodesThatAreKilledJustAfterMeetingOthersDoNotTakeThemselvesForTheNetwork(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 3)
	first, others := w.nodes[:2], w.nodes[2:]
	for _, n := range first {
		n.strangers = len(others)
		n.start()
	}
	w.ready(first...)
	for _, n := range others {
		n.start()
	}
	w.run(3 * oneWay)
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range first {
		n.restart(nil)
	}
	if w.clock.RunUntil(time.Minute, func() bool { return first[0].Ready() || first[1].Ready() }) {
		t.Fatal("two of seven nodes made a quorum")
	}
	for _, n := range others {
		n.restart(nil)
	}
	w.ready(w.nodes...)
}

func TestANodeThatCannotWriteItsMemorySaysSo(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 4, 1)
	for _, n := range w.nodes[:3] {
		n.start()
	}
	w.ready(w.nodes[:3]...)
	n := w.nodes[2]
	n.kill()
	w.nodes[3].start()
	n.restart(nil)
	n.disk.FailSyncs(3)
	w.until(10*time.Second, "it blames its disk", func() bool { return n.Why() == chain.CannotSave })
	w.ready(n)
}

// Five nodes remember each other. Two come back, and one of those has the address that a third had.
func TestANodeAtAnotherNodesAddressCountsOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ size, moved int }{"the peer has moved": {5, 1}, "the node itself has": {4, 0}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.size, 1)
			for _, n := range w.nodes {
				n.kill()
			}
			w.swapAddresses(w.nodes[c.moved], w.nodes[2])
			w.nodes[0].restart(nil)
			w.nodes[1].restart(nil)
			if w.clock.RunUntil(time.Minute, w.nodes[0].Ready) {
				t.Fatalf("two of %d nodes made a quorum", c.size)
			}
			w.nodes[2].restart(nil)
			w.ready(w.nodes[:3]...)
		})
	}
}

func TestANodeIsNotForgottenBecauseAnotherHasItsAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	for _, n := range w.nodes {
		n.kill()
	}
	w.swapAddresses(w.nodes[1], w.nodes[4])
	for _, n := range w.nodes[:4] {
		n.restart(nil)
	}
	w.ready(w.nodes[:4]...)
	if got := len(w.nodes[0].Store.Peers()); got != 5 {
		t.Errorf("it remembers %d of 5 nodes", got)
	}
}

// Node 0 remembers nobody. Of the other nodes only node 1 is up.
func TestHalfOfAListThatMixesFamiliesIsNoQuorum(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 4, 1)
	n := w.nodes[0]
	n.bootstrap = chain.BootstrapAt(n.address(), w.nodes[1].address())
	for _, other := range w.nodes[2:] {
		onlyFour := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(other.index))
		n.bootstrap = append(n.bootstrap, chain.BootstrapName{Others: []netip.AddrPort{onlyFour}})
	}
	w.nodes[1].start()
	n.start()
	if w.clock.RunUntil(time.Minute, n.Ready) {
		t.Error("two of four bootstrap nodes are a quorum")
	}
}

// From inside, this list looks like the one above with all nodes of one family up.
func TestBootstrap_AListByTwoLiteralsStartsWithOneFamilyDead(t *testing.T) {
	knownbug.Expect(t, "with every node up")
	w := idleWorld(t, 3, 1)
	for _, n := range w.nodes {
		for _, listed := range w.nodes {
			dead := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(listed.index))
			n.bootstrap = append(n.bootstrap, chain.BootstrapAt(listed.address(), dead)...)
		}
		n.start()
	}
	if n := w.nodes[0]; !w.clock.RunUntil(time.Minute, n.Ready) {
		t.Errorf("with every node up it says %q", n.Why())
	}
}

// The block has never left its producer, which is the node's only peer, and then needs 4 s.
func TestBehind_NotForAnOnlyPeersBlockThatComesInTime(t *testing.T) {
	knownbug.Expect(t, "unready for a block that comes")
	w := newWorld(t, 2, 1)
	producer, n := w.nodes[0], w.nodes[1]
	w.isolate(producer.index)
	h := producer.answer(w.body(1<<20), 0).Header
	w.run(15 * time.Second)
	producer.up = 250_000
	w.isolate()
	lapsed := false
	w.until(10*time.Second, "the block has come", func() bool {
		lapsed = lapsed || !n.Ready()
		return n.holds(h)
	})
	if lapsed {
		t.Error("the node was unready for a block that comes in time")
	}
}

func TestMostBootstrapNodesAreCountedByNodeAndNotByAddress(t *testing.T) {
	t.Parallel()
	at := func(ip string, nodes ...uint16) (addrs []netip.AddrPort) {
		for _, n := range nodes {
			addrs = append(addrs, netip.AddrPortFrom(netip.MustParseAddr(ip), n))
		}
		return addrs
	}
	const reached, other = "::1", "127.0.0.1"
	both := append(at(reached, 1), at(other, 1)...)
	type names = []chain.BootstrapName
	// literals lists some nodes in the family that is reached, and some in one that node 0 does not use.
	literals := func(usable []uint16, unusable ...uint16) names {
		return chain.BootstrapAt(append(at(reached, usable...), at(other, unusable...)...)...)
	}
	for name, c := range map[string]struct {
		names names
		ready bool
	}{
		"two names do not resolve":          {names{{Others: at(reached, 1)}, {}, {}}, false},
		"one of three has both families":    {names{{Others: both}, {Others: at(other, 2)}, {Others: at(other, 3)}}, false},
		"one name for three nodes":          {names{{Others: at(reached, 1, 2, 3)}}, false},
		"two names for one of two":          {chain.BootstrapAt(at(reached, 1, 1, 2)...), false},
		"two of three, or of six":           {literals([]uint16{0, 1, 2}, 0, 1, 2), false},
		"one of three, each listed twice":   {literals([]uint16{1, 2, 3}, 1, 2, 3), false},
		"two of three in the other family":  {literals([]uint16{1}, 2, 3), false},
		"one of two":                        {names{{Others: at(reached, 1)}, {Others: at(reached, 2)}}, false},
		"half, where it uses both families": {chain.BootstrapAt(append(at(reached, 1), at(other, 2)...)...), false},
		"one with both families":            {names{{Others: both}}, true},
		"one by name and by address":        {names{{Others: both}, {Others: at(other, 1)}}, true},
		"itself and one of two more":        {names{{Own: at(reached, 0)}, {Others: at(reached, 1)}, {}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 4, 1)
			w.nodes[0].bootstrap = c.names
			w.nodes[1].start()
			w.nodes[0].start()
			if ready := w.clock.RunUntil(time.Minute, w.nodes[0].Ready); ready != c.ready {
				t.Errorf("ready is %v", ready)
			}
		})
	}
}

func TestANodeThatFindsItselfBehindNATStopsCountingItself(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	n := w.nodes[2]
	n.nat, n.untested = true, true
	w.run(2 * time.Second)
	w.nodes[1].kill()
	n.restart(nil)
	if w.clock.RunUntil(time.Minute, n.Ready) {
		t.Error("it and one of two others made a quorum")
	}
}

func TestANodeThatIsMadeAnewAgainAndAgainDoesNotOutnumberTheOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	anew := w.nodes[3]
	for i := range 6 {
		anew.kill()
		anew.private = keyOf(100 + i)
		anew.key = ident.KeyOf(anew.private)
		for _, n := range w.nodes {
			delete(n.peers, anew.index)
		}
		anew.restart(memfs.New())
		w.ready(anew)
		w.run(2 * time.Second)
	}
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range w.nodes {
		n.restart(nil)
	}
	w.ready(w.nodes...)
}

// Nobody remembers node 2. With so few peers up, its NAT no longer shows.
func TestProofThatComesDuringAStartDoesNotCount(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 3, 1)
	n := w.nodes[2]
	n.nat, n.untested = true, true
	for _, each := range w.nodes {
		each.start()
	}
	w.ready(w.nodes...)
	w.run(2 * time.Second)
	w.nodes[1].kill()
	n.kill()
	n.nat, n.untested = false, false
	n.restart(nil)
	if w.clock.RunUntil(time.Minute, n.Ready) {
		t.Error("it and one of two others made a quorum")
	}
}

// Nodes 0 and 1 are up, and are known to be at their addresses of both families. The other entries are silent.
func TestMostBootstrapNodesOfEachFamilyAreAQuorum(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		silent []string
		ready  bool
	}{
		"one of each family": {[]string{"[::1]:2", "127.0.0.1:2"}, true},
		"two of one family":  {[]string{"127.0.0.1:2", "127.0.0.1:3"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 4, 1)
			n, other := w.nodes[0], w.nodes[1]
			other.second = netip.MustParseAddrPort("127.0.0.1:1")
			n.bootstrap = chain.BootstrapAt(other.address(), other.second)
			for _, own := range []netip.AddrPort{n.address(), netip.MustParseAddrPort("127.0.0.1:0")} {
				n.bootstrap = append(n.bootstrap, chain.BootstrapName{Own: []netip.AddrPort{own}})
			}
			for _, addr := range c.silent {
				n.bootstrap = append(n.bootstrap, chain.BootstrapAt(netip.MustParseAddrPort(addr))...)
			}
			other.start()
			n.start()
			if ready := w.clock.RunUntil(time.Minute, n.Ready); ready != c.ready {
				t.Errorf("ready is %v", ready)
			}
		})
	}
}

// Nodes 0 to 2 have names with an address of each family, nodes 3 and 4 are listed by IPv4, and nodes 5 and 6 by IPv6.
// So the first three are most of each family, and the other four are most of all.
func TestTwoSidesOfAPartitionAreNotBothMostOfTheBootstrapNodes(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 7, 1)
	var names []chain.BootstrapName
	for _, n := range w.nodes {
		n.second = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(n.index))
	}
	for _, n := range w.nodes[:3] {
		names = append(names, chain.BootstrapName{Others: []netip.AddrPort{n.address(), n.second}})
	}
	names = append(names, chain.BootstrapAt(w.nodes[3].second, w.nodes[4].second, w.nodes[5].address(), w.nodes[6].address())...)
	w.isolate(0, 1, 2)
	for _, n := range w.nodes {
		n.bootstrap = names
		n.start()
	}
	w.ready(w.nodes[3:]...)
	if w.clock.RunUntil(time.Minute, w.nodes[0].Ready) {
		t.Error("three of seven are a quorum, and so are the other four")
	}
}

// Node 0 has lost its store. Its peers file has node 1 at an address other than that of their session.
func TestAPeerCountsAtAnyAddressOfThePeersFileAtWhichItAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	n, other := w.nodes[0], w.nodes[1]
	w.nodes[2].kill()
	other.second = netip.MustParseAddrPort("127.0.0.1:1")
	n.remembered = []netip.AddrPort{other.second, w.nodes[2].address(), chain.SelfAddr}
	n.restart(memfs.New())
	w.ready(n)
}
