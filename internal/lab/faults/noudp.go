package faults

import (
	"math/rand/v2"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// AddFirewalls leaves about half of the nodes behind NAT without UDP, producers among them. Up to three times it also blocks the
// UDP of any nodes for a while.
func (t *Trial) AddFirewalls() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "firewalls"))}
	for i := range d.Plan.Nodes {
		if n := &d.Plan.Nodes[i]; n.NAT && d.IntN(2) == 0 {
			n.NoUDP, n.HardNAT = true, true
		}
	}
	for range 1 + d.IntN(3) {
		d.Plan.Faults = append(d.Plan.Faults, plan.Fault{
			Kind: scenario.Degrade, At: d.moment(), For: d.between(time.Second, longestFault), Nodes: d.victims(), Link: link.Conditions{NoUDP: true},
		})
	}
}
