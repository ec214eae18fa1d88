package faults_test

import (
	"strconv"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
)

// The sweep with -wide raises the links. These of its schedules are late on the usual ones: see journal/second-reading-of-wide-blocks.md.
func TestWideBlocksOnTheUsualLinksAreInTime(t *testing.T) {
	onlyIfLong(t)
	someFail(t, []string{"9507", "9508", "9526"}, isSlow, func(t *testing.T, name string) []check.Violation {
		trial := must(faults.Draw(must(strconv.ParseUint(name, 10, 64)), faults.Small))
		trial.AddHeaderSwitches()
		trial.AddWideBlocks()
		trial.AddScenes(faults.Small)
		return counted(run(t, trial))
	})
}
