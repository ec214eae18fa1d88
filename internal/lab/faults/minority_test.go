package faults_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestNoNodeBecomesReadyWithoutMostOfTheNetwork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct{ nodes, side int }{{10, 4}, {11, 5}, {30, 5}, {30, 14}, {31, 15}, {150, 60}} {
		for _, after := range []time.Duration{0, 3 * time.Second, 40 * time.Second} {
			t.Run(fmt.Sprintf("%d of %d after %v", c.side, c.nodes, after), func(t *testing.T) {
				if c.nodes > 100 {
					longtest.Only(t)
				}
				t.Parallel()
				const cut = 2 * time.Second
				heal := cut + after + 25*time.Second
				p := quietPlan(c.nodes, heal+15*time.Second)
				side := bystanders(p)[:c.side]
				p.Faults = []plan.Fault{
					{Kind: scenario.Kill, At: time.Second, For: cut + after - time.Second, Nodes: side[:1]},
					{Kind: scenario.Partition, At: cut, For: heal - cut, Nodes: side},
				}
				readyOnlyAfter(t, p, side[0], heal)
			})
		}
	}
}

func TestNoNodeBecomesReadyOnOneSideOfAnEvenSplit(t *testing.T) {
	knownbug.Expect(t, "the partition ended at")
	const heal = 55 * time.Second
	p := quietPlan(10, heal+15*time.Second)
	side := bystanders(p)[:5]
	p.Faults = []plan.Fault{
		{Kind: scenario.Partition, At: time.Second, For: heal - time.Second, Nodes: side},
		{Kind: scenario.Kill, At: 25 * time.Second, For: time.Second / 10, Nodes: side[:1]},
	}
	readyOnlyAfter(t, p, side[0], heal)
}

// No one table can tell 58 from 62.
func TestNoNodeBecomesReadyAmongJustUnderHalfOfALargeNetwork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	restartsInTurnStayUnready(t, 120, anyOf(58, rand.NewPCG(58, 2)))
}

func TestNoNodeBecomesReadyAmongTheFirst50Of101(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const cut, heal = 2 * time.Second, 45 * time.Second
	p := quietPlan(101, heal+15*time.Second)
	p.HeaderVersion = block.V2 // the version that this run was written with
	side := bystanders(p)[:50]
	p.Faults = []plan.Fault{
		{Kind: scenario.Partition, At: cut, For: heal - cut, Nodes: side},
		{Kind: scenario.Kill, At: 25 * time.Second, For: time.Second / 10, Nodes: side[:1]},
	}
	readyOnlyAfter(t, p, side[0], heal)
}

// The side is the nodes nearest to the one that restarts, which chance gives it now and then.
func TestMinority_TwoThirdsOfASmallMemoryAreNoQuorum(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "the partition ended at")
	const cut, heal = 2 * time.Second, 35 * time.Second
	p := quietPlan(101, heal+time.Second)
	side := bystanders(p)
	own := p.Nodes[side[0]].Key.ID().Top()
	slices.SortFunc(side, func(a, b int) int { return cmp.Compare(p.Nodes[a].Key.ID().Top()^own, p.Nodes[b].Key.ID().Top()^own) })
	p.Faults = []plan.Fault{
		{Kind: scenario.Partition, At: cut, For: heal - cut, Nodes: side[:50]},
		{Kind: scenario.Kill, At: 25 * time.Second, For: time.Second / 10, Nodes: side[:1]},
	}
	readyOnlyAfter(t, p, side[0], heal)
}

// Some of these nodes have most of the peers that they remember on their side.
func TestNoNodeBecomesReadyByTheLuckOfItsMemory(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	restartsInTurnStayUnready(t, 200, anyOf(92, rand.NewPCG(1, 1)))
}

// anyOf chooses n nodes at random.
func anyOf(n int, source rand.Source) func([]int) []int {
	return func(all []int) []int {
		rand.New(source).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return all[:n]
	}
}

// The nodes of this side have been each other's contacts, and meet again when they fill their tables.
func TestNoNodeBecomesReadyInAMinorityOfTheEarliestNodes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	restartsInTurnStayUnready(t, 120, func(all []int) []int { return all[:55] })
}

// restartsInTurnStayUnready cuts some bystanders off, and restarts 16 of them.
func restartsInTurnStayUnready(t *testing.T, nodes int, choose func([]int) []int) {
	t.Helper()
	const cut, heal = 2 * time.Second, 60 * time.Second
	p := quietPlan(nodes, heal+15*time.Second)
	side := choose(bystanders(p))
	p.Faults = []plan.Fault{{Kind: scenario.Partition, At: cut, For: heal - cut, Nodes: side}}
	restarted := side[:16]
	for i, node := range restarted {
		p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: time.Duration(20+2*i) * time.Second, For: time.Second / 10, Nodes: []int{node}})
	}
	records := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}).Record.Nodes
	for _, node := range restarted {
		wantReadyOnlyAfter(t, records[node].Readiness, heal)
	}
}

// The side has five of the eleven reachable nodes, and half of those behind NAT.
func TestNodesBehindNATDoNotLiftAMinority(t *testing.T) {
	t.Parallel()
	const heal = 55 * time.Second
	p := quietPlan(27, heal+15*time.Second)
	side := bystanders(p)[:13]
	for _, i := range bystanders(p)[5:21] {
		p.Nodes[i].NAT = true
	}
	p.Faults = []plan.Fault{
		{Kind: scenario.Partition, At: time.Second, For: heal - time.Second, Nodes: side},
		{Kind: scenario.Kill, At: 25 * time.Second, For: time.Second / 10, Nodes: side[:1]},
	}
	readyOnlyAfter(t, p, side[0], heal)
}

func TestARestartNeedsNoOperatorAfterHalfOfTheNodesHaveDied(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{8, 10, 30} {
		for _, after := range []time.Duration{0, 25 * time.Second} {
			t.Run(fmt.Sprintf("%d after %v", nodes, after), func(t *testing.T) {
				t.Parallel()
				p := quietPlan(nodes, after+30*time.Second)
				restartsByItself(t, p, p.Initial()[:nodes/2], after)
			})
		}
	}
}

func TestARestartNeedsNoOperatorWhileNodesBehindNATMakeUpMostOfTheNetwork(t *testing.T) {
	t.Parallel()
	p := quietPlan(12, 50*time.Second)
	for _, i := range bystanders(p)[:6] {
		p.Nodes[i].NAT = true
	}
	reachable := p.Select(func(n *plan.Node) bool { return !n.NAT })
	restartsByItself(t, p, reachable[:4], 20*time.Second)
}

// restartsByItself runs a plan in which some nodes die for good, and the last one restarts some time after.
func restartsByItself(t *testing.T, p *plan.Plan, dead []int, after time.Duration) {
	t.Helper()
	node := len(p.Nodes) - 1
	p.Faults = []plan.Fault{
		{Kind: scenario.Kill, At: time.Second, Nodes: dead},
		{Kind: scenario.Kill, At: time.Second + after, For: time.Second, Nodes: []int{node}},
	}
	o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}})
	if n := o.Record.Nodes[node]; !n.Readiness[len(n.Readiness)-1].Ready || len(n.Forced) > 0 {
		t.Errorf("its readiness was %v, and its operator acted at %v", n.Readiness, n.Forced)
	}
}

// quietPlan has reachable nodes with little to send.
func quietPlan(nodes int, duration time.Duration) *plan.Plan {
	s := reference(nodes, duration)
	s.Blocks.Producers, s.Blocks.Size = 1, scenario.Sizes{Min: 1000, Max: 1000}
	p := must(plan.New(s))
	for i := range p.Nodes {
		p.Nodes[i].NAT = false
	}
	return p
}

func bystanders(p *plan.Plan) []int {
	return p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap })
}

// readyOnlyAfter runs a plan in which a node must become ready again, but not before a time.
func readyOnlyAfter(t *testing.T, p *plan.Plan, node int, heal time.Duration) {
	t.Helper()
	wantReadyOnlyAfter(t, run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}).Record.Nodes[node].Readiness, heal)
}

func wantReadyOnlyAfter(t *testing.T, changes []record.Readiness, heal time.Duration) {
	t.Helper()
	if i := slices.IndexFunc(changes, func(r record.Readiness) bool { return r.Ready && r.At > 0 }); i < 0 || changes[i].At < heal {
		t.Errorf("the partition ended at %v, and its readiness was %v", heal, changes)
	}
}

func TestANodeWithLongRoundTripsConvincesItsSample(t *testing.T) {
	t.Parallel()
	p := quietPlan(30, 40*time.Second)
	far := p.Classes[0]
	far.Name, far.AccessMs = "far", 600
	p.Classes = append(slices.Clone(p.Classes), far)
	p.Faults = []plan.Fault{{Kind: scenario.Kill, Nodes: p.Bootstrap()[1:]}}
	readyOnlyAfter(t, p, addJoiner(p, far.Name, time.Second), 0)
}

func TestANewNodeInAMinorityDoesNotGetReadyByARestart(t *testing.T) {
	t.Parallel()
	const heal = 45 * time.Second
	p := quietPlan(24, heal+15*time.Second)
	side := slices.Concat(bystanders(p)[:9], p.Bootstrap()[:1])
	p.Faults = []plan.Fault{
		{Kind: scenario.Kill, At: time.Second, For: time.Second, Nodes: side[:1], Disk: scenario.Empty},
		{Kind: scenario.Partition, At: 2 * time.Second, For: heal - 2*time.Second, Nodes: side},
		{Kind: scenario.Kill, At: 25 * time.Second, For: time.Second, Nodes: side[:1]},
	}
	readyOnlyAfter(t, p, side[0], heal)
}

func TestMajority_AStartOnTheLargerSideOfANearTieIsReady(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "on the larger side, and unready")
	const cut, end = 2 * time.Second, 45 * time.Second
	p := quietPlan(200, end)
	all := bystanders(p)
	small := anyOf(98, rand.NewPCG(1, 1))(all)
	p.Faults = []plan.Fault{{Kind: scenario.Partition, At: cut, For: end - cut, Nodes: small}}
	restarted := all[len(small):][:4]
	for i, node := range restarted {
		p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: time.Duration(20+2*i) * time.Second, For: time.Second / 10, Nodes: []int{node}})
	}
	records := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}).Record.Nodes
	for _, node := range restarted {
		if !slices.ContainsFunc(records[node].Readiness, func(r record.Readiness) bool { return r.Ready && r.At > cut && r.At < end }) {
			t.Errorf("node %d is on the larger side, and unready until the heal: %v", node, records[node].Readiness)
		}
	}
}
