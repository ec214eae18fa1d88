package faults_test

import (
	"maps"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// In these runs the bytes or the cycles do not fit in the time. journal/bugs/late-for-want-of-capacity.md has the sums.

// The blocks are 15% over the mean of the chain, whose sizes are random.
func TestANodeOnDSLThatRestartsOnTheFastChainIsInTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, `on "dsl" lacked block`)
	s := must(scenario.Load("../../../scenarios/fast-chain.toml"))
	s.Nodes, s.Churn.PerHour, s.Blocks.Producers, s.Blocks.Size = 12, 0, 2, scenario.Sizes{Min: 1_150_000, Max: 1_150_000}
	s.Warmup.Duration, s.Duration.Duration = 0, 19*time.Second
	p := must(plan.New(s))
	node := addJoiner(p, "dsl", 0)
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: 2 * time.Second, For: 5 * time.Second, Nodes: []int{node}})
	keeps(t, run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}), 2)
}

func TestNodesThatShareASlowMachineAreInTimeAfterItsRestart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "in reach")
	keeps(t, restartOnASlowMachine(t), 2)
}

// restartOnASlowMachine has half of the nodes return after 30 s. Those with odd numbers share a slow machine.
func restartOnASlowMachine(t *testing.T, more ...plan.Fault) *faults.Outcome {
	p := must(plan.New(reference(40, 42*time.Second)))
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: time.Second, For: 30 * time.Second, Nodes: p.Initial()[20:]})
	p.Faults = append(p.Faults, more...)
	machines := sim.Machines{PerMachine: 20, SlowEvery: 2, Slowdown: 3}
	return run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1, Machines: machines}})
}

// One of the nodes that return has a block that never left it, and gets a turn about once a second.
func TestAStarvedSoleHolderGetsItsBlockOutBeforeAnyStartGivesUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const producer = 29 // of the block at 0 s
	o := restartOnASlowMachine(t, plan.Fault{Kind: scenario.Partition, For: 2 * time.Second, Nodes: []int{producer}})
	for _, v := range o.Violations {
		if v.Rule == check.ReadyEarly {
			t.Error(v.Detail)
		}
	}
	before, after := map[record.Block]int{}, map[record.Block]int{}
	for _, n := range o.Record.Nodes {
		for _, save := range n.Saves {
			if after[save.Block]++; save.At < 31*time.Second {
				before[save.Block]++
			}
		}
	}
	maps.DeleteFunc(before, func(_ record.Block, holders int) bool { return holders > 1 })
	if len(before) == 0 {
		t.Fatal("no block had a sole holder")
	}
	for b := range before {
		if after[b] < len(o.Record.Nodes) {
			t.Errorf("%d nodes have the sole holder's block", after[b])
		}
	}
}

// The chain takes 4 Mbit/s. To keep up, a node must save one block for each that is published. After an absence of 59
// minutes, it must save two missed blocks besides for every three, or the last ones expire first.
func TestASlowLinkCarriesAllThatItsNodeIsOwed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const joins, ends = time.Minute, 2 * time.Minute
	for name, c := range map[string]struct{ mbit, needed float64 }{"live blocks": {3, 1}, "an hour's absence": {6, 5.0 / 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "for each that was published")
			s := reference(4, ends)
			p := must(plan.New(s))
			p.Classes = append(p.Classes, scenario.Link{Name: "slow", UpMbit: 10, DownMbit: c.mbit, QueueMs: 200, LossBurst: 1, MTU: 1500})
			node := addJoiner(p, "slow", joins)
			var saved time.Duration
			for _, save := range run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}).Record.Nodes[node].Saves {
				if save.At <= ends {
					saved += s.Blocks.Interval.Duration
				}
			}
			if pace := saved.Seconds() / (ends - joins).Seconds(); pace < c.needed {
				t.Errorf("it saved %.2f blocks for each that was published, and needs %.2f", pace, c.needed)
			}
		})
	}
}

// The producer has pushed the block to the only relay before anybody can know, and must then send each other node a copy.
func TestTheMeanHoldsThoughTheOnlyOtherRelayCorruptsTheBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "block sizes on average")
	s := reference(2, 7*time.Second)
	s.Blocks.Producers, s.Blocks.ProducerLink = 1, scenario.Names{"cloud"}
	p := must(plan.New(s))
	relay := p.Select(func(n *plan.Node) bool { return !n.Producer })
	p.Nodes[relay[0]].NAT = false
	for range 4 {
		node := addJoiner(p, "fibre", 0)
		p.Nodes[node].HardNAT = true
	}
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Corrupt, At: 5 * time.Second, For: 5 * time.Second, Nodes: relay})
	keeps(t, run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}), 4)
}

func TestOutage_ANodeOnDSLIsInTimeAfterTwoMinutes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "it was ready after")
	const back = 121 * time.Second
	s := reference(8, back+20*time.Second)
	s.Votes.Rate, s.Churn.PerHour = 0, 0
	p := must(plan.New(s))
	node := addJoiner(p, "dsl", 0)
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: time.Second, For: back - time.Second, Nodes: []int{node}})
	changes := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}).Record.Nodes[node].Readiness
	if last := changes[len(changes)-1]; last.Ready && last.At > back+10*time.Second {
		t.Errorf("it was ready after %v", last.At-back)
	}
}
