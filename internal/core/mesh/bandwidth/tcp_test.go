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

// The node always has data, and hands it to connections that hold up to half a second of it.
func TestTCPUplink_FollowsTheLink(t *testing.T) {
	const stripe = 20_000
	n, clock := onTCP()
	var freeAt env.Time
	for _, phase := range []struct {
		mbit  float64
		trip  time.Duration
		after time.Duration // the estimate has to be right
	}{{200, 40 * ms, 3 * time.Second}, {10, 40 * ms, 5 * time.Second}, {100, 40 * ms, 10 * time.Second}, {100, 200 * ms, 35 * time.Second}} {
		link, began := phase.mbit*wire.Mbit, clock.Now()
		for i := 0; clock.Now() < began+phase.after+10*time.Second; i++ {
			to, now := n.contacts[i%len(n.contacts)], clock.Now()
			freeAt = max(freeAt, now) + uplink.Duration(stripe, link)
			if m := n.Left(uplink.Turn{To: to, Class: wire.Live, Bytes: stripe, At: now, Backlogged: true}); m != nil {
				clock.After(freeAt+phase.trip-now, func() { n.Handle(to, &wire.ProbeAck{ID: m.(*wire.Probe).ID}, 0) })
			}
			up, _ := n.Rates()
			if now > began+phase.after && (up < 0.8*link || up > 1.5*link) { // after a fall it tries for the old rate, by two steps of a fifth
				t.Fatalf("%v after the change to %+v the uplink is taken for %.0f Mbit/s", now-began, phase, up/wire.Mbit)
			}
			clock.Run(max(uplink.Duration(stripe, up), freeAt-now-time.Second/2))
		}
	}
}
