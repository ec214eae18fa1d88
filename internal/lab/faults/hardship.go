package faults

import (
	"math/rand/v2"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// AddHardship gives a trial a rate limit that its producers only just keep, and a node in a crash loop.
func (t *Trial) AddHardship() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "hardship"))}
	d.tightLimit()
	d.crashLoop()
}

// tightLimit allows a quarter more blocks than the busiest producer needs, unless a scene has set the limits.
func (d drawing) tightLimit() {
	p := d.Plan
	if p.Limits != (network.Limits{}) {
		return
	}
	rate := 0.25
	for !d.slotsFit(rate) {
		rate *= 1.1
	}
	p.Limits = network.DefaultLimits
	p.Limits.BlocksPerSecond = 1.25 * rate
}

// slotsFit reports whether no producer's slots get more than four seconds ahead of a rate, which is what a node allows itself.
func (d drawing) slotsFit(blocksPerSecond float64) bool {
	used := map[int]time.Duration{}
	for _, slot := range d.Plan.Slots {
		from, begun := used[slot.Producer]
		if !begun || from < slot.At {
			from = slot.At
		}
		used[slot.Producer] = from + time.Duration(float64(time.Second)/blocksPerSecond)
		if used[slot.Producer] > slot.At+4*time.Second {
			return false
		}
	}
	return true
}

// crashLoop stops a node for a while, and then starts and kills it twenty times, mostly too soon for it to save a block.
func (d drawing) crashLoop() {
	node, at := d.others(-1)[:1], d.between(0, storm/2)
	down := d.between(5*time.Second, 20*time.Second)
	for range 20 {
		d.add(plan.Fault{Kind: scenario.Kill, At: at, For: down, Nodes: node})
		at += down + d.between(time.Millisecond, 300*time.Millisecond)
		down = d.between(100*time.Millisecond, 300*time.Millisecond)
	}
}
