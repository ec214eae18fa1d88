package overlay

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/standin"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestSmallFreshNetworksJoin(t *testing.T) {
	for _, nats := range [][]bool{{false}, {true}, {false, false}, {true, true}, {true, false, false, true, false}} {
		for _, listsItself := range []bool{true, false} {
			n := newNet(t)
			n.crypto = session.Noise()
			if listsItself {
				n.found(1)
			} else {
				n.bootstrap = append(n.bootstrap, n.add(false).start().addr)
			}
			n.run(2 * time.Second)
			if !n.nodes[0].Joined() {
				t.Fatal("a node with nobody to join must count as joined")
			}
			for _, nat := range nats {
				n.add(nat).start()
			}
			n.converge(3 * time.Second)
			if !n.nodes[0].Reachable() {
				t.Fatal("the bootstrap node must be reachable")
			}
		}
	}
}

func TestEveryPairThatCanMeetDoesInASmallNetwork(t *testing.T) {
	for round := range 100 {
		n := newNet(t)
		n.Rand = rand.New(rand.NewPCG(*seedFlag, uint64(round)))
		n.found(1 + round%2)
		n.grow(2+round%7, time.Duration(round%3)*2*time.Second)
		if n.run(3 * time.Second); round%4 == 0 {
			n.nodes[len(n.nodes)-1].start()
		}
		n.run(3 * time.Second)
		for i, a := range n.nodes {
			for _, b := range n.nodes[:i] {
				if (!a.nat || !b.nat) && (a.peerFor(b) == nil || b.peerFor(a) == nil) {
					t.Fatalf("round %d: %+v has not met %+v", round, a.Status(), b.Status())
				}
			}
		}
	}
}

func TestJoinWaitsForABootstrapNodeThatIsDown(t *testing.T) {
	n := newNet(t)
	first := n.addAt(netip.MustParseAddrPort("[fd00::1]:7000"), false)
	n.bootstrap = []netip.AddrPort{first.addr}
	joiner := n.addAt(netip.MustParseAddrPort("[fd00::2]:7000"), false).start()
	n.run(time.Hour)
	if joiner.Joined() {
		t.Fatal("joined nobody")
	}
	first.start()
	n.converge(4 * time.Second)
}

func TestANodeRejoinsThroughRememberedPeersAndStaysReachable(t *testing.T) {
	n := settledNet(t, 20)
	node := n.firstNode(false)
	remembered := node.Remember()
	for _, gone := range append(n.nodes[:3:3], node) {
		gone.Crash()
	}
	n.run(time.Minute)
	node.start(remembered...)
	n.converge(3 * time.Second)
	if !node.Reachable() {
		t.Fatal("no stranger is left to prove it, so it had to remember")
	}
}

// One large network serves several checks, since making it is what takes the time.
func TestALargeNetwork(t *testing.T) {
	longtest.Only(t)
	n := settledNet(t, 3**nodesFlag)

	t.Run("knows who is behind NAT", func(t *testing.T) {
		wrong := 0
		for _, node := range n.nodes {
			if node.Status().Reach != map[bool]Reach{true: ReachNAT, false: ReachOpen}[node.nat] {
				wrong++
			}
		}
		if wrong > len(n.nodes)/100 {
			t.Errorf("%d nodes do not know", wrong)
		}
	})

	t.Run("fills its cells with different, mostly fast nodes", func(t *testing.T) {
		for range 10 {
			for _, node := range n.nodes {
				node.useEveryCell(fullUse)
			}
			n.run(time.Second)
		}
		keepers := map[ident.ID]float64{}
		for _, node := range n.nodes {
			for _, c := range node.cells.all {
				if c.fit < higherQuota/2 || c.fit > wholeQuota {
					t.Errorf("a cell has %d contacts", c.fit)
				}
				for _, p := range node.Within(c.tree) {
					keepers[p.ID]++
				}
			}
		}
		mean := func(upMbit float64) float64 {
			sum, count := 0.0, 0.0
			for _, node := range n.nodes {
				if node.Reachable() && node.upMbit == upMbit {
					sum, count = sum+keepers[node.id], count+1
				}
			}
			return sum / count
		}
		t.Logf("tables that hold a node of 1000, 100 and 20 Mbit/s: %.0f, %.0f, %.0f", mean(1000), mean(100), mean(20))
		if mean(1000) < 1.5*mean(100) || mean(100) < 1.5*mean(20) || mean(20) < mean(1000)/30 {
			t.Error("the samples are not weighted as they should be")
		}
	})

	t.Run("is quiet and steady when idle", func(t *testing.T) {
		const idle = 50
		versions := map[*testNode]uint64{}
		for _, node := range n.nodes {
			node.packets, node.bytes, versions[node] = 0, 0, node.Version()
		}
		n.run(idle * time.Second)
		packets, mostPackets := n.spread(func(node *testNode) int { return node.packets / idle })
		bytes, _ := n.spread(func(node *testNode) int { return node.bytes / idle })
		changes, _ := n.spread(func(node *testNode) int { return int(node.Version() - versions[node]) })
		sessions, mostSessions := n.spread(func(node *testNode) int { return len(node.roster.items) })
		t.Logf("%d sessions (most %d), %d packets/s (most %d), %d B/s, %d changes", sessions, mostSessions, packets, mostPackets, bytes, changes)
		if packets > 40 || mostPackets > 100 || changes > 10 || n.total("peers_evicted") > 0 {
			t.Errorf("too busy, or %d evictions", n.total("peers_evicted"))
		}
		for _, node := range n.nodes {
			for _, p := range node.Within(ident.Subtree{}) {
				if want := 2 * oneWay(node, n.byAddr[p.Addr]); p.RTT != want {
					t.Fatalf("a contact has RTT %v, not %v", p.RTT, want)
				}
				if idle := n.Clock.Now() - n.lastSent[[2]netip.AddrPort{node.addr, p.Addr}]; node.nat && idle >= 25*time.Second {
					t.Fatalf("a NAT's mapping has been idle for %v", idle)
				}
			}
		}
	})

	t.Run("hardly pings", func(t *testing.T) {
		n.run(time.Minute)
		for _, node := range n.nodes {
			node.packets = 0
		}
		n.run(30 * time.Second)
		if rate := n.meanPackets() / 30; rate > 5 {
			t.Errorf("a node sends %.1f packets a second", rate)
		}
	})

	t.Run("notices a death in every table within 27 s", func(t *testing.T) {
		for _, nat := range []bool{false, true} {
			i := slices.IndexFunc(n.nodes[3:], func(node *testNode) bool { return node.nat == nat })
			if slowest := slices.Max(n.noticeTimes(n.nodes[3+i])); slowest > 27*time.Second {
				t.Errorf("it took %v, for a node with NAT %v", slowest, nat)
			}
		}
		n.t = t
		n.converge(healWithin)
	})

	t.Run("soon knows a newcomer", func(t *testing.T) {
		n.t = t
		for _, nat := range []bool{false, true} {
			n.add(nat).start()
			n.converge(4 * time.Second)
		}
	})

	t.Run("takes in a tenth more at once", func(t *testing.T) {
		n.t = t
		n.grow(len(n.nodes)/10, 0)
		n.converge(10 * time.Second)
	})

	t.Run("replaces a contact that swallows work, and does not take it back", func(t *testing.T) {
		node := n.firstNode(false)
		cell := node.cells.all[0]
		bad, before := node.Within(cell.tree)[0], cell.fit
		bad.Blame(n.Clock.Now())
		bad.Blame(n.Clock.Now())
		n.run(8 * time.Second)
		node.cells.dialBest(cell, []wire.Contact{{Top: bad.ID.Top(), Addr: bad.Addr, UpKbit: fastestKbit}})
		n.run(2 * time.Second)
		if node.table.get(bad.ID.Top()) != nil || cell.fit != before {
			t.Errorf("it is still there, or the cell went from %d to %d contacts", before, cell.fit)
		}
	})
}

func TestContactsLearnOfANewRate(t *testing.T) {
	n := settledNet(t, 10)
	n.nodes[0].upMbit = 10
	n.run(3 * time.Second)
	for _, node := range n.nodes[1:] {
		if got := node.peerFor(n.nodes[0]).UpKbit; got != 10_000 {
			t.Fatalf("a contact still believes %d kbit/s", got)
		}
	}
}

func TestTheStandInGivesTheSameRunAsNoise(t *testing.T) {
	outcome := func(crypto session.Crypto) (all []any) {
		n := newNet(t)
		n.crypto, n.Loss = crypto, 0.05
		n.found(2)
		n.grow(15, time.Second)
		n.nodes[5].start()
		n.run(30 * time.Second)
		for _, node := range n.nodes {
			all = append(all, slices.Clone(node.table.tops), node.Status(), node.packets, node.bytes, node.env.Counts())
		}
		return all
	}
	if a, b := outcome(session.Noise()), outcome(standin.Sessions()); !reflect.DeepEqual(a, b) {
		t.Fatalf("the runs differ:\n%v\n%v", a, b)
	}
}

// A first node with an empty disk gives its peers five seconds to call.
func TestALoneNodeReachesAReturningBootstrapNodeThroughABurstOfLoss(t *testing.T) {
	for away := 10 * time.Second; away < 13*time.Second; away += 250 * time.Millisecond {
		n := newNet(t)
		first := n.add(false)
		n.bootstrap = append(n.bootstrap, first.addr)
		caller := n.add(false).start()
		n.run(away)
		burst := 4
		n.blocked = func(from, _ *testNode) bool {
			if from != caller {
				return false
			}
			burst--
			return burst >= 0
		}
		first.start()
		if n.run(5 * time.Second); len(first.roster.items) == 0 {
			t.Errorf("back after %v, the first node was not called", away)
		}
	}
}

func TestNodesThatJoinThroughASlowHandshakeMeetWithinTwoSeconds(t *testing.T) {
	n := newNet(t)
	n.found(1)
	seed := n.nodes[0]
	a, b := n.add(false), n.add(false)
	a.region, b.region = seed.region, seed.region
	// The first Hellos wait in the socket of a bootstrap node that stands still.
	const stall = 1900 * time.Millisecond
	resumed := n.Clock.Now() + stall
	n.blocked = func(_, _ *testNode) bool { return n.Clock.Now() < resumed }
	waiting := map[*testNode]bool{}
	n.tap = func(from *testNode, d wire.Datagram) {
		if n.Clock.Now() < resumed && !waiting[from] {
			waiting[from] = true
			n.Clock.After(resumed-n.Clock.Now(), func() { n.carry(from, d) })
		}
	}
	a.start()
	b.start()
	n.run(stall + 2*time.Second)
	if a.roster.byAddr[b.addr] == nil {
		t.Error("they have not met")
	}
}
