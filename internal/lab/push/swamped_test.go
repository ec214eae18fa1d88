package push

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// The last node has a quarter of the others' speed, so that merely to read their pushes takes all of its time. See journal/swamped.md.
func TestANodeWithNoTimeToReadItsPushesGoesOnDelivering(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "the slow node's streams have all but stopped")
	l := newLoad(t, "overload", "nodes=8", "duration=21s", "drain=0s", "blocks.size=2000", "blocks.interval=3ms", "blocks.producers=6", "blocks.skew=0")
	l.Plan.Limits = network.DefaultLimits
	l.Plan.Limits.BlocksPerSecond = 1000
	l.Options.Machines = sim.Machines{Slowdown: 20, SlowEvery: 8, SlowBy: 4}
	var delivered [8]int // from 12 s to 20 s
	for i, at := range []time.Duration{12 * time.Second, 20 * time.Second} {
		for node := range delivered {
			l.Options.Calls = append(l.Options.Calls, sim.Call{At: at, Node: node, Do: func(n *sim.Node) {
				for _, key := range n.Store().Producers() {
					delivered[node] += (2*i - 1) * int(n.Store().Head(key))
				}
			}})
		}
	}
	l.run(t)
	if t.Log("the nodes delivered", delivered); 8*delivered[7] < delivered[0] {
		t.Error("the slow node's streams have all but stopped")
	}
}
