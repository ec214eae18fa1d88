package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func TestADownlinkThatRecoversIsFilledWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	wantRefill(t, 0, 4)
}

// About one seed in three is slower.
func TestADownlinkThatRecoversIsFilledWithinTwoSecondsOnAnySeed(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "after the recovery took")
	wantRefill(t, 0, 24)
}

// About every other seed is slower.
func TestALossyDownlinkThatRecoversIsFilledWithinTwoSeconds(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "after the recovery took")
	wantRefill(t, 0.2, 16)
}

// The last block would take 13 s at the rate to which the link had fallen.
func wantRefill(t *testing.T, loss float64, seeds int) {
	for i := range seeds {
		seed := fmt.Sprint("seed=", i+1)
		lastTakes := func(fallenTo float64) time.Duration {
			l := newLoad(t, "surge", seed, "nodes=5", "blocks.producers=1", "blocks.size=500000", "blocks.interval=5s", "blocks.surge_for=0s", "duration=21s", "drain=25s")
			last := l.calls[len(l.calls)-1]
			last.Size = 4_000_000
			slow := []int{(last.Producer + 1) % 5}
			l.Plan.Faults = []plan.Fault{
				{Kind: scenario.Degrade, For: last.At, Nodes: slow, Link: link.Conditions{DownMbit: fallenTo, Loss: &loss}},
				{Kind: scenario.Degrade, At: last.At, Nodes: slow, Link: link.Conditions{Loss: &loss}},
			}
			l.run(t)
			return last.everywhere(t) - last.At
		}
		sound, recovered := lastTakes(0), lastTakes(2.5)
		if recovered > sound+2*time.Second {
			t.Errorf("%s, loss %v: the block after the recovery took %v, and %v on a link that never fell", seed, loss, recovered, sound)
		}
	}
}
