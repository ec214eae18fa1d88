package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Among fast, near nodes one has a downlink of 15 Mbit/s, and has just lost its disk with half a
// minute's worth of history. The last blocks are then published together. They fit the link in 7 s.
func TestLiveBlocksThatShareASlowDownlinkComeBeforeCatchUp(t *testing.T) {
	for _, c := range []struct{ seed, together, size int }{{2, 4, 1_500_000}, {3, 4, 1_500_000}, {1, 1, 12_000_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			trial := trial(t, 16, true, fmt.Sprint("seed=", c.seed), "blocks.size=3000000", "blocks.producers=4",
				"blocks.interval=500ms", "duration=10s", "drain=75s")
			p := trial.Plan
			for i := range p.Classes {
				p.Classes[i].UpMbit, p.Classes[i].DownMbit, p.Classes[i].QueueMs = 1000, 1000, 100
			}
			for i := range p.Nodes {
				p.Nodes[i].UpMbit, p.Nodes[i].DownMbit, p.Nodes[i].NAT, p.Nodes[i].Region = 0, 0, false, 0
			}
			for i := range c.together {
				slot := &p.Slots[len(p.Slots)-1-i]
				slot.At, slot.Size = 26*time.Second, c.size
			}
			slow := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap })[:1]
			p.Faults = []plan.Fault{
				{Kind: scenario.Degrade, At: 21 * time.Second, Nodes: slow, Link: link.Conditions{DownMbit: 15}},
				{Kind: scenario.Kill, At: 20 * time.Second, For: 2 * time.Second, Nodes: slow, Disk: scenario.Empty},
			}
			runClean(t, trial)
		})
	}
}
