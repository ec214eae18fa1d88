package sim

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Node 1 is wiped, and so is node 2, which could have told it that it is reachable. Node 1 is then killed at each
// moment of its first 7 s, which outlast its start, and only node 0 comes back with it. The two are most of three only if node 1 counts itself.
func TestANodeThatIsKilledDuringItsFirstStartGetsReadyWithHalfOfItsPeers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const back, step = 10 * second, 100 * time.Millisecond
	for lived := step; lived < 7*second; lived += step {
		p := small("nodes=3", "votes.rate=0", "duration=5s", "drain=50s")
		for i := range p.Nodes {
			p.Nodes[i].NAT, p.Nodes[i].Bootstrap = false, i == 0
		}
		p.Faults = []plan.Fault{
			{Kind: scenario.Kill, At: back - 2*second, For: 2 * second, Nodes: []int{1}, Disk: scenario.Empty},
			{Kind: scenario.Kill, At: back - 2*second, For: second, Nodes: []int{2}, Disk: scenario.Empty},
			{Kind: scenario.Kill, At: back + lived, For: second, Nodes: []int{0, 1}},
			{Kind: scenario.Kill, At: back + lived, Nodes: []int{2}},
		}
		_, verdict := simulate(t, p, Options{})
		if len(verdict.Violations) > 0 {
			t.Errorf("killed after %v: %+v", lived, verdict.Violations)
		}
	}
}
