package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// The queue of the slow link holds only a few datagrams, so the node's only peer takes the path for a shallow one.
func TestADownlinkThatLookedShallowIsUsedAgainWhenItRecovers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range 8 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			end := time.Duration(20+5*seed) * time.Second
			l := newLAN(t, 2, seed, fmt.Sprint("duration=", end+3*promised), "votes.rate=0")
			l.ownLink(l.other).QueueMs = 20
			l.ownLink(l.producer).UpMbit = 20
			l.Plan.Faults = []plan.Fault{{Kind: scenario.Degrade, For: end, Nodes: []int{l.other}, Link: link.Conditions{DownMbit: 2.3}}}
			runClean(t, l.Trial)
		})
	}
}
