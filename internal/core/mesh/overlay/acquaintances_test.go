package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// partWithStranger parts a node behind NAT, and a reachable one that it has no session with, from all others.
// The first then misses the answers of its contacts, as it does at once when votes or blocks flow.
func (n *testNet) partWithStranger() (node, stranger *testNode) {
	node = n.firstNode(true)
	stranger = n.nodes[slices.IndexFunc(n.nodes, func(other *testNode) bool {
		return !other.nat && !slices.Contains(n.bootstrap, other.addr) && node.roster.byAddr[other.addr] == nil
	})]
	n.partition([]*testNode{node, stranger}, false)
	for _, p := range node.table.items {
		node.Probe(p)
	}
	return node, stranger
}

func TestANodeThatLosesAllItsContactsFindsTheOneNodeOnItsSide(t *testing.T) {
	n := settledNet(t, 110)
	n.Loss = 0
	node, stranger := n.partWithStranger()
	n.run(5 * time.Second)
	if node.peerFor(stranger) == nil {
		t.Error("it is still alone")
	}
}

func TestANodeHearsOfEveryReachableOneWhileItsAddressBookHasRoom(t *testing.T) {
	n := settledNet(t, 110)
	n.Loss = 0
	n.run(time.Minute)
	for _, node := range n.nodes {
		known := node.AddressBook()
		for _, other := range n.nodes {
			if other != node && !other.nat && !slices.Contains(known, other.addr) {
				t.Fatalf("%v has not heard of %v", node.addr, other.addr)
			}
		}
	}
}

func TestADesertedNodeCallsAnAddressEverMoreSeldom(t *testing.T) {
	n := settledNet(t, 110)
	node, stranger := n.partWithStranger()
	stranger.Crash()
	hellos := 0
	n.tap = func(from *testNode, d wire.Datagram) {
		if from == node && d.Addr == stranger.addr {
			hellos++
		}
	}
	n.run(2 * time.Minute)
	const rounds = 6 // after 0, 3, 9, 21, 45 and 93 s
	if hellos == 0 || hellos > rounds*callHellos {
		t.Errorf("it sent %d Hellos", hellos)
	}
}

// restart starts a node again with all that its last run has kept.
func (node *testNode) restart() {
	met := node.AddressBook()
	node.configure = func(c *Config) { c.AddressBook = met }
	node.start(node.Remember()...)
}

func TestARestartKeepsTheAddressOfAPeerThatWasMetOnlyBriefly(t *testing.T) {
	n := newNet(t)
	n.found(1)
	seed, caller := n.nodes[0], n.add(false).start()
	for seed.roster.byAddr[caller.addr] == nil {
		n.run(time.Millisecond)
	}
	n.bootstrap = nil // so the caller, which loses its disk, has no way back
	caller.start()
	seed.restart()
	seed.restart()
	if counted := seed.Remember(); len(counted) > 0 {
		t.Errorf("%v would count in a quorum", counted)
	}
	if n.run(5 * time.Second); seed.roster.byAddr[caller.addr] == nil {
		t.Error("it is still alone")
	}
}

func TestPunchableNodesCrowdOutNoDialableKnownNode(t *testing.T) {
	var a addressBook
	for port := range uint16(4 * addressBookSize) {
		if addr := netip.AddrPortFrom(netip.IPv6Loopback(), port); port%4 == 0 {
			a.add(addr)
		} else {
			a.addIfFew(addr)
		}
	}
	if slices.ContainsFunc(a.addrs, func(addr netip.AddrPort) bool { return addr.Port()%4 != 0 }) || len(a.addrs) != addressBookSize {
		t.Errorf("it keeps %v", a.addrs)
	}
}

func TestJoinersWhoseOnlyPeerDiesAtOnceFindEachOther(t *testing.T) {
	n := newNet(t)
	n.found(1)
	n.run(time.Second)
	a, b := n.add(false).start(), n.add(false).start()
	n.run(time.Second)
	n.nodes[0].Crash()
	if n.run(time.Minute); a.peerFor(b) == nil {
		t.Error("they never met")
	}
}

func TestHomesThatRestartTogetherDoNotWaitForEachOther(t *testing.T) {
	n := newNet(t)
	n.found(1)
	n.run(time.Second)
	for range 4 {
		n.add(true).start(n.nodes[0].addr).Crawl(nil)
		n.run(100 * time.Millisecond)
	}
	n.run(500 * time.Millisecond)
	for _, home := range n.nodes[1:] {
		if crawl := home.crawl.addresses(); len(crawl) > 1 {
			t.Errorf("%v waits for some of %v", home.addr, crawl)
		}
	}
}

func TestTwoNodesThatArePartedFromALargeNetworkFindEachOther(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "it is still alone")
	n, node, stranger := twoStrangers(t)
	n.partition([]*testNode{node, stranger}, false)
	if n.run(time.Minute); node.peerFor(stranger) == nil {
		t.Error("it is still alone")
	}
}

// twoStrangers returns two nodes of a large network that know nothing of each other. The second is reachable.
func twoStrangers(t *testing.T) (n *testNet, node, stranger *testNode) {
	n = settledNet(t, 300)
	node = n.nodes[100]
	knows := func(a, b *testNode) bool {
		return slices.Contains(a.dialer.addressBook.addrs, b.addr) || a.roster.byAddr[b.addr] != nil
	}
	i := slices.IndexFunc(n.nodes[3:], func(other *testNode) bool {
		return other != node && !other.nat && !knows(node, other) && !knows(other, node)
	})
	return n, node, n.nodes[3:][i]
}
