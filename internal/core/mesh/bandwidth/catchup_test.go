package bandwidth

import (
	"testing"
	"time"
)

func TestTheDownlinksTrainsWaitForCatchUpButNotForEver(t *testing.T) {
	r := newRig(1, 0, pipe{mbit: 50, queue: 1 << 20})
	r.Full = func() bool { return true }
	if r.run(8 * time.Second); r.BytesReceived() > 10_000 || r.mbits()[0] < 40 {
		t.Errorf("%d bytes came meanwhile, and the estimates are %v", r.BytesReceived(), r.mbits())
	}
	if r.run(time.Minute); r.mbits()[1] > 60 {
		t.Errorf("the estimates are still %v", r.mbits())
	}
}
