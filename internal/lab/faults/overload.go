package faults

import (
	"math/rand/v2"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// AddOverload has the producers offer a surge of blocks while all processors are slow, and some slower than the rest.
// The checker takes that for no excuse, so blocks are late in such a trial. No answer may be wrong.
func (t *Trial) AddOverload() {
	const surge, every, size = 8 * time.Second, 20 * time.Millisecond, 30_000
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "overload"))}
	from := d.between(0, storm)
	d.Options.Machines = sim.Machines{SlowEvery: 3 + d.IntN(4), Spike: sim.Spike{At: from, For: surge, Slowdown: 30 + 90*d.Float64()}}
	producers := d.Plan.Select(func(n *plan.Node) bool { return n.Producer && !n.Greedy })
	for at := from; at < from+surge; at += every {
		d.Plan.Slots = append(d.Plan.Slots, plan.Slot{At: at, Producer: producers[d.IntN(len(producers))], Size: size, Seed: d.Uint64()})
	}
	d.sortSlots()
}
