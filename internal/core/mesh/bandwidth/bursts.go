package bandwidth

import (
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
)

// bursts watches the data for a sign that a full downlink is faster than its estimate. Answers leave their senders
// back to back, so they show that for nothing, while a train takes a slow link for a large part of a second.
type bursts struct {
	began   env.Time // the run of datagrams that have come at twice the estimate
	run     int      // its bytes
	seen    bool     // a run has reached burstBytes since the last train
	outran  env.Time // when a run was last too long for jitter to explain, or zero
	carried int      // bytes since then
}

// add takes a datagram, and reports whether its run has reached burstBytes.
func (b *bursts) add(at env.Time, bytes int, rate float64) bool {
	b.run, b.carried = b.run+bytes, b.carried+bytes
	if at-b.began > uplink.Duration(b.run, 2*rate) {
		b.began, b.run = at, 0
	}
	if b.run >= burstBytes && uplink.Duration(b.run, rate)-(at-b.began) > briefTime {
		b.outran = at
	}
	b.seen = b.seen || b.run >= burstBytes
	return b.run >= burstBytes
}

// worthATrain reports whether a train may find more, or costs little. If so, it starts afresh.
func (b *bursts) worthATrain() bool {
	if !b.seen && b.carried < calmBytes {
		return false
	}
	b.seen, b.carried = false, 0
	return true
}
