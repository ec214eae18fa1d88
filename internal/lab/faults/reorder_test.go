package faults_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

func TestReorderingIsNotTakenForCongestion(t *testing.T) {
	t.Parallel()
	s := reference(2, 30*time.Second)
	s.Blocks.Producers = 1
	p := must(plan.New(s))
	producers := p.Select(func(n *plan.Node) bool { return n.Producer })
	p.Faults = []plan.Fault{{Kind: scenario.Degrade, Nodes: producers, Link: link.Conditions{Loss: new(float64), Reorder: 0.18}}}
	o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}})
	if cuts := o.Counters["link_flow_cuts"]; cuts > 0 {
		t.Errorf("the rate was cut %d times on a path that loses nothing", cuts)
	}
}
