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
// its peers have lost. Without that, one seed in nine signs a number again.
func TestAWipedProducerFindsReplicasThatAreJustBackFromAPartition(t *testing.T) {
	t.Parallel()
	for seed := range uint64(32) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const heal = 30 * time.Second
			s := reference(7, heal+10*time.Second)
			s.Seed, s.Beta, s.Blocks.Producers = seed, 2, 1
			s.Blocks.Size, s.Blocks.Interval.Duration = scenario.Sizes{Min: 1000, Max: 1000}, time.Second
			p := must(plan.New(s))
			producer := p.Slots[0].Producer
			replicas := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap && !n.NAT })[:2]
			p.Faults = []plan.Fault{
				{Kind: scenario.Partition, For: heal, Nodes: append(slices.Clone(replicas), producer)},
				{Kind: scenario.Kill, At: heal / 6, For: heal * 5 / 6, Nodes: []int{producer}, Disk: scenario.Empty},
			}
			o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1, Unnumbered: true}})
			keeps(t, o, 3)
			if numbers := o.Excused[check.Numbers]; len(numbers.Excused) > 0 {
				t.Errorf("it signed numbers again: %+v", numbers)
			}
		})
	}
}
