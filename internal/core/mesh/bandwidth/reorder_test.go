package bandwidth

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// reorderingRig holds up each datagram on its own. The round trips to the contacts include that jitter.
func reorderingRig(seed byte, toldMbit float64, link pipe) *rig {
	link.reorders = true
	r := newRig(seed, toldMbit, link)
	for _, p := range r.contacts {
		p.RTT = r.self.RTT
	}
	return r
}

func TestJitterThatReordersTrainsLowersNoEstimate(t *testing.T) {
	for _, jitter := range []time.Duration{10 * ms, 30 * ms, 100 * ms, 200 * ms} {
		for _, told := range []float64{0, 100} {
			seeds(t, fmt.Sprint(jitter, " told ", told), func(t *testing.T, seed byte) {
				r := reorderingRig(seed, told, pipe{mbit: 100, queue: 1 << 20, jitter: jitter})
				firstUp, firstDown := r.Rates()
				for block := range 10 {
					r.block()
					if up, down := r.Estimator.up.rate, r.Estimator.down.rate; up < 0.7*firstUp || down < 0.7*firstDown {
						t.Errorf("seed %d: %.1f and %.1f Mbit/s after block %d", seed, up/wire.Mbit, down/wire.Mbit, block)
						return
					}
				}
			})
		}
	}
}

func TestASlowLinkIsFoundThoughItReorders(t *testing.T) {
	for name, link := range map[string]pipe{
		"slow":    {mbit: 2, queue: 64_000, jitter: 30 * ms},
		"shallow": {mbit: 20, queue: 32_000, jitter: 2 * ms},
		"deep":    {mbit: 10, queue: 2 << 20, jitter: 10 * ms},
		"jittery": {mbit: 2, queue: 2 << 20, jitter: 60 * ms},
	} {
		seeds(t, name, func(t *testing.T, seed byte) {
			r := reorderingRig(seed, 100, link)
			if r.run(8 * time.Second); !r.within(0.5, 1.3) {
				t.Errorf("seed %d: %v Mbit/s on a link of %v", seed, r.mbits(), link.mbit)
			}
		})
	}
}

// The last datagrams of such a train trail the rest by up to the jitter, which is most of the train's own duration.
func TestStragglersDoNotMakeASlowUplinkReadAsSlower(t *testing.T) {
	wantUplinkFound(t, pipe{mbit: 10, queue: 375_000, jitter: 60 * ms})
	wantUplinkFound(t, pipe{mbit: 4, queue: 150_000, jitter: 30 * ms})
}

// Its trains do not outlast the jitter: see journal/bugs/slow-uplink-under-jitter-is-underrated.md.
func TestAnUplinkAboveTheFirstGuessIsFoundThoughItReorders(t *testing.T) {
	knownbug.Expect(t, "reads as")
	wantUplinkFound(t, pipe{mbit: 30, queue: 1 << 20, jitter: 30 * ms})
}

func wantUplinkFound(t *testing.T, link pipe) {
	const runs = 40
	var mean float64
	for seed := range byte(runs) {
		r := reorderingRig(seed, 0, link)
		r.down.mbit = 100
		r.run(8 * time.Second)
		share := r.Estimator.up.rate / wire.Mbit / link.mbit
		if mean += share / runs; share > 1.3 {
			t.Errorf("seed %d: %v Mbit/s on a link of %v", seed, r.mbits(), link.mbit)
		}
	}
	if mean < 0.87 {
		t.Errorf("an uplink of %v Mbit/s with %v of jitter reads as %.0f%% of that", link.mbit, link.jitter, 100*mean)
	}
}

// No loss shows such an uplink, and only the trains that are made for the first guess outlast the jitter.
func TestShortTrainsThatJitterHidesDoNotKeepASlowUplinkAtTheFirstGuess(t *testing.T) {
	seeds(t, "2 Mbit", func(t *testing.T, seed byte) {
		r := reorderingRig(seed, 0, pipe{mbit: 2, queue: 2 << 20, jitter: 200 * ms})
		if r.run(8 * time.Second); !r.within(0.5, 1.3) {
			t.Errorf("seed %d: %v Mbit/s on a link of 2", seed, r.mbits())
		}
	})
}

func TestAnUplinkBehindHeavyJitterAndADeepQueueIsNotOverrated(t *testing.T) {
	knownbug.Expect(t, "is taken for")
	for _, c := range []struct{ mbit, told float64 }{{10, 0}, {2, 100}} {
		for seed := range byte(5) {
			r := reorderingRig(seed, c.told, pipe{mbit: c.mbit, queue: 2 << 20, jitter: 200 * ms})
			if r.run(8 * time.Second); !r.within(0, 1.3) {
				t.Errorf("seed %d: a link of %v Mbit/s is taken for %v", seed, c.mbit, r.mbits())
			}
		}
	}
}
