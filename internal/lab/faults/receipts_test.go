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

// Each block needs the receipts of all three, and a request goes to six of 59 contacts.
func TestBlocksAreConfirmedInTimeWhileOnlyThreePeersCanSave(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if seed > 0 {
				longtest.Only(t)
			}
			t.Parallel()
			s := reference(60, 30*time.Second)
			s.Seed, s.Blocks.Producers = seed, 1
			s.Blocks.Size, s.Blocks.Interval.Duration = scenario.Sizes{Min: 1000, Max: 1000}, time.Second
			p := must(plan.New(s))
			full := p.Select(func(n *plan.Node) bool { return !n.Producer && n.NAT })
			full = append(full, p.Select(func(n *plan.Node) bool { return !n.Producer && !n.NAT })[3:]...)
			p.Faults = []plan.Fault{{Kind: plan.FullDisk, For: 30 * time.Second, Nodes: full}}
			keeps(t, run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}), 2)
		})
	}
}
