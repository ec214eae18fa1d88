package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// healWithin is how soon all tables must be faultless after a fault ends.
const healWithin = 8 * time.Second

// noticeWithin is a keepalive period, an eviction, and time to fill the gaps.
const noticeWithin = 50 * time.Second

func (n *testNet) partition(side []*testNode, oneWay bool) (rest []*testNode) {
	inside := map[*testNode]bool{}
	for _, node := range side {
		inside[node] = true
	}
	n.blocked = func(from, to *testNode) bool { return inside[from] != inside[to] && (inside[from] || !oneWay) }
	return slices.DeleteFunc(n.running(), func(node *testNode) bool { return inside[node] })
}

func TestEachSideOfAPartitionWorksAndTheyMergeWithoutBootstrapNodes(t *testing.T) {
	n := settledNet(t, *nodesFlag)
	for _, node := range n.nodes[:3] {
		node.Crash()
	}
	side := n.pick(0.3)
	rest := n.partition(side, false)
	n.run(noticeWithin)
	n.convergeAmong(side, 0)
	n.convergeAmong(rest, 0)
	n.blocked = nil
	n.converge(healWithin)
}

func TestAOneWayPartitionHeals(t *testing.T) {
	n := settledNet(t, *nodesFlag)
	n.partition(n.pick(0.05), true)
	n.run(40 * time.Second)
	n.blocked = nil
	n.converge(healWithin)
}

func TestAPartitionOfHoursHeals(t *testing.T) {
	n := settledNet(t, 8)
	n.partition(n.nodes[:4], false)
	n.run(2 * time.Hour)
	n.blocked = nil
	n.converge(healWithin)
}

func TestANodeThatIsCutOffKeepsItsTableAndComesBack(t *testing.T) {
	n := settledNet(t, *nodesFlag/2)
	lonely := []*testNode{n.firstNode(false), n.firstNode(true)}
	before := []int{lonely[0].Status().Contacts, lonely[1].Status().Contacts}
	n.blocked = func(from, to *testNode) bool { return slices.Contains(lonely, from) || slices.Contains(lonely, to) }
	n.run(3 * time.Minute)
	for i, node := range lonely {
		if s := node.Status(); !s.CutOff || s.Contacts != before[i] {
			t.Errorf("it had %d contacts, and now: %+v", before[i], s)
		}
	}
	n.blocked = nil
	n.converge(healWithin)
}

func TestPausedNodesComeBack(t *testing.T) {
	n := settledNet(t, *nodesFlag)
	for _, pause := range []time.Duration{5 * time.Second, time.Minute} {
		paused := n.pick(0.1)
		for _, node := range paused {
			node.Paused = true
		}
		n.run(pause)
		for _, node := range paused {
			node.resume()
		}
		n.converge(healWithin)
	}
}

func TestRestartedNodesComeBack(t *testing.T) {
	n := settledNet(t, *nodesFlag)
	for _, down := range []time.Duration{0, 10 * time.Second} {
		killed := n.pick(0.1)
		for _, node := range killed {
			node.Crash()
		}
		n.run(down)
		for _, node := range killed {
			node.start()
		}
		n.converge(healWithin)
	}
}

func TestAWholeNetworkRestarts(t *testing.T) {
	n := settledNet(t, *nodesFlag/2)
	for _, node := range n.nodes {
		node.start(node.Remember()...)
	}
	n.converge(healWithin)
}

func TestANodeThatRestartsInsideAPartitionFindsItsLatestContact(t *testing.T) {
	n := settledNet(t, 60)
	latest := n.add(false).start()
	n.converge(healWithin)
	met := slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.nat && node.roster.byAddr[latest.addr] != nil })
	if met < 0 {
		t.Fatal("no node behind NAT has met it")
	}
	node := n.nodes[met]
	node.Crash()
	n.run(2 * natTimeout) // so that the other cannot call it
	n.partition([]*testNode{node, latest}, false)
	node.restart()
	if n.run(10 * time.Second); node.roster.byAddr[latest.addr] == nil {
		t.Error("it is still alone")
	}
}

func TestDeadContactsAreReplaced(t *testing.T) {
	n := settledNet(t, *nodesFlag)
	for _, node := range n.pick(0.4) {
		node.Crash()
	}
	n.converge(noticeWithin)
}

func TestASuspectRecoversOrGoes(t *testing.T) {
	n := settledNet(t, 10)
	n.Loss = 0
	node := n.nodes[0]
	alive, dead := node.peerFor(n.nodes[1]), node.peerFor(n.nodes[2])
	n.nodes[2].Crash()
	alive.Missed(n.Clock.Now())
	dead.Missed(n.Clock.Now())
	n.run(1500 * time.Millisecond)
	if alive.Suspect() || !dead.Suspect() || dead.Gone {
		t.Fatal("only the dead one should be suspect, and not be gone yet")
	}
	n.run(10 * time.Second)
	if !dead.Gone || alive.Gone {
		t.Fatal("only the dead one should be gone")
	}
}

func TestHeavyLossEvictsNobody(t *testing.T) {
	n := settledNet(t, 30)
	n.Loss = 0.07
	n.run(5 * time.Minute)
	if evicted := n.total("peers_evicted"); evicted > 0 {
		t.Fatalf("%d evictions", evicted)
	}
}

func TestANodeWhoseNATGivesItANewPortCarriesOn(t *testing.T) {
	n := settledNet(t, 10)
	node := n.firstNode(true)
	known := n.nodes[0].peerFor(node)
	delete(n.byAddr, node.addr)
	node.addr = netip.AddrPortFrom(node.addr.Addr(), 9999)
	n.byAddr[node.addr] = node
	for _, p := range node.Within(ident.Subtree{}) {
		node.Probe(p)
	}
	node.flush()
	n.run(2 * time.Second)
	if known.Gone || known.Addr != node.addr {
		t.Fatalf("the peer is gone, or still at %v", known.Addr)
	}
	n.converge(0)
}

func TestANodeThatEndsUpBehindNATStopsClaimingToBeReachable(t *testing.T) {
	n := settledNet(t, 20)
	node := n.firstNode(false)
	node.nat, node.Paused = true, true // or it would open paths to the newcomers by dialing them back
	for range 12 {
		n.add(true).start()
	}
	n.run(10 * time.Second)
	node.resume()
	n.run(2 * recheckAfter)
	if node.Reachable() {
		t.Fatal("it still claims so")
	}
}

func TestANodeThatJoinedInsideAPartitionFindsThoseThatItOnlyHeardOf(t *testing.T) {
	n := newNet(t)
	n.found(1)
	other := n.add(false).start()
	n.add(false).start()
	n.run(10 * time.Second)
	joiner := n.add(false)
	n.partition([]*testNode{n.nodes[0], joiner}, false)
	joiner.start()
	n.run(15 * time.Second)
	n.nodes[0].Crash()
	n.blocked = nil
	if n.run(healWithin); joiner.peerFor(other) == nil {
		t.Fatal("it is stranded")
	}
}

func TestAnAddressThatWasOnlyHeardOfIsGivenUp(t *testing.T) {
	n := newNet(t)
	n.found(1)
	dead := n.add(false).start()
	n.run(10 * time.Second)
	dead.Crash()
	joiner := n.add(false).start()
	if n.run(10 * time.Second); len(joiner.dialer.referrals) != 1 || slices.Contains(joiner.Remember(), dead.addr) {
		t.Fatalf("it has %d leads, and remembers %v", len(joiner.dialer.referrals), joiner.Remember())
	}
	if n.run(referralFor + time.Minute); len(joiner.dialer.referrals) != 0 {
		t.Fatal("it is still being dialed")
	}
}

func TestANodeThatLostItsDiskIsCalledWhileMostOfTheNetworkIsDown(t *testing.T) {
	for _, outage := range []time.Duration{time.Minute, time.Hour} {
		n := newNet(t)
		n.found(1)
		for range 40 {
			n.add(false).start()
		}
		n.converge(20 * time.Second)
		survivors := n.nodes[len(n.nodes)-2:]
		for _, node := range n.nodes[:len(n.nodes)-2] {
			node.Crash()
		}
		n.run(outage)
		for _, node := range n.nodes[1:9] {
			node.start()
		}
		n.run(healWithin)
		for i, node := range n.nodes[1:9] {
			if node.peerFor(survivors[0]) == nil {
				t.Errorf("after an outage of %v, node %d has not been called", outage, i+1)
			}
		}
	}
}

func TestALongDeadAddressGetsFewHellosHoweverManyHaveLostIt(t *testing.T) {
	n := settledNet(t, 40)
	dead, hellos := n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return !node.nat && !slices.Contains(n.bootstrap, node.addr) })], 0
	dead.Crash()
	n.run(15 * time.Minute)
	n.tap = func(_ *testNode, d wire.Datagram) {
		if d.Addr == dead.addr {
			hellos++
		}
	}
	if n.run(time.Minute); hellos == 0 || hellos > 3*60 {
		t.Errorf("it got %d Hellos in a minute", hellos)
	}
}

func TestJoiningDoesNotWaitForEachDeadNodeThatPeersName(t *testing.T) {
	n := newNet(t)
	n.found(1)
	for range 40 {
		n.add(false).start()
	}
	n.converge(20 * time.Second)
	for range 5 {
		joiner := n.add(false)
		n.blocked = func(from, to *testNode) bool {
			return from == joiner && to != n.nodes[0] && to != n.nodes[1]
		}
		joiner.start()
		if n.run(2*tickPeriod + settleWithin + tickPeriod); !joiner.Joined() {
			t.Error("it has not joined")
		}
		joiner.Crash()
	}
}

func TestAPeerThatIsHeardButDoesNotHearIsSuspectUntilItAnswers(t *testing.T) {
	n := settledNet(t, 10)
	node, other := n.nodes[0], n.nodes[1]
	n.blocked = func(from, to *testNode) bool { return from == node && to == other }
	deaf := node.peerFor(other)
	node.Probe(deaf)
	node.flush()
	for i := range 35 {
		other.transport.send(contactOf(other.peerFor(node)), &wire.Response{})
		other.flush()
		if n.run(200 * time.Millisecond); i >= 25 && !deaf.Suspect() {
			t.Fatalf("it is not suspect after %d messages", i)
		}
	}
	n.blocked = nil
	if n.run(healWithin); node.peerFor(other) == nil || node.peerFor(other).Suspect() {
		t.Fatal("it is still suspect")
	}
}
