package push

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// narrow returns fast, near nodes. One of them loses its disk, and is back 2 s later at 15 Mbit/s.
func narrow(t *testing.T, seed int, lostAt time.Duration, settings ...string) *faults.Trial {
	t.Helper()
	trial := trial(t, 16, true, append(settings, fmt.Sprint("seed=", seed), "blocks.producers=4")...)
	p := trial.Plan
	for i := range p.Classes {
		c := &p.Classes[i]
		c.UpMbit, c.DownMbit, c.QueueMs = 1000, 1000, 100
	}
	for i := range p.Nodes {
		p.Nodes[i].UpMbit, p.Nodes[i].DownMbit, p.Nodes[i].NAT, p.Nodes[i].Region = 0, 0, false, 0
	}
	slow := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap })[:1]
	p.Faults = []plan.Fault{
		{Kind: scenario.Degrade, At: lostAt + time.Second, Nodes: slow, Link: link.Conditions{DownMbit: 15}},
		{Kind: scenario.Kill, At: lostAt, For: 2 * time.Second, Nodes: slow, Disk: scenario.Empty},
	}
	return trial
}

// The history takes half a minute. The last blocks are published together, and fit the link in 7 s.
func TestLiveBlocksThatShareASlowDownlinkComeBeforeCatchUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for i, c := range []struct{ seed, together, size int }{{2, 4, 1_500_000}, {3, 4, 1_500_000}, {1, 1, 12_000_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			if i > 0 {
				longtest.Only(t)
			}
			trial := narrow(t, c.seed, 20*time.Second, "blocks.size=3000000", "blocks.interval=500ms", "duration=10s", "drain=75s")
			slots := trial.Plan.Slots
			for i := len(slots) - c.together; i < len(slots); i++ {
				slots[i].At, slots[i].Size = 26*time.Second, c.size
			}
			runClean(t, trial)
		})
	}
}

// Blocks of all sizes go on filling over half of the link while the node catches up.
func TestBlocksFromJustBeforeARestartDoNotHoldUpLiveOnes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := 1; seed <= 2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if seed > 1 {
				longtest.Only(t)
			}
			trial := narrow(t, seed, 10*time.Second, "blocks.interval=170ms", "duration=25s", "drain=60s")
			for i := range trial.Plan.Classes {
				trial.Plan.Classes[i].AccessMs, trial.Plan.Classes[i].JitterMs = 0.1, 0
			}
			sizes := rand.New(rand.NewPCG(uint64(seed-1), 1))
			for i := range trial.Plan.Slots {
				slot := &trial.Plan.Slots[i]
				if slot.Size = int(math.Pow(1.5e6, sizes.Float64())); slot.At < 5*time.Second || i%20 == 0 {
					slot.Size = 1_500_000
				}
			}
			runClean(t, trial)
		})
	}
}
