package sim

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func TestTheOperatorForcesReadinessOnlyIfNoQuorumCanForm(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                string
		gone, away, restart int // how many of the ten nodes die for good, for 25 s and for a second
		forced              int
	}{
		{"most are left, and come back late", 4, 4, 2, 0},
		{"most are left, and all of them restart", 4, 0, 6, 0},
		{"half are left, and three stayed ready", 5, 0, 2, 0},
		{"two stayed ready, and need a third", 5, 0, 3, 1},
		{"three stayed ready, and are in a minority", 6, 0, 1, 1},
		{"none stayed ready", 6, 0, 4, 3},
	} {
		t.Run(c.name, func(t *testing.T) {
			p := small("votes.rate=0", "duration=1s", "drain=50s")
			for i := range p.Nodes {
				p.Nodes[i].NAT = false
			}
			nodes := p.Initial()
			p.Faults = []plan.Fault{
				{Kind: scenario.Kill, At: 5 * second, Nodes: nodes[:c.gone]},
				{Kind: scenario.Kill, At: 5 * second, For: 25 * second, Nodes: nodes[c.gone:][:c.away]},
				{Kind: scenario.Kill, At: 5 * second, For: second, Nodes: nodes[c.gone+c.away:][:c.restart]},
			}
			_, verdict := simulate(t, p, Options{})
			if verdict.Operator.ForcedReady != c.forced || len(verdict.Violations) > 0 {
				t.Errorf("%d nodes were forced ready, want %d; violations: %+v", verdict.Operator.ForcedReady, c.forced, verdict.Violations)
			}
		})
	}
}
