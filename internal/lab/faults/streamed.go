package faults

import (
	"math/rand/v2"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// AddStreaming has most of a trial's blocks written while they are built, some beside a draft that is abandoned.
// Small blocks have no hints, so it enlarges one every few seconds.
func (t *Trial) AddStreaming() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "streaming"))}
	longest, nextLarge := d.between(time.Second, 5*time.Second), time.Duration(0)
	for i := range t.Plan.Slots {
		slot := &t.Plan.Slots[i]
		if slot.At >= nextLarge {
			slot.Size, nextLarge = max(slot.Size, d.IntN(8*block.LeastCounted)), slot.At+3*time.Second
		}
		if d.IntN(5) > 0 {
			slot.Build = d.between(0, longest)
		}
		if slot.At >= slot.Build && d.IntN(8) == 0 {
			dropped := *slot
			dropped.Seed, dropped.At = d.Uint64(), slot.At-d.between(0, slot.Build+1)
			t.Options.Calls = append(t.Options.Calls, sim.Call{At: dropped.At - dropped.Build, Node: slot.Producer, Do: func(n *sim.Node) { n.BuildInVain(dropped) }})
		}
	}
}
