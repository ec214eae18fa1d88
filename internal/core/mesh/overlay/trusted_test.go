package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func (node *testNode) key() ident.Key { return ident.KeyOf(node.private) }

func listing(nodes ...*testNode) (list []Trusted) {
	for _, node := range nodes {
		list = append(list, Trusted{Key: node.key(), Addrs: []netip.AddrPort{node.addr}})
	}
	return list
}

func (node *testNode) trust(list []Trusted) { node.Turn(func() { node.SetTrusted(list) }) }

func (node *testNode) keeps(other *testNode) bool {
	return slices.ContainsFunc(node.KeptTrusted(), func(p *peer.Peer) bool { return p.Key == other.key() })
}

// trustingNet has five listed nodes, which are not the bootstrap nodes, and returns the others too.
func trustingNet(t *testing.T, size int) (n *testNet, listed, others []*testNode) {
	n = settledNet(t, size)
	for _, node := range slices.Backward(n.nodes) {
		if len(listed) < 5 && !node.nat {
			listed = append(listed, node)
		} else {
			others = append(others, node)
		}
	}
	for _, node := range n.nodes {
		node.trust(listing(listed...))
	}
	n.run(3 * time.Second)
	return n, listed, others
}

// keepers counts the nodes that keep each of the listed ones, and fails unless each keeps so many.
func keepers(t *testing.T, nodes, listed []*testNode, each int) []int {
	t.Helper()
	counts := make([]int, len(listed))
	for _, node := range nodes {
		if kept := len(node.KeptTrusted()); kept != each {
			t.Fatalf("a node keeps %d sessions, want %d: %v", kept, each, node.Status().Trusted)
		}
		for i, trusted := range listed {
			if node.keeps(trusted) {
				counts[i]++
			}
		}
	}
	return counts
}

func TestNodesKeepTwoTrustedSessionsAndMoveWhileThoseAreDown(t *testing.T) {
	t.Parallel()
	n, listed, others := trustingNet(t, 100)
	even := keepers(t, others, listed, 2)
	if slices.Min(even) < 25 || slices.Max(even) > 55 {
		t.Errorf("the listed nodes have %v callers", even)
	}
	sessions := others[0].KeptTrusted()
	if n.run(2 * lingerFor); !slices.Equal(sessions, others[0].KeptTrusted()) {
		t.Error("an idle session was not kept")
	}
	for _, node := range listed[:3] {
		node.Crash()
	}
	n.run(25 * time.Second)
	keepers(t, others, listed, 2)
	listed[3].Crash()
	listed[4].Crash()
	n.run(20 * time.Second)
	keepers(t, others, listed, 0)
	if s := others[0].Status(); slices.ContainsFunc(s.Trusted, func(t TrustedStatus) bool { return t.State != TrustedUnreachable }) || s.Contacts == 0 {
		t.Errorf("with all down the status is %+v", s)
	}
	for _, node := range listed {
		node.start().trust(listing(listed...))
	}
	n.run(10 * time.Second)
	keepers(t, others, listed, 2)
	if n.run(spareRetry + 10*time.Second); !slices.Equal(keepers(t, others, listed, 2), even) {
		t.Errorf("the listed nodes have %v callers, and had %v", keepers(t, others, listed, 2), even)
	}
}

func TestAnotherKeyAtATrustedAddressIsNotTrusted(t *testing.T) {
	t.Parallel()
	n := settledNet(t, 10)
	node, impostor := n.nodes[9], n.nodes[0]
	absent := n.add(false)
	list := listing(absent, n.nodes[1])
	list[0].Addrs, list[0].Own = []netip.AddrPort{impostor.addr}, true
	node.trust(list)
	n.run(time.Minute)
	i := slices.IndexFunc(node.Status().Trusted, func(t TrustedStatus) bool { return t.Own })
	if node.keeps(impostor) || !node.keeps(n.nodes[1]) || node.CallTrusted(absent.key()) != nil || node.Status().Trusted[i].State != TrustedWrongKey {
		t.Errorf("the status is %+v", node.Status().Trusted)
	}
	list[0].Addrs = append(list[0].Addrs, absent.start().addr) // its name has a second address
	node.trust(slices.Clone(list))
	if n.run(10 * time.Second); !node.keeps(absent) {
		t.Errorf("the status is %+v", node.Status().Trusted)
	}
}

func TestANodeThatIsListedUnderAnotherKeyFindsOut(t *testing.T) {
	t.Parallel()
	n := settledNet(t, 3)
	node, list := n.nodes[0], listing(n.add(false))
	list[0].Addrs[0] = node.addr
	node.trust(list)
	if n.run(5 * time.Second); node.Status().Trusted[0].State != TrustedWrongKey {
		t.Errorf("the status is %+v", node.Status().Trusted)
	}
}

func TestANodeJoinsThroughItsOperatorsOwnPeerAlone(t *testing.T) {
	t.Parallel()
	n := settledNet(t, 20)
	own := listing(n.nodes[0])
	own[0].Own, n.bootstrap = true, nil
	joiner := n.add(true).start()
	joiner.trust(own)
	if n.run(10 * time.Second); !joiner.keeps(n.nodes[0]) || joiner.Status().Contacts < 10 {
		t.Errorf("the status is %+v", joiner.Status())
	}
}

// flood has keys from some subnets open sessions with a node, and claim to keep them.
func (node *testNode) flood(keys, firstSubnet, subnets int) (sessions []*contact) {
	target := host{node.Overlay}
	for i := range keys {
		id, addr := ident.ID(node.net.seed()), publicAddr(firstSubnet+i%subnets, i/subnets%250)
		addr = netip.AddrPortFrom(addr.Addr(), uint16(1024+node.roster.opened%60_000))
		s := target.Admit(id, addr, nil)
		s.ID, s.Addr = id, addr
		target.Opened(s, false)
		node.believe(contactOf(&s.Peer), wire.Claims{Flags: wire.Keep})
		sessions = append(sessions, contactOf(&s.Peer))
	}
	return sessions
}

func gone(sessions []*contact) (count int) {
	for _, c := range sessions {
		if c.Gone {
			count++
		}
	}
	return count
}

func TestAFloodDisplacesNoneOfATrustedNodesFourThousandCallers(t *testing.T) {
	t.Parallel()
	trusted := settledNet(t, 5).nodes[0]
	trusted.trust(listing(trusted))
	trusted.flood(8000, 0, 200) // it comes first, and is beyond each subnet's places
	callers := trusted.flood(4000, 200, 400)
	trusted.flood(4000, 200, 8) // from the callers' own subnets
	trusted.flood(12_000, 1000, 4000)
	if lost, s := gone(callers), trusted.Status(); lost > 0 || s.Callers != maxCallers || s.Sessions > maxCallers+maxSessions {
		t.Errorf("%d callers were displaced, and the node has %d places taken and %d sessions", lost, s.Callers, s.Sessions)
	}
	if trusted.trust(nil); trusted.Status().Callers != 0 || len(trusted.callers.bySubnet) != 0 {
		t.Error("a node that has left the list still has places")
	}
}

func TestAFloodDoesNotDisplaceASessionWithATrustedNode(t *testing.T) {
	t.Parallel()
	n := settledNet(t, 5)
	node := n.nodes[0]
	node.flood(maxSessions, 0, 512) // all older than the session
	trusted := n.addAt(publicAddr(600, 251), true).forward(publicAddr(600, 251))
	n.bootstrap = nil
	trusted.start()
	node.trust(listing(trusted))
	n.run(2 * time.Second)
	kept := node.KeptTrusted()
	if len(kept) != 1 {
		t.Fatalf("the status is %+v", node.Status().Trusted)
	}
	node.setChosen(contactOf(kept[0]), false)
	node.flood(maxSessions, 0, 512)
	if node.flood(2*maxSubnetSessions, 600, 1); kept[0].Gone {
		t.Error("the session was displaced")
	}
}

// With a peer of the operator's own, this is TestTwoNodesThatArePartedFromALargeNetworkFindEachOther.
func TestTwoNodesThatArePartedFromALargeNetworkStayInTouchIfOneTrustsTheOther(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n, node, stranger := twoStrangers(t)
	own := listing(stranger)
	own[0].Own = true
	n.partition([]*testNode{node, stranger}, false)
	node.trust(own)
	if n.run(time.Minute); node.peerFor(stranger) == nil {
		t.Error("it is still alone")
	}
}

func TestATrustedNodeThatLagsDrawsNoCallsToTheOthers(t *testing.T) {
	t.Parallel()
	_, _, others := trustingNet(t, 30)
	node := others[0]
	for _, lag := range []time.Duration{time.Second, 0} {
		node.Turn(func() {
			first := node.KeptTrusted()[0]
			first.Unready = true
			first.SetLag(lag)
			node.keepTrusted()
		})
		if kept := len(node.KeptTrusted()); kept == KeptListed != (lag > 0) {
			t.Errorf("beside an unready node with a lag of %v, it keeps %d sessions", lag, kept)
		}
	}
}

func TestATrustedNodeIsDialedOnlyWhileSomethingWaitsForIt(t *testing.T) {
	t.Parallel()
	n, listed, others := trustingNet(t, 30)
	node := others[0]
	spare := listed[slices.IndexFunc(listed, func(l *testNode) bool { return !node.keeps(l) })]
	spare.Crash()
	n.run(time.Minute)
	node.Turn(func() { node.CallTrusted(spare.key()) })
	n.run(10 * time.Second)
	dials := node.trustedNode(spare.key()).dials
	if n.run(20 * time.Second); dials == 0 || node.trustedNode(spare.key()).dials != dials {
		t.Errorf("%d dials have become %d", dials, node.trustedNode(spare.key()).dials)
	}
}

func TestAListedNodeShedsOnlyItsCallersStalePolls(t *testing.T) {
	t.Parallel()
	_, listed, others := trustingNet(t, 150)
	trusted := listed[0]
	caller := trusted.roster.randomContact(func(c *contact) bool { return c.place.taken && !c.chosen && trusted.trustedNode(c.Key) == nil })
	contact := trusted.roster.randomContact(func(c *contact) bool { return c.chosen })
	for name, c := range map[string]struct {
		at     *testNode
		from   *peer.Peer
		m      wire.Message
		waited time.Duration
		shed   bool
	}{
		"a stale poll":            {trusted, &caller.Peer, &wire.Digest{}, time.Second, true},
		"a stale question":        {trusted, &caller.Peer, &wire.AskWord{Kind: wire.WordKeys}, time.Second, true},
		"a fresh poll":            {trusted, &caller.Peer, &wire.Digest{}, time.Millisecond, false},
		"a request for a receipt": {trusted, &caller.Peer, &wire.AskWord{Kind: wire.WordReceipt}, time.Second, false},
		"an answer":               {trusted, &caller.Peer, &wire.Heads{}, time.Second, false},
		"a contact's poll":        {trusted, &contact.Peer, &wire.Digest{}, time.Second, false},
		"at another node":         {others[0], &caller.Peer, &wire.Digest{}, time.Second, false},
	} {
		if c.at.Sheds(c.from, c.m, c.waited) != c.shed {
			t.Errorf("%s: shed is %v", name, !c.shed)
		}
	}
}

func TestTrusted_OnlyDialsThatConfirmationsNeedAreUrgent(t *testing.T) {
	t.Parallel()
	_, listed, others := trustingNet(t, 30)
	producer, plain := others[0], others[1]
	producer.Produces = func() bool { return true }
	if to := listed[0].addr; !producer.urgent(to) || !listed[1].urgent(to) || plain.urgent(to) || producer.urgent(plain.addr) {
		t.Errorf("the producer: %v, a listed node: %v, a plain one: %v", producer.urgent(to), listed[1].urgent(to), plain.urgent(to))
	}
}

func TestTrusted_ASessionThatNothingWaitsForIsNotWatched(t *testing.T) {
	t.Parallel()
	n, listed, others := trustingNet(t, 30)
	node := others[0]
	spare := listed[slices.IndexFunc(listed, func(l *testNode) bool { return !node.keeps(l) })]
	node.Turn(func() { node.CallTrusted(spare.key()) })
	n.run(dialedFor + tickPeriod)
	sent := 0
	n.tap = func(from *testNode, d wire.Datagram) {
		if from == node && d.Addr == spare.addr {
			sent++
		}
	}
	if n.run(20 * time.Second); sent > 2 {
		t.Errorf("it has sent %d datagrams", sent)
	}
}

func TestTrusted_AListedNodeDoesNotWatchItsCallersBehindNAT(t *testing.T) {
	t.Parallel()
	_, listed, _ := trustingNet(t, 150)
	trusted := listed[0]
	for _, chosen := range []bool{false, true} {
		c := trusted.roster.randomContact(func(c *contact) bool { return c.place.taken && !c.Reachable && c.chosen == chosen })
		if trusted.watchesAlone(c) != chosen {
			t.Errorf("in the table: %v, watched: %v", chosen, !chosen)
		}
	}
}

// The listed nodes come back one after the other, so a node finds its two before it has tried the rest again.
func TestTrusted_MostAreNotMissedOnceAllAreBack(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n, listed, others := trustingNet(t, 200)
	missing := func() int {
		return len(slices.DeleteFunc(slices.Clone(others), func(node *testNode) bool { return !node.Status().MissesMostListed }))
	}
	for _, node := range listed {
		node.Crash()
	}
	n.run(45 * time.Second)
	for _, back := range [][]*testNode{listed[:2], listed[2:]} {
		if got := missing(); got < len(others)/2 {
			t.Fatalf("only %d of %d nodes miss most", got, len(others))
		}
		for _, node := range back {
			node.start().trust(listing(listed...))
		}
		n.run(2 * spareRetry)
	}
	if got := missing(); got > 0 {
		t.Errorf("%d nodes still miss most", got)
	}
}
