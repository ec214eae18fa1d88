package push

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// The flows together carry a block in 0.8 s, but only if each gets an even share of it.
func TestAProducerWhoseFlowsAreCappedFillsThemAll(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/flow-caps.toml")
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	if o := run(t, &faults.Trial{Plan: p}); o.Latency.P50 > check.LatencyLimit || len(o.Violations) > 0 {
		t.Errorf("the median is %.2f s, with the violations %+v", o.Latency.P50, o.Violations)
	}
}
