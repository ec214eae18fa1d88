package main

import (
	"fmt"
	"time"

	"github.com/larkcast/larkcast/internal/lab/sim"
)

// The bounds of --slowdown and of --spike. Within them a slice of a core always does some work.
const (
	minSlowdown = 0.1
	maxSlowdown = 1000
)

// machineFlags make simulated nodes short of processors.
type machineFlags struct {
	PerMachine uint16        `placeholder:"N" help:"N nodes share each small virtual machine of two cores, which also pays for their packets."`
	SlowEvery  uint16        `placeholder:"N" help:"One machine in N is half as fast as the rest (default: shared machines vary by a factor of two)."`
	Slowdown   float64       `placeholder:"N" help:"All work takes N times as long. Without --per-machine, each node has one core."`
	Spike      float64       `placeholder:"N" help:"For a while, all work takes N times as long again."`
	SpikeAt    time.Duration `default:"6s" help:"When the spike begins, from the start of measuring."`
	SpikeFor   time.Duration `default:"6s" help:"How long the spike lasts."`

	LibraryVerifier bool `help:"Verifying votes takes as long as with the library, not as with AVX-512 IFMA."`
}

// machines checks the flags against the time at which the run ends.
func (f *machineFlags) machines(end time.Duration) (sim.Machines, error) {
	m := sim.Machines{
		PerMachine: int(f.PerMachine), SlowEvery: int(f.SlowEvery), Slowdown: f.Slowdown, LibraryVerifier: f.LibraryVerifier,
		Spike: sim.Spike{At: f.SpikeAt, For: f.SpikeFor, Slowdown: f.Spike},
	}
	allowed := func(factor float64) bool { return factor == 0 || factor >= minSlowdown && factor <= maxSlowdown }
	switch {
	case !allowed(f.Slowdown):
		return m, fmt.Errorf("--slowdown: must be from %v to %v, not %v", minSlowdown, maxSlowdown, f.Slowdown)
	case !allowed(f.Spike):
		return m, fmt.Errorf("--spike: must be from %v to %v, not %v", minSlowdown, maxSlowdown, f.Spike)
	case f.Spike > 0 && (f.SpikeAt < 0 || f.SpikeAt >= end):
		return m, fmt.Errorf("--spike-at: must be from 0s to the run's end at %v, not %v", end, f.SpikeAt)
	case f.Spike > 0 && f.SpikeFor <= 0:
		return m, fmt.Errorf("--spike-for: must be over 0s, not %v", f.SpikeFor)
	}
	return m, nil
}
