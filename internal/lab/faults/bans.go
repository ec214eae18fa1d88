package faults

import (
	"math/rand/v2"
	"slices"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// AddBans has applications ban the nodes that are mute, corrupt or beyond a partition, each from a moment of its own until
// that fault ends. Such a ban takes no honest node out of reach, so the checker need not know of it.
func (t *Trial) AddBans() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "bans"))}
	for _, f := range d.Plan.Faults {
		if f.For == 0 || !slices.Contains([]scenario.Kind{scenario.Mute, scenario.Corrupt, scenario.Partition}, f.Kind) {
			continue
		}
		share := d.Float64()
		for node := range d.Plan.Nodes {
			if slices.Contains(f.Nodes, node) || d.Float64() > share {
				continue
			}
			at := d.between(f.At, f.Until())
			d.Options.Calls = append(d.Options.Calls, sim.Call{At: at, Node: node, Do: func(n *sim.Node) {
				for _, other := range f.Nodes {
					n.Ban(d.Plan.Nodes[other].Key, f.Until())
				}
			}})
		}
	}
}
