package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// fromFewHolders has all but some nodes on cable come back empty, and returns how long they took for 16 blocks, and how long
// the holders' uplinks need together for one copy of those.
func fromFewHolders(t testing.TB, seed uint64, holders int) (took, least time.Duration) {
	const blocks, back = 16, 22 * time.Second
	s := scenario.Builtin()
	s.Seed, s.Nodes, s.Events, s.Votes.Rate, s.Blocks.Producers, s.Blocks.ProducerLink = seed, 16, nil, 0, 2, nil
	s.Warmup.Duration, s.Blocks.Interval.Duration, s.Duration.Duration, s.Drain.Duration = 0, time.Second, blocks*time.Second, 30*time.Second
	p := must(plan.New(s))
	cable := slices.IndexFunc(p.Classes, func(l scenario.Link) bool { return l.Name == "cable" })
	var wiped []int
	for i := range p.Nodes {
		if n := &p.Nodes[i]; i-len(wiped) < holders && !n.Producer && !n.NAT {
			n.Class, n.UpMbit, n.DownMbit = cable, 0, 0
		} else {
			wiped = append(wiped, i)
		}
	}
	p.Faults = []plan.Fault{{Kind: scenario.Kill, At: back - 2*time.Second, For: 2 * time.Second, Nodes: wiped, Disk: scenario.PeersOnly}}
	o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}})
	for _, i := range wiped {
		saves := o.Record.Nodes[i].Saves
		if len(saves) != 2*blocks {
			t.Fatalf("node %d saved %d blocks in its two runs", i, len(saves))
		}
		took = max(took, saves[len(saves)-1].At-back)
	}
	seconds := float64(blocks*p.Slots[0].Size) / (float64(holders) * p.Classes[cable].UpMbit * wire.Mbit)
	return took, time.Duration(seconds * float64(time.Second))
}

// If each of them sent a copy of every block, four would take as long as one.
func TestFourSlowHoldersAreFasterThanOneCouldBe(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const holders = 4
	if took, least := fromFewHolders(t, *first, holders); took > holders*least {
		t.Errorf("it took %v, where one holder needs %v", took, holders*least)
	}
}

func BenchmarkCatchUpFromFewHolders(b *testing.B) {
	for _, holders := range []int{1, 2, 4} {
		b.Run(fmt.Sprint("holders=", holders), func(b *testing.B) {
			const seeds = 2
			var sum, worst, least time.Duration
			for seed := range uint64(seeds) {
				took, limit := fromFewHolders(b, *first+seed, holders)
				sum, worst, least = sum+took, max(worst, took), limit
			}
			b.ReportMetric(sum.Seconds()/seeds, "mean-s")
			b.ReportMetric(worst.Seconds(), "worst-s")
			b.ReportMetric(least.Seconds(), "least-s")
		})
	}
}
