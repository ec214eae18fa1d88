package faults_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

var combined = flag.Uint64("combined", 1, "how many schedules of combined features to run")

func TestNoNodeFailsWhereFeaturesMeet(t *testing.T) {
	t.Parallel()
	for seed := firstCombined(); seed < firstCombined()+*combined; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			trial := must(faults.DrawCombined(seed))
			for node, n := range must(sim.Run(t.Context(), trial.Plan, trial.Options)).Record.Nodes {
				if len(n.Failures) > 0 {
					t.Errorf("node %d: %v", node, n.Failures[0])
				}
				for _, e := range n.Stream {
					if (e.Kind == record.Delivery || e.Kind == record.Sibling) && e.Got != e.Hash {
						t.Errorf("node %d delivered block %d without its bytes", node, e.Seq)
					}
				}
				if passed := n.Counters["passed_blocks"]; passed > 0 {
					t.Logf("node %d passed %d blocks, and fetched the bodies of %d", node, passed, n.Counters["fetched_passed_bodies"])
				}
			}
		})
	}
}

// firstCombined returns -first, or zero if that is not given.
func firstCombined() (seed uint64) {
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "first" {
			seed = *first
		}
	})
	return seed
}
