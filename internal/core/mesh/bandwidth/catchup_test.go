package bandwidth

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestTheDownlinksTrainsWaitForCatchUpButNotForEver(t *testing.T) {
	r := newRig(1, 0, pipe{mbit: 50, queue: 1 << 20})
	r.traffic.Full = func() bool { return true }
	if r.run(8 * time.Second); r.BytesReceived() > 10_000 || r.mbits()[0] < 40 {
		t.Errorf("%d bytes came meanwhile, and the estimates are %v", r.BytesReceived(), r.mbits())
	}
	if r.run(time.Minute); r.mbits()[1] > 60 {
		t.Errorf("the estimates are still %v", r.mbits())
	}
}

// Peers keep to the fallen rate, so answers still wait, and catch-up seems to fill the link.
func TestATrainDoesNotWaitForCatchUpThatOutrunsTheEstimate(t *testing.T) {
	r := newRig(0, 0, pipe{mbit: 3, queue: 64_000})
	r.run(time.Minute)
	r.traffic.Full, r.down = func() bool { return true }, gigabit
	far := r.peers[0]
	for range 100 {
		far.link.Queue(uplink.Run{To: far.tested, Class: wire.CatchUp, Messages: slices.Repeat([]wire.Message{shred}, 16)})
		r.run(50 * ms)
	}
	if r.mbits()[1] < 100 {
		t.Errorf("%v Mbit/s, 5 s after the recovery", r.mbits())
	}
}
