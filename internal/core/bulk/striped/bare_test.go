package striped

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestANodeAdvisesNoSurplusWhileItIsBehind(t *testing.T) {
	r, b := newRig(4, 0), newSample(0, 1_500_000, 3)
	var advised, burst uint16
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Done); ok {
			advised, burst = m.Advice.PushPercent, m.Advice.BurstKB
		}
	}
	for i, behind := range []bool{true, false} {
		r.Behind = func() bool { return behind }
		r.push(b.numbered(i+1), 150, func(int) bool { return true })
		if r.run(3 * time.Second); advised < 100 || (advised == 100) != behind || (burst < 200) != behind {
			t.Errorf("behind: %v, and it asks for %d%% in bursts of %d KB", behind, advised, burst)
		}
	}
}

// Of the 84 stripes that such a member is pushed, 21 are lost.
func TestAMemberThatWantsNoSurplusIsToppedUpByWhatWasLost(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for percent, want := range map[uint16][]int{100: {5, 104}, 105: {5, 104, 105}} {
		r := newRig(4, 0)
		r.hear(r.Contacts[1], &wire.Done{Advice: wire.Advice{PushPercent: percent, BurstKB: 1500}})
		got := r.pushedTo(r.Contacts[1])
		r.hand(b, 5, 104, 105)
		r.push(b, r.flights[b.Ref()].pushed, func(stripe int) bool { return stripe%4 > 0 })
		if r.run(900 * time.Millisecond); !slices.Equal(*got, want) {
			t.Errorf("at %d%% it pushed %v and not %v", percent, *got, want)
		}
	}
}

// Of the 84 stripes of a bare push, two do not come.
func TestANodeThatIsBehindAwaitsOnlyWhatABarePushCanStillBring(t *testing.T) {
	for _, behind := range []bool{true, false} {
		r, b := newRig(4, 0), newSample(0, 1_500_000, 3)
		for _, p := range r.Contacts {
			p.RTT = 0
			p.ObserveRTT(150 * time.Millisecond)
			for range 20 {
				p.ObserveRTT(400 * time.Millisecond) // behind the node's own queue
			}
		}
		r.Behind = func() bool { return behind }
		r.CatchingUp = r.Behind
		r.push(b, 84, func(stripe int) bool { return stripe >= 8 })
		for stripe := range 6 {
			r.hear(r.Contacts[0], b.manifest(stripe, wire.Leaf)) // its shreds are lost
		}
		for _, want := range []int{32, 0} {
			if r.run(90 * time.Millisecond); !behind {
				want = everything
			}
			if got := r.Expects(b.Ref(), time.Second); got != want {
				t.Errorf("behind: %v, and it awaits %d shreds, not %d", behind, got, want)
			}
		}
	}
}
