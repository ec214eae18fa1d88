package sim

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Nodes remember more addresses than they keep dialing only from about this size on.
func TestRelaysRelayAgainAfterAllRestart(t *testing.T) {
	t.Parallel()
	p := small("nodes=270", "votes.rate=0", "blocks.interval=3s", "duration=6s", "drain=13s")
	p.Faults = []plan.Fault{{Kind: scenario.Kill, At: second, For: 3 * second, Nodes: p.Initial()}}
	open, relaying := 0, 0
	_, verdict := simulate(t, p, Options{Inspect: func(n *Node) {
		if reachable := n.Core().Overlay.Reachable(); !p.Nodes[n.Index()].NAT {
			if open++; reachable {
				relaying++
			}
		} else if reachable {
			t.Errorf("node %d is behind NAT, and claims to be reachable", n.Index())
		}
	}})
	if relaying*100 < open*98 || len(verdict.Violations) > 0 {
		t.Errorf("15 s after the restart, %d of %d relays relay; violations: %+v", relaying, open, verdict.Violations)
	}
}
