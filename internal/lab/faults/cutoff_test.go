package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// Nobody has noticed the partition yet, so the few relays take every member for present.
func TestFastRelaysThatAreCutOffJustBeforeABlockKeepItsMean(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := reference(40, 4*time.Second)
			s.Seed, s.Blocks.Producers, s.Warmup.Duration = seed, 1, 0
			p := must(plan.New(s))
			p.Slots = p.Slots[len(p.Slots)-1:]
			fast := p.Select(func(n *plan.Node) bool { return !n.Producer && p.Classes[n.Class].UpMbit >= 250 })
			side := append([]int{p.Slots[0].Producer}, fast[:2+seed%3]...)
			p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Partition, At: p.Slots[0].At - 200*time.Millisecond, For: 11 * time.Second, Nodes: side})
			o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}})
			keeps(t, o, 4)
		})
	}
}

// The few relays push into sessions that have just ended, and must then send the same bytes again on request.
func TestABlockKeepsItsMeanAsMostNodesRestart(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{18, 24, 47, 232} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := reference(15, 4*time.Second)
			s.Seed, s.Blocks.Producers, s.Blocks.Size = seed, 1, scenario.Sizes{Min: 64_000, Max: 64_000}
			p := must(plan.New(s))
			last := p.Slots[len(p.Slots)-1].At
			restarted := p.Select(func(n *plan.Node) bool { return !n.Producer && n != &p.Nodes[p.Bootstrap()[0]] })[1:]
			p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: last - time.Second, For: time.Second, Nodes: restarted})
			keeps(t, run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}), 4)
		})
	}
}
