package link_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestALimitPassesItsBurstAndItsRateInOneDirection(t *testing.T) {
	// For a second, 500 packets go each way, to and from two peers in turn.
	passed := func(up, down scenario.Limits) (sent, received int) {
		home, _ := pair(func(l *scenario.Link, _ *link.Topology) { l.Limits, l.Down = up, down })
		for i := range 500 {
			now := time.Duration(i)*2*ms - time.Second
			if home.Send(now, link.Destination{Node: 1 + i%2}, full, wire.Tag{}).Drop == link.Passed {
				sent++
			}
			if _, drop := home.Receive(now, 1+i%2, full); drop == link.Passed {
				received++
			}
		}
		return sent, received
	}
	for limits, want := range map[scenario.Limits]int{
		{PolicerPPS: 100, PolicerBurst: 20}:                        20 + 99,
		{FlowPPS: 100, FlowBurst: 20}:                              2 * (20 + 99),
		{BucketMbit: 0.8, BucketBytes: 200_000, BucketDrops: true}: 200 + 99,
		{BucketMbit: 0.8, BucketBytes: 200_000}:                    200 + 99 + 64, // the queue is full at the end
	} {
		if sent, received := passed(limits, scenario.Limits{}); sent != want || received != 500 {
			t.Errorf("up %+v: %d sent and %d received, want %d sent", limits, sent, received, want)
		}
		if sent, received := passed(scenario.Limits{}, limits); sent != 500 || received != want {
			t.Errorf("down %+v: %d sent and %d received, want %d received", limits, sent, received, want)
		}
	}
}

func TestABucketPassesItsBurstAtTheWiresRate(t *testing.T) {
	home, _ := pair(func(l *scenario.Link, _ *link.Topology) { l.BucketMbit, l.BucketBytes = 0.8, 10_000 })
	var at [20]time.Duration
	for i := range at {
		at[i] = home.Send(0, link.Destination{Node: 1}, full, wire.Tag{}).At
	}
	if at[9]-at[0] != 9*ms || at[19]-at[18] != 10*ms {
		t.Error(at)
	}
}

func TestTheFloorKnowsTheLimits(t *testing.T) {
	const size, delay = 100 * (wire.MaxDatagram + wire.IPOverhead), 51 * ms
	for limits, want := range map[scenario.Limits]time.Duration{
		{PolicerPPS: 80, PolicerBurst: 20}:             time.Second,
		{FlowPPS: 60, FlowBurst: 20}:                   time.Second / 2, // over two flows
		{BucketMbit: 0.4, BucketBytes: size - 100_000}: 2 * time.Second,
		{BucketMbit: 0.4, BucketBytes: size}:           size * time.Microsecond,
	} {
		pair(func(l *scenario.Link, topology *link.Topology) {
			l.Limits, l.Down, l.DownMbit = limits, limits, l.UpMbit
			if up, down := topology.Floor(0, 1, size)-delay, topology.Floor(1, 0, size)-delay; up != want || down != want {
				t.Errorf("%+v: %v up and %v down, want %v", limits, up, down, want)
			}
		})
	}
}
