package gauge

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

// rig is a gauge among peers that are always heard, and answer the marks that passes lets through.
type rig struct {
	*Gauge
	uplink.Sender
	peer.Table
	clock  envtest.Clock
	peers  []*peer.Peer
	passes func(id uint16) bool
}

func newRig(upMbit, downMbit float64) *rig {
	r := &rig{clock: envtest.NewClock(time.Second)}
	for range 8 {
		r.peers = append(r.peers, &peer.Peer{RTT: 20 * time.Millisecond, Heard: time.Hour})
	}
	r.Gauge = New(Config{Env: r.clock.Env, UpMbit: upMbit, DownMbit: downMbit})
	r.Start(r, r, func() bool { return true })
	return r
}

func (r *rig) Within(ident.Subtree) []*peer.Peer              { return r.peers }
func (r *rig) Rates() (up, down float64)                      { return r.Gauge.Rates() }
func (r *rig) Send(*peer.Peer, wire.Class, wire.Message) bool { return true }

func (r *rig) Queue(run uplink.Run) bool {
	if mark, ok := run.Messages[0].(*wire.Mark); ok {
		if run.Left(true); r.passes(mark.ID) {
			seen := &wire.MarkSeen{ID: mark.ID, Clock: uint32(r.clock.Now().Microseconds())}
			r.clock.After(run.To.RTT, func() { r.Handle(run.To, seen, 0) })
		}
	}
	return true
}

// leastShare sends at the gauge's pace for a time, and returns the lowest share of the rate that it used.
func (r *rig) leastShare(d time.Duration) float64 {
	least := r.share
	for range d / markEvery {
		up, _ := r.Rates()
		r.Sent(int(up * markEvery.Seconds()))
		r.clock.Run(markEvery)
		least = min(least, r.share)
	}
	return least
}

func TestLostMarksSlowANodeOnlyWhileOthersGetThrough(t *testing.T) {
	share := func(passes func(uint16) bool) float64 {
		r := newRig(100, 100)
		r.passes = func(uint16) bool { return true }
		r.leastShare(time.Second)
		r.passes = passes
		return r.leastShare(5 * time.Second)
	}
	if got := share(func(uint16) bool { return false }); got < backOff {
		t.Errorf("witnesses out of reach cut the pace to %.2f", got)
	}
	if got := share(func(id uint16) bool { return id%5 == 0 }); got > backOff*backOff {
		t.Errorf("a queue that drops four marks in five left the pace at %.2f", got)
	}
}

func TestAConfiguredDownlinkIsBelievedAgainOnceTheTrainsAgainstItAreRefuted(t *testing.T) {
	r := newRig(10, 50)
	// after returns the downlink in Mbit/s after trains at these rates from peers with 20 Mbit/s.
	after := func(mbits ...float64) float64 {
		for _, mbit := range mbits {
			r.down.via = r.peers[0]
			r.sample(&r.down, r.peers[0], mbit*wire.Mbit, 20_000)
		}
		return r.down.rate / wire.Mbit
	}
	if got := after(10, 10, 10, 10); got > 10 {
		t.Fatalf("slow trains left it at %.1f", got)
	}
	if got := after(13); got > 13 {
		t.Errorf("a train that is little faster raised it to %.1f", got)
	}
	if got := after(20, 20, 20); got != 50 {
		t.Errorf("trains as fast as their senders left it at %.1f", got)
	}
}
