// Package nettest is the network of the core's tests, in memory and in virtual time. It has hosts that take turns as
// a driver's event loop does, links through the real uplink scheduler and codec, and a fixed routing table.
// It has no sessions and no overlay: meshtest puts the real ones on top.
package nettest

import (
	"math/rand/v2"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
)

// Network is the time that some hosts share, and the paths between them.
type Network struct {
	Clock envtest.Clock
	// Epoch is the wall time at which Clock reads zero. Without one, the hosts have no wall clock.
	Epoch time.Time
	// Loss is the share of datagrams that are lost, as drawn from Rand.
	Loss float64
	Rand *rand.Rand
}

// New returns a network whose clock reads now.
func New(now env.Time) *Network {
	clock := envtest.NewClock(now)
	return &Network{Clock: clock, Rand: clock.Rand}
}

// Carry calls arrive after a datagram's delay, unless the datagram is lost or its path is cut.
func (w *Network) Carry(delay time.Duration, cut bool, arrive func()) {
	if w.Rand.Float64() >= w.Loss && !cut {
		w.Clock.After(delay, arrive)
	}
}
