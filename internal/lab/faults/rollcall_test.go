package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// The producer's only replicas are in nobody's table when it starts, so it finds them only among the nodes that
// its peers have lost. The promises would excuse a reused number here.
func TestAWipedProducerFindsReplicasThatAreJustBackFromAPartition(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const heal = 30 * time.Second
			s := reference(24, heal+10*time.Second)
			s.Seed, s.Blocks.Producers = seed, 1
			s.Blocks.Size, s.Blocks.Interval.Duration = scenario.Sizes{Min: 1000, Max: 1000}, 200*time.Millisecond
			p := must(plan.New(s))
			producer := p.Slots[0].Producer
			replicas := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap && !n.NAT })[:p.Confirmations()]
			p.Faults = []plan.Fault{
				{Kind: scenario.Partition, For: heal, Nodes: append(slices.Clone(replicas), producer)},
				{Kind: scenario.Kill, At: heal - time.Second, For: time.Second, Nodes: []int{producer}, Disk: scenario.Empty},
			}
			o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1, Unnumbered: true}})
			keeps(t, o, 3)
			if numbers := o.Excused[check.Numbers]; len(numbers.Excused) > 0 {
				t.Errorf("it signed numbers again: %+v", numbers)
			}
		})
	}
}
