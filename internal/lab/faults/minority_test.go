package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

func TestNoNodeBecomesReadyWithoutMostOfTheNetwork(t *testing.T) {
	for _, c := range []struct{ nodes, side int }{{10, 4}, {10, 5}, {30, 5}, {30, 14}, {30, 15}, {150, 60}} {
		for _, after := range []time.Duration{0, 3 * time.Second, 40 * time.Second} {
			t.Run(fmt.Sprintf("%d of %d after %v", c.side, c.nodes, after), func(t *testing.T) {
				if c.nodes > 100 {
					onlyIfLong(t)
				}
				t.Parallel()
				const cut = 2 * time.Second
				heal := cut + after + 25*time.Second
				s := reference(c.nodes, heal+15*time.Second)
				s.Blocks.Producers, s.Blocks.Size = 1, scenario.Sizes{Min: 1000, Max: 1000}
				p := must(plan.New(s))
				for i := range p.Nodes {
					p.Nodes[i].NAT = false
				}
				side := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap })[:c.side]
				p.Faults = []plan.Fault{
					{Kind: scenario.Kill, At: time.Second, For: cut + after - time.Second, Nodes: side[:1]},
					{Kind: scenario.Partition, At: cut, For: heal - cut, Nodes: side},
				}
				o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}})
				changes := o.Record.Nodes[side[0]].Readiness
				if i := slices.IndexFunc(changes, func(r record.Readiness) bool { return r.Ready && r.At > cut }); i < 0 || changes[i].At < heal {
					t.Errorf("the partition lasted from %v to %v, and its readiness was %v", cut, heal, changes)
				}
			})
		}
	}
}
