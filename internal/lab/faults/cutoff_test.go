package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// Nobody has noticed the partition yet, so the few relays take every member for present.
func TestFastRelaysThatAreCutOffJustBeforeABlockKeepItsMean(t *testing.T) {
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
