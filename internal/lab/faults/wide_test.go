package faults_test

import (
	"strconv"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
)

// onTheUsualLinks runs a schedule with wide blocks, whose links the sweep with -wide would raise.
func onTheUsualLinks(t *testing.T, name string) []check.Violation {
	trial := must(faults.Draw(must(strconv.ParseUint(name, 10, 64)), faults.Small))
	trial.AddHeaderSwitches()
	trial.AddWideBlocks()
	trial.AddScenes(faults.Small)
	return counted(run(t, trial))
}

// All nodes pull a wide block at once, and the fastest holders run out of budget.
func TestHoldersThatAreOutOfBudgetMakeNoWideBlockLate(t *testing.T) {
	longtest.Only(t)
	for _, name := range []string{"9507", "9526"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, v := range onTheUsualLinks(t, name) {
				t.Errorf("%s: %s", v.Rule, v.Detail)
			}
		})
	}
}

// A producer with 20 Mbit/s needs about all of the 10 s for one copy: see journal/late-arrivals.md.
func TestWideBlocksOnTheUsualLinksAreInTime(t *testing.T) {
	longtest.Only(t)
	someFail(t, []string{"9508"}, isSlow, onTheUsualLinks)
}
