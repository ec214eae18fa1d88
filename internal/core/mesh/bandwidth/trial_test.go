package bandwidth

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// dip has a downlink of 100 Mbit/s fall under votes, with or without trains that see that, and then become another.
func (r *rig) dip(seen bool, then pipe) {
	r.traffic.VoteDemand = func() float64 { return 35 * wire.Mbit }
	r.down = pipe{mbit: 2, queue: 25_000}
	for _, p := range r.peers {
		p.traffic.Reserved = func() bool { return !seen }
	}
	if r.receive(); seen {
		r.run(5 * time.Second)
		r.Estimator.down.set(r.clock.Now(), wire.Mbit, longestHold) // a last cut, to less than they found
	}
	r.down, seen = then, true
}

// votes has the peers send 4,000 datagrams a second.
func (r *rig) votes(d time.Duration) {
	for i := range int(4 * d / ms) {
		far := r.peers[i%len(r.peers)]
		r.clock.After(time.Duration(i)*ms/4, func() { far.link.Send(far.tested, wire.Votes, shred) })
	}
	r.run(d)
}

func TestTrial_ThatANewDipCutsShortLeavesRoomForMore(t *testing.T) {
	healthy := pipe{mbit: 100, queue: 1 << 20}
	r := settled(1, healthy, healthy)
	r.clock.Every(200*ms, r.DownlinkLimits)
	for dip := range 2 * mostTries {
		r.dip(false, healthy)
		if r.run(4 * time.Second); r.mbits()[1] < 70 {
			t.Fatalf("%v Mbit/s after dip %d", r.mbits(), dip)
		}
		r.votes(1500 * ms)
	}
}

// The train was paced for the rate of the dip, and came at that pace.
func TestTrial_FollowsATrainThatWasTooSlowToTell(t *testing.T) {
	healthy := pipe{mbit: 100, queue: 1 << 20}
	r := settled(1, healthy, healthy)
	r.traffic.VoteDemand = func() float64 { return 35 * wire.Mbit }
	d, via := &r.Estimator.down, r.table.Within(ident.Subtree{})[0]
	d.set(r.clock.Now(), 2*wire.Mbit, longestHold)
	d.followUps, d.pause, d.awaited = 0, lastPause, []sentTrain{{via: via, id: 1}}
	r.measured(d, via, 1, bounds{25 * wire.Mbit, unbounded.upper})
	if r.run(3 * time.Second); r.mbits()[1] < 70 {
		t.Errorf("%v Mbit/s", r.mbits())
	}
}

func TestTrial_IsNotFailedByEarlierLosses(t *testing.T) {
	healthy := pipe{mbit: 100, queue: 1 << 20}
	r := settled(1, healthy, healthy)
	r.traffic.VoteDemand = func() float64 { return 35 * wire.Mbit }
	r.down = pipe{mbit: 2, queue: 25_000}
	r.votes(time.Second)
	r.run(150 * ms) // the queue empties, and the last losses have yet to show
	r.down = healthy
	r.tryWithoutLimit(bounds{100 * wire.Mbit, 100 * wire.Mbit})
	if r.votes(100 * ms); r.Estimator.down.limits(r.clock.Now()) {
		t.Errorf("the limit is back, at %v Mbit/s", r.mbits())
	}
}

func TestALimitThatWithholdsVotesEndsWithItsBottleneck(t *testing.T) {
	for seen, dips := range map[bool]int{false: mostTries, true: 2 * mostTries} {
		seeds(t, fmt.Sprint("seen=", seen), func(t *testing.T, seed byte) {
			healthy := pipe{mbit: 100, queue: 1 << 20}
			r := settled(seed, healthy, healthy)
			r.clock.Every(200*ms, r.DownlinkLimits)
			for dip := range dips {
				var told float64
				r.Tell = func() { _, told = r.Lasting() }
				if r.dip(seen, healthy); told == 0 || told > 35*wire.Mbit {
					t.Fatalf("seed %d: in dip %d peers are told %.0f Mbit/s", seed, dip, told/wire.Mbit)
				}
				if r.run(4 * time.Second); r.mbits()[1] < 70 {
					t.Fatalf("seed %d: %v Mbit/s after dip %d", seed, r.mbits(), dip)
				}
				r.votes(2500 * ms)
			}
		})
	}
}

func TestAPolicerThatTrainsPassIsSeldomFloodedAgain(t *testing.T) {
	healthy := pipe{mbit: 100, queue: 1 << 20}
	r, tries := settled(1, healthy, healthy), 0
	r.clock.Every(200*ms, r.DownlinkLimits)
	r.dip(false, policer)
	r.Tell = func() {
		if r.Estimator.down.until == 0 {
			tries++
		}
	}
	for range 40 {
		if r.run(time.Second); r.Estimator.down.until == 0 {
			r.receive()
		}
	}
	if tries != mostTries {
		t.Errorf("its limit was ended %d times", tries)
	}
}
