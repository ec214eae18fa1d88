package window

import (
	"testing"
	"time"
)

func newJam(reporting int) *rig {
	r := newRig(reporting)
	r.queueMs = 3000
	return r
}

func TestJam_OnlyMostBeginItAndAQuarterProlongsItBriefly(t *testing.T) {
	if pushed := newJam(4).offer(10, 0); pushed != 100 {
		t.Errorf("half of the network let %d blocks of 100 through", pushed)
	}
	r := newJam(7)
	r.offer(5, 0)
	r.reporting = 4
	if r.offer(14, 0); !r.jam.on() {
		t.Error("the jam has ended as soon as half of the network had recovered")
	}
	r.offer(8, 0)
	if pushed := r.offer(2, 0); pushed != 20 {
		t.Errorf("%d blocks of 20 were let through", pushed)
	}
}

func TestJam_AGreedyProducerLeavesAnotherHalfOfAnEqualShare(t *testing.T) {
	r := newJam(7)
	r.offer(20, size*9/10)
	if pushed := r.offer(10, size*9/10); pushed < 28 || pushed > 36 {
		t.Errorf("%d blocks were let through", pushed)
	}
}

func TestJam_AnIdleProducerStopsPolling(t *testing.T) {
	r := newJam(7)
	r.offer(2, 0)
	r.host.Drive(rateLasts+time.Second, func() bool { return false })
	r.polls = 0
	if r.host.Drive(memory, func() bool { return false }); r.polls > 0 || r.Full(Load{}) {
		t.Errorf("%d polls were sent, and the window is full: %v", r.polls, r.Full(Load{}))
	}
}
