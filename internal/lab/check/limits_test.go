package check_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func TestAProvidersLimitExcusesOnlyWhatItCannotCarry(t *testing.T) {
	// A block takes 11 s to a node with these limits on its downlink.
	lateBehind := func(down scenario.Limits) func(*world) {
		return func(w *world) {
			class := w.plan.Classes[0]
			class.Name, class.Down = "limited", down
			w.plan.Classes, w.plan.Nodes[5].Class = append(w.plan.Classes, class), 1
			w.delay(4, 5, 20*sec)
		}
	}
	const pps, mbit = size / 1260.0 / 11, size * 8 / 1e6 / 11 // one block in that time
	tell(t, []story{
		{"a tight policer", lateBehind(scenario.Limits{PolicerPPS: pps, PolicerBurst: 1}), nil},
		{"a loose policer", lateBehind(scenario.Limits{PolicerPPS: 7 * pps, PolicerBurst: 1}), breaks(check.Late)},
		{"flows that are too slow together", lateBehind(scenario.Limits{FlowPPS: pps / 7, FlowBurst: 1}), nil},
		{"flows that are too slow only alone", lateBehind(scenario.Limits{FlowPPS: pps, FlowBurst: 1}), breaks(check.Late)},
		{"a small bucket", lateBehind(scenario.Limits{BucketMbit: mbit, BucketBytes: 1500}), nil},
		{"a bucket that earlier blocks emptied", lateBehind(scenario.Limits{BucketMbit: mbit, BucketBytes: 3 * size}), nil},
		{"a bucket that holds the block", lateBehind(scenario.Limits{BucketMbit: mbit, BucketBytes: 10 * size}), breaks(check.Late)},
	})
}
