package faults

import (
	"math/rand/v2"

	"github.com/larkcast/larkcast/internal/lab/plan"
)

// mostTrusted is how many nodes a schedule lists at most.
const mostTrusted = 5

// AddTrustedNodes has the network file list some reachable nodes as trusted, producers among them. Faults hit them like any other.
// It makes them bootstrap nodes, so call it before adding anything else.
func (t *Trial) AddTrustedNodes() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "trusted nodes"))}
	nodes := d.Plan.Select(func(n *plan.Node) bool { return !n.NAT && !n.Joiner })
	d.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	d.Plan.Trust(nodes[:min(1+d.IntN(mostTrusted+1), mostTrusted, len(nodes))]...)
}
