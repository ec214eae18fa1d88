package sim

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Nodes remember more addresses than they keep dialing only from about this size on.
func TestRelaysRelayAgainAfterAllRestart(t *testing.T) {
	longtest.Only(t)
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

func TestRestart_AMeetingTakesFewPackets(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	sends := func(restarts int) (all int64, sessions int) {
		p := small("nodes=120", "votes.rate=0", "blocks.interval=20s", "blocks.size=1000", "duration=8s", "drain=1s")
		restarted := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.Bootstrap && !n.NAT })[:restarts]
		p.Faults = []plan.Fault{{Kind: scenario.Kill, At: second, For: second / 10, Nodes: restarted}}
		r, _ := simulate(t, p, Options{Inspect: func(n *Node) {
			if slices.Contains(restarted, n.Index()) {
				sessions += n.Core().Overlay.Status().Sessions
			}
		}})
		for _, n := range r.Nodes {
			all += n.Traffic.Sends
		}
		return all, sessions
	}
	calm, _ := sends(0)
	all, sessions := sends(5)
	if each := float64(all-calm) / float64(sessions); each > 12.5 {
		t.Errorf("both ends sent %.1f packets for each of %d sessions", each, sessions)
	}
}
