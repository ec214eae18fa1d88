package bandwidth

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// onTCP returns an estimator whose four contacts are on TCP. What it sends by itself is lost.
func onTCP() (*node, envtest.Clock) {
	clock := envtest.Clock{Env: env.New([32]byte{}, time.Second, time.Time{}, nil, nil)}
	n := &node{Estimator: New(Config{Env: clock.Env})}
	for range 4 {
		n.contacts = append(n.contacts, &peer.Peer{TCP: true, RTT: ms, NeighbourLag: peer.NewNeighbourLag(clock.Env, func() []*peer.Peer { return nil })})
	}
	traffic := NoTraffic()
	traffic.Busy = func() bool { return true }
	n.Start(n, uplink.New(uplink.Config{Env: clock.Env, Estimator: n.Estimator}), traffic)
	return n, clock
}

// A shaper lets the first 128 KiB of each block pass at once.
func TestTCPDownlink_BurstDoesNotRaiseIt(t *testing.T) {
	n, clock := onTCP()
	for range 10 {
		from := n.contacts[0]
		n.Received(from, wire.TypeShred, 32<<10, 0)
		clock.Run(ms)
		n.Received(from, wire.TypeShred, 96<<10, 0)
		n.Handle(from, &wire.ProbeAck{ID: n.lastID}, 0)
		clock.Run(3 * time.Second)
	}
	if _, down := n.Rates(); down > initialDown {
		t.Errorf("the downlink is taken for %.0f Mbit/s", down/wire.Mbit)
	}
}

// saturate has the node send for a time. It always has data, and hands it to connections that hold up to half a second of it.
// each is told the estimate, and the time since the beginning. freeAt is when the link has carried all that it was given.
func (n *node) saturate(clock envtest.Clock, freeAt *env.Time, link float64, trip, span time.Duration, each func(up float64, after time.Duration)) {
	const stripe = 20_000
	began := clock.Now()
	for i := 0; clock.Now() < began+span; i++ {
		to, now := n.contacts[i%len(n.contacts)], clock.Now()
		*freeAt = max(*freeAt, now) + uplink.Duration(stripe, link)
		if m := n.Left(uplink.Turn{To: to, Class: wire.Live, Bytes: stripe, At: now, Backlogged: true}); m != nil {
			clock.After(*freeAt+trip-now, func() { n.Handle(to, &wire.ProbeAck{ID: m.(*wire.Probe).ID}, 0) })
		}
		up, _ := n.Rates()
		each(up, now-began)
		clock.Run(max(uplink.Duration(stripe, up), *freeAt-now-time.Second/2))
	}
}

func TestTCPUplink_FollowsTheLink(t *testing.T) {
	n, clock := onTCP()
	var freeAt env.Time
	for _, phase := range []struct {
		mbit  float64
		trip  time.Duration
		after time.Duration // the estimate has to be right
	}{{200, 40 * ms, 3 * time.Second}, {10, 40 * ms, 5 * time.Second}, {100, 40 * ms, 10 * time.Second}, {100, 200 * ms, 35 * time.Second}} {
		link := phase.mbit * wire.Mbit
		n.saturate(clock, &freeAt, link, phase.trip, phase.after+10*time.Second, func(up float64, after time.Duration) {
			if after > phase.after && (up < 0.8*link || up > 1.5*link) { // after a fall it tries for the old rate, by two steps of a fifth
				t.Fatalf("%v after the change to %+v the uplink is taken for %.0f Mbit/s", after, phase, up/wire.Mbit)
			}
		})
	}
}

func TestTCPUplink_ADipIsForgottenWhileItIdles(t *testing.T) {
	n, clock := onTCP()
	var freeAt env.Time
	unchecked := func(float64, time.Duration) {}
	n.saturate(clock, &freeAt, 50*wire.Mbit, 40*ms, 100*ms, unchecked)
	clock.Run(time.Second)
	n.Estimator.up.rate, n.deliveries.caution = 1.5*wire.Mbit, mostCaution // as some cuts in a row leave them
	clock.Run(10 * time.Second)
	n.saturate(clock, &freeAt, 50*wire.Mbit, 40*ms, 5*time.Second, unchecked)
	if up, _ := n.Rates(); up < 25*wire.Mbit {
		t.Errorf("the uplink is taken for %.1f Mbit/s", up/wire.Mbit)
	}
}
