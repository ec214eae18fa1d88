package faults

import (
	"math/rand/v2"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// mostSevers is how often a node's connections may die in silence.
const mostSevers = 3

// MoveOneToTCP leaves one node without UDP, half of the time a producer. Up to three times its NAT forgets its connections.
// With keepsUDP the same node is only put behind the same hard NAT, which is the control for what TCP costs.
//
// A bootstrap node stays as it is, since others must be able to call it. So it does nothing in a network that has no other.
func (t *Trial) MoveOneToTCP(keepsUDP bool) {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "one on TCP"))}
	candidates := d.Plan.Select(func(n *plan.Node) bool { return !n.Bootstrap })
	if producers := d.Plan.Select(func(n *plan.Node) bool { return !n.Bootstrap && n.Producer }); d.IntN(2) == 0 && len(producers) > 0 {
		candidates = producers
	}
	if len(candidates) == 0 {
		return
	}
	node := candidates[d.IntN(len(candidates))]
	n := &d.Plan.Nodes[node]
	n.NAT, n.HardNAT, n.NoUDP = true, true, !keepsUDP
	for range d.IntN(1 + mostSevers) {
		d.Options.Calls = append(d.Options.Calls, sim.Call{At: d.moment(), Node: node, Do: (*sim.Node).Sever})
	}
}
