package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// noticeTimes kills a node, and returns in order how long each table that held it took to find it suspect.
func (n *testNet) noticeTimes(dead *testNode) (times []time.Duration) {
	var views []*peer.Peer
	dead.Crash()
	for _, node := range n.running() {
		if p := node.peerFor(dead); p != nil {
			views = append(views, p)
		}
	}
	const step = 250 * time.Millisecond
	for waited := step; len(views) > 0; waited += step {
		n.run(step)
		views = slices.DeleteFunc(views, func(p *peer.Peer) bool {
			noticed := p.Gone || p.Suspect()
			if noticed {
				times = append(times, waited)
			}
			return noticed
		})
	}
	return times
}

// BenchmarkNoticingADeath measures an idle network, in which only pings can show a death.
func BenchmarkNoticingADeath(b *testing.B) {
	n := settledNet(b, *nodesFlag)
	n.run(3 * time.Minute)
	for _, node := range n.nodes {
		node.packets = 0
	}
	n.run(time.Minute)
	b.ReportMetric(n.meanPackets()/60, "packets/node/s")
	var times []time.Duration
	for _, dead := range n.pick(1)[:12] {
		times = append(times, n.noticeTimes(dead)...)
		n.run(5 * time.Second)
	}
	slices.Sort(times)
	for name, share := range map[string]float64{"p50-s": 0.5, "p95-s": 0.95, "p99-s": 0.99, "max-s": 1} {
		b.ReportMetric(times[int(share*float64(len(times)-1))].Seconds(), name)
	}
}

func (n *testNet) meanPackets() (mean float64) {
	for _, node := range n.nodes {
		mean += float64(node.packets) / float64(len(n.nodes))
	}
	return mean
}

func TestFalseReportsEvictNobodyAndCostFewPings(t *testing.T) {
	n := settledNet(t, *nodesFlag)
	n.Loss = 0
	node, liar, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	c, pings := contactOf(node.peerFor(victim)), map[env.Time]bool{}
	for range 60 {
		claims := liar.claimsFor(contactOf(liar.peerFor(node)))
		claims.Silent = []uint64{victim.id.Top()}
		node.Handle(node.peerFor(liar), &wire.Ping{Claims: claims})
		n.run(time.Second)
		pings[c.ping.sent] = true
		if c.Gone || c.Suspect() {
			t.Fatal("the report was believed")
		}
	}
	if len(pings) < 3 || len(pings) > 5 {
		t.Errorf("%d pings in a minute, want one after each shortest rest", len(pings))
	}
}

func TestOnlyNodesWhosePathsCrossTheirNATSendKeepalives(t *testing.T) {
	n := settledNet(t, 120)
	n.Loss = 0
	forwarded := n.add(true).forward(netip.MustParseAddrPort("10.9.9.9:9000"))
	forwarded.start().Advertise(forwarded.forwarded)
	n.run(time.Minute)
	for _, node := range n.nodes {
		if node.nat != (node.keepalives > 0) {
			t.Errorf("a node with NAT %v has sent %d keepalives", node.nat, node.keepalives)
		}
	}
	for _, c := range forwarded.roster.items {
		idle := n.Clock.Now() - n.lastSent[[2]netip.AddrPort{c.observed, c.Addr}]
		if c.observed == forwarded.addr && idle >= 25*time.Second {
			t.Errorf("a path beside the forwarded port has been idle for %v", idle)
		}
	}
}

func TestManyDeadContactsGetFewPingsEach(t *testing.T) {
	n := settledNet(t, 80)
	n.Loss = 0
	node := n.nodes[0]
	pings := map[*contact]map[env.Time]bool{}
	for _, dead := range n.nodes[40:] {
		dead.Crash()
		p := node.peerFor(dead)
		if p != nil {
			pings[contactOf(p)] = map[env.Time]bool{}
			node.Probe(p)
		}
	}
	for range 200 {
		for c, times := range pings {
			times[c.ping.sent] = true
		}
		n.run(100 * time.Millisecond)
	}
	if len(pings) < 25 {
		t.Fatalf("only %d contacts died", len(pings))
	}
	for c, times := range pings {
		if !c.Gone || len(times) > 8 {
			t.Fatalf("after %d pings in 20 s a dead contact is gone: %v", len(times), c.Gone)
		}
	}
}

func TestRoutinePingsLeaveWithOtherDatagrams(t *testing.T) {
	n := settledNet(t, 10)
	n.Loss = 0
	n.run(time.Minute)
	node, carried := n.firstNode(false), 0
	node.pings = 0
	for range 100 {
		node.flush() // which sets its clock
		before := node.pings
		for _, p := range node.table.items {
			node.carry(p)
		}
		carried += node.pings - before
		node.flush()
		n.run(time.Second)
	}
	if carried < 4*len(node.table.items) || carried > 8*len(node.table.items) || node.pings > carried {
		t.Errorf("%d of %d pings were piggybacked, for %d contacts", carried, node.pings, len(node.table.items))
	}
}
