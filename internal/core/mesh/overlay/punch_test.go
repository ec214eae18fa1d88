package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// homeNet returns a network with a few reachable nodes and many behind NAT, every third of those a hard one.
func homeNet(t *testing.T, reachable, homes int) *testNet {
	n := newNet(t)
	n.Loss = 0.01
	n.found(reachable)
	for i := range homes {
		node := n.add(true)
		node.hard = i%3 == 2
		node.start()
		n.run(100 * time.Millisecond)
	}
	n.converge(20 * time.Second)
	n.run(15 * time.Second)
	return n
}

// checkGroups checks that each group is a clique, and that every reachable neighbour knows its links.
func checkGroups(t *testing.T, n *testNet) {
	t.Helper()
	for _, a := range n.running() {
		if a.hard && (len(a.puncher.links) > 0 || a.puncher.punchable() && len(n.bootstrap) > 1) || len(a.puncher.links) > wire.MaxLinks {
			t.Fatalf("a node has %d links; hard: %v", len(a.puncher.links), a.hard)
		}
		if !a.nat || a.hard {
			continue
		}
		for _, b := range n.running() {
			if b == a || !b.nat || b.hard || !a.puncher.group.Contains(b.id) {
				continue
			}
			if a.peerFor(b) == nil {
				t.Fatalf("two members of a group have no session: %+v in %v, and %+v in %v", a.Status(), a.puncher.group, b.Status(), b.puncher.group)
			}
			if r := n.nodes[0]; !r.peerFor(a).Reaches(r.peerFor(b)) {
				t.Fatal("a reachable neighbour does not know of a link")
			}
		}
	}
}

func TestNodesBehindNATFormGroups(t *testing.T) {
	for _, size := range [][2]int{{1, 2}, {1, 6}, {4, 100}} {
		n := homeNet(t, size[0], size[1])
		n.run(listBackoff.Last * 5 / 4) // by when all have heard of the last to join, even if it made their group split
		checkGroups(t, n)
		links, most := n.spread(func(node *testNode) int { return len(node.puncher.links) })
		t.Logf("%v: %d links, %d at most, %d failed punches", size, links, most, n.total("punches_failed"))
		if links < min(size[1]/2, wire.GroupSize/3) || most >= wire.GroupSize {
			t.Error("the groups have the wrong size")
		}
	}
}

func TestGroupsMendAfterNewcomersRestartsAndRebinding(t *testing.T) {
	n := homeNet(t, 3, 12)
	n.add(true).start()
	n.run(10 * time.Second)
	checkGroups(t, n)

	n.nodes[3].start()
	n.run(15 * time.Second)
	checkGroups(t, n)

	moved := n.nodes[4]
	delete(n.byAddr, moved.addr)
	moved.addr = netip.AddrPortFrom(moved.addr.Addr(), 9999)
	n.byAddr[moved.addr] = moved
	n.run(2 * noticeWithin)
	checkGroups(t, n)
	if got := n.nodes[3].peerFor(moved).Addr; got != moved.addr {
		t.Errorf("a member still has %v", got)
	}
}

func TestAPunchThatFailsIsNotClaimedAndIsRetriedEverLess(t *testing.T) {
	n := newNet(t)
	n.found(3)
	n.blocked = func(from, to *testNode) bool { return from.nat && to.nat } // as behind one router with no hairpin
	for range 6 {
		n.add(true).start()
	}
	n.run(30 * time.Minute)
	n.converge(0)
	a, b, r := n.nodes[3], n.nodes[4], n.nodes[0]
	if failed := a.env.Counts()["punches_failed"]; r.peerFor(a).Reaches(r.peerFor(b)) || failed == 0 || failed > 5*20 {
		t.Errorf("%d punches failed, and the links are %v", failed, r.peerFor(a).Links)
	}
}

func TestOneNeighbourCannotAimAPunchAtAThirdParty(t *testing.T) {
	n := homeNet(t, 3, 1)
	liar, home, victim := n.nodes[0], n.nodes[3], netip.MustParseAddrPort("10.9.9.9:53")
	// The liar names a member at the victim's address, and says that it invites and accepts.
	id := home.id
	id[7] ^= 1
	s := host{liar.Overlay}.Admit(id, victim, nil)
	s.ID, s.Addr = id, victim
	host{liar.Overlay}.Opened(s, false)
	named := 0
	n.tap = func(from *testNode, d wire.Datagram) {
		if from == home && d.Addr == victim {
			t.Fatal("the victim was sent to")
		}
	}
	for range 100 {
		s.Heard = n.Clock.Now()
		liar.Probe(&s.Peer)
		liar.Handle(&s.Peer, &wire.Pong{Nonce: contactOf(&s.Peer).ping.nonce, Claims: wire.Claims{Flags: wire.Punchable | wire.Keep}})
		home.finder.ask(contactOf(home.peerFor(liar)), wire.Find{Order: wire.Punchables, Limit: wire.GroupSize}, func(found []wire.Contact, _ bool) {
			if slices.ContainsFunc(found, func(h wire.Contact) bool { return h.Addr == victim }) {
				named++
			}
		})
		for _, accepted := range []bool{false, true} {
			home.Handle(home.peerFor(liar), &wire.Introduction{Top: id.Top(), Accepted: accepted})
		}
		home.flush()
		n.run(500 * time.Millisecond)
	}
	if named < 50 {
		t.Errorf("the lie was told only %d times", named)
	}
}

func TestANodeBehindNATKeepsFewerSessionsThanItsWideZone(t *testing.T) {
	n := settledNet(t, 2**nodesFlag)
	n.run(time.Minute)
	n.converge(0)
	for _, node := range n.nodes {
		own, sibling := node.Within(node.id.Subtree(node.Depth())), node.Within(node.id.Bucket(node.Depth()-1))
		if node.nat && len(own) > fewNeighbours+wire.GroupSize && len(sibling) > wholeQuota {
			t.Fatalf("it keeps %d of the sibling", len(sibling))
		}
	}
}

// After a router has given the node another port, its old sessions report the old one until they end.
func TestReportsOfAnAddressLeaveWithTheirContacts(t *testing.T) {
	n := homeNet(t, 3, 5)
	home := n.nodes[3]
	members := slices.DeleteFunc(slices.Clone(home.roster.items), func(c *contact) bool { return c.Reachable })
	for _, c := range members {
		home.reach.noteObserved(c, netip.AddrPortFrom(home.addr.Addr(), 9999))
	}
	if home.reach.reviseEndpoint(); home.puncher.punchable() {
		t.Fatalf("%d reports against 3 are no tie", len(members))
	}
	for _, c := range members {
		home.transport.dismiss(c)
	}
	if home.reach.reviseEndpoint(); !home.puncher.punchable() {
		t.Error("all contacts report one port, and the node takes its NAT for a hard one")
	}
}

func TestGroupsMendAfterAnyRestartsAndRebindings(t *testing.T) {
	n := homeNet(t, 3, 12)
	for step := range 200 {
		switch node, how := n.nodes[n.Rand.IntN(len(n.nodes))], n.Rand.IntN(4); {
		case node.nat && !node.hard && how >= 2:
			delete(n.byAddr, node.addr)
			node.addr = netip.AddrPortFrom(node.addr.Addr(), uint16(9000+step))
			n.byAddr[node.addr] = node
		case how%2 == 0:
			node.start()
		default:
			node.restart()
		}
		if n.run(time.Duration(n.Rand.IntN(20_000)) * time.Millisecond); step%4 == 3 {
			n.run(4 * time.Minute)
			checkGroups(t, n)
		}
	}
}
