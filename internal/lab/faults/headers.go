package faults

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// AddHeaderSwitches begins a trial in either header version, and changes that up to three times.
// Each node reloads its file at a moment of its own.
func (t *Trial) AddHeaderSwitches() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "header switches"))}
	versions, first := [...]block.Version{block.V2, block.V3}, d.IntN(2)
	t.Plan.HeaderVersion = versions[first]
	at := -t.Plan.Warmup
	for i := range 1 - first + d.IntN(3) {
		version, spread := versions[(first+i+1)%2], d.between(time.Millisecond, 10*time.Second)
		at += d.between(0, storm/2)
		for node := range t.Plan.Nodes {
			t.Options.Calls = append(t.Options.Calls, sim.Call{At: at + d.between(0, spread), Node: node, Do: func(n *sim.Node) { n.SetHeaderVersion(version) }})
		}
		at += spread
	}
}

// RaiseLinks gives a trial the links of a wide chain. On the usual ones its blocks can be late, which docs/known-issues.md lists.
func (t *Trial) RaiseLinks() {
	const leastUp, leastDown = 200, 1000
	for i := range t.Plan.Classes {
		class := &t.Plan.Classes[i]
		class.UpMbit, class.DownMbit = max(class.UpMbit, leastUp), max(class.DownMbit, leastDown)
	}
	for i := range t.Plan.Nodes {
		if n := &t.Plan.Nodes[i]; n.UpMbit > 0 {
			n.UpMbit, n.DownMbit = max(n.UpMbit, leastUp), max(n.DownMbit, leastDown)
		}
	}
}

// AddWideBlocks gives up to three of a trial's blocks from an eighth of the largest size to all of it.
func (t *Trial) AddWideBlocks() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "wide blocks"))}
	for range 1 + d.IntN(3) {
		chosen := d.slotAfter(d.between(0, storm))
		slot := &t.Plan.Slots[slices.Index(t.Plan.Slots, chosen)]
		slot.Size = min(block.MaxSize, int(block.MaxSize/8*math.Pow(2, 4*d.Float64())))
	}
}
