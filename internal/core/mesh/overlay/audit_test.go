package overlay

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

var (
	seedFlag  = flag.Uint64("seed", 1, "seed of the test networks")
	nodesFlag = flag.Int("nodes", 80, "size of the test networks; the largest has three times as many")
)

// faults counts the ways in which tables differ from what an all-knowing observer would make them.
type faults struct {
	Unjoined, FalselyReachable, WrongDepth int
	MissingMembers, EmptyCells, Dead       int
}

// audit judges the tables of the given nodes, taking them for the whole network.
func audit(nodes []*testNode) (f faults) {
	var all, reachable sorted[*testNode]
	for _, node := range nodes {
		all.insert(node.id.Top(), node)
		if node.Reachable() {
			reachable.insert(node.id.Top(), node)
		}
	}
	depthAt := func(top uint64) (depth int) {
		for len(reachable.within(ident.SubtreeAt(top, depth))) > neighbourhoodSize {
			depth++
		}
		return depth
	}
	count := func(counter *int, fault bool) {
		if fault {
			*counter++
		}
	}
	for _, node := range nodes {
		depth := depthAt(node.id.Top())
		count(&f.Unjoined, !node.Joined())
		count(&f.FalselyReachable, node.nat && node.Reachable())
		count(&f.WrongDepth, node.Depth() != depth)
		for _, member := range all.within(node.id.Subtree(depth)) {
			if p := node.peerFor(member); member != node && (node.Reachable() || member.Reachable()) {
				count(&f.MissingMembers, p == nil || p.Reachable != member.Reachable())
			}
		}
		for _, p := range node.Within(ident.Subtree{}) {
			count(&f.Dead, all.get(p.ID.Top()) == nil)
		}
		for bucket := range depth {
			cells := map[ident.Subtree]bool{}
			for _, other := range reachable.within(node.id.Bucket(bucket)) {
				cell := other.id.Subtree(max(bucket+1, min(bucket/4*4+4, other.Depth())))
				cells[cell] = cells[cell] || node.peerFor(other) != nil
			}
			for _, covered := range cells {
				count(&f.EmptyCells, !covered)
			}
		}
	}
	return f
}

// converge runs until the tables of the running nodes are faultless, which must be within a limit.
func (n *testNet) converge(limit time.Duration) {
	n.t.Helper()
	n.convergeAmong(n.running(), limit)
}

func (n *testNet) convergeAmong(nodes []*testNode, limit time.Duration) {
	n.t.Helper()
	start := n.Clock.Now()
	for f := audit(nodes); f != (faults{}); f = audit(nodes) {
		if n.Clock.Now()-start >= limit {
			n.t.Fatalf("after %v: %+v", limit, f)
		}
		n.run(500 * time.Millisecond)
	}
	n.t.Logf("%d tables faultless after %v", len(nodes), n.Clock.Now()-start)
}

// spread returns the median and the greatest of a measure over the running nodes.
func (n *testNet) spread(measure func(*testNode) int) (median, most int) {
	var values []int
	for _, node := range n.running() {
		values = append(values, measure(node))
	}
	slices.Sort(values)
	return values[len(values)/2], values[len(values)-1]
}

// settledNet returns a network that has had time to join, with 1% loss.
func settledNet(t testing.TB, nodes int) *testNet {
	t.Helper()
	n := newNet(t)
	n.Loss = 0.01
	n.found(3)
	n.add(true).start()
	n.grow(nodes-4, time.Duration(nodes)*2*time.Millisecond)
	n.converge(10 * time.Second)
	n.run(10 * time.Second)
	return n
}

// total sums a counter over the running nodes.
func (n *testNet) total(counter env.Counter) (sum uint64) {
	for _, node := range n.running() {
		sum += node.env.Counts()[counter]
	}
	return sum
}

// firstNode returns a running node, not a bootstrap node, that is behind NAT or else reachable.
func (n *testNet) firstNode(nat bool) *testNode {
	nodes := n.running()[len(n.bootstrap):]
	return nodes[slices.IndexFunc(nodes, func(node *testNode) bool { return node.nat == nat && node.Reachable() != nat })]
}
