package bandwidth

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

const ms = time.Millisecond

// seeds runs a case on several draws of chance.
func seeds(t *testing.T, name string, play func(t *testing.T, seed byte)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		for seed := range byte(5) {
			play(t, seed)
		}
	})
}

func TestRatesAreLearntWhateverTheNodeIsTold(t *testing.T) {
	for name, c := range map[string]struct {
		link  pipe
		least float64
	}{
		"slow":            {pipe{mbit: 2, queue: 64_000}, 0.85},
		"fast":            {pipe{mbit: 500, queue: 1 << 20}, 0.85},
		"shallow":         {pipe{mbit: 50, queue: 16_000}, 0.8},
		"burst allowance": {pipe{mbit: 20, queue: 256_000, burst: 32_000}, 0.8},
		"lossy":           {pipe{mbit: 30, queue: 128_000, loss: 0.05, jitter: 5 * ms}, 0.7},
		"jittery":         {pipe{mbit: 100, queue: 1 << 20, jitter: 30 * ms}, 0.55},
	} {
		for _, told := range []float64{0, 1, 10} {
			seeds(t, fmt.Sprint(name, " told ", told), func(t *testing.T, seed byte) {
				r := newRig(seed, told*c.link.mbit, c.link)
				if r.run(8 * time.Second); !r.within(c.least, 1/c.least) {
					t.Errorf("seed %d: %v Mbit/s on a link of %v", seed, r.mbits(), c.link.mbit)
				}
			})
		}
	}
}

func TestAConfiguredRateIsNeverExceeded(t *testing.T) {
	r := newRig(0, 25, pipe{mbit: 100, queue: 1 << 20})
	if r.run(time.Minute); r.mbits() != [2]int{25, 25} {
		t.Errorf("%v Mbit/s", r.mbits())
	}
}

func TestJitterAndLossAreNotTakenForASlowLink(t *testing.T) {
	for _, jitter := range []time.Duration{10 * ms, 100 * ms, 300 * ms} {
		seeds(t, fmt.Sprint(jitter), func(t *testing.T, seed byte) {
			r := newRig(seed, 100, pipe{mbit: 100, queue: 1 << 20, jitter: jitter, loss: 0.02})
			for block := range 10 {
				if r.block(); !r.within(0.7, 1) {
					t.Fatalf("seed %d: %v Mbit/s after block %d", seed, r.mbits(), block)
				}
			}
		})
	}
}

func TestAFallIsFollowedWithinTwoBlocksAndSoIsTheRecovery(t *testing.T) {
	for name, c := range map[string]struct {
		from float64
		to   pipe
	}{
		"collapse, shallow": {1000, pipe{mbit: 20, queue: 32_000, burst: 4000}},
		"collapse, deep":    {1000, pipe{mbit: 10, queue: 2 << 20}},
		"collapse, jittery": {500, pipe{mbit: 10, queue: 128_000, jitter: 30 * ms}},
		"third, shallow":    {100, pipe{mbit: 30, queue: 64_000}},
		"third, deep":       {50, pipe{mbit: 15, queue: 2 << 20}},
	} {
		seeds(t, name, func(t *testing.T, seed byte) {
			healthy := pipe{mbit: c.from, queue: 2 << 20}
			r := newRig(seed, c.from, healthy)
			r.run(time.Minute)
			r.up, r.down = c.to, c.to
			r.block()
			if r.block(); !r.within(0.6, 1.3) {
				t.Errorf("seed %d: %v Mbit/s after a fall to %v", seed, r.mbits(), c.to.mbit)
			}
			r.up, r.down = healthy, healthy
			if r.run(25 * time.Second); !r.within(0.8, 1) {
				t.Errorf("seed %d: %v Mbit/s after the recovery to %v", seed, r.mbits(), c.from)
			}
		})
	}
}

// A relay may have only one chance to probe in a block, and would lose the next block too if it waited for another.
func TestOneLostProbeHasAFastUplinkMeasured(t *testing.T) {
	seeds(t, "collapse", func(t *testing.T, seed byte) {
		r := newRig(seed, 1000, pipe{mbit: 1000, queue: 2 << 20})
		r.run(time.Minute)
		r.up = pipe{mbit: 10, queue: 32_000}
		for range probeEvery/len(shred.Data) + 1 {
			r.link.Send(r.contacts[0], wire.Live, shred)
		}
		r.run(3 * time.Second)
		if up := r.mbits()[0]; up > 13 {
			t.Errorf("seed %d: %d Mbit/s after a fall to 10", seed, up)
		}
	})
}

func TestSendersWhoseUplinksCollapseAreNotTakenForACongestedDownlink(t *testing.T) {
	r := newRig(1, 1000, pipe{mbit: 1000, queue: 2 << 20})
	r.run(time.Minute)
	for i := range 1300 {
		from := r.peers[i/16%2].self
		from.Skipped = uint32(i / 16 % 2 * 8) // every other stripe comes from a peer that loses most
		r.Received(from, wire.TypeShred, fullDatagram, 0)
	}
	if signs := r.clock.Counts()["link_congested"] + r.clock.Counts()["link_down_cuts"]; signs > 0 {
		t.Errorf("%d signs of congestion", signs)
	}
}

func TestAStableLinkIsSeldomProbed(t *testing.T) {
	const blocks = 20
	r, probes := newRig(1, 1000, pipe{mbit: 1000, queue: 2 << 20}), 0
	r.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeProbe {
			probes++
		}
		return m
	}
	for range blocks {
		r.block()
	}
	if probes < blocks || probes > 3*blocks {
		t.Errorf("%d probes for %d blocks", probes, blocks)
	}
}

func TestABusyLinkFindsItsRecoverySoonHoweverLongItWasSlow(t *testing.T) {
	seeds(t, "from 3 Mbit", func(t *testing.T, seed byte) {
		r := newRig(seed, 0, pipe{mbit: 3, queue: 64_000})
		r.run(5 * time.Minute)
		r.up.mbit, r.down.mbit = 20, 50
		r.block()
		if r.block(); !r.within(0.5, 1.1) {
			t.Errorf("seed %d: %v Mbit/s", seed, r.mbits())
		}
	})
}

func TestASlowFarEndDoesNotCloseTheQuestionOfAFasterLink(t *testing.T) {
	e := newEstimate(0, 300*wire.Mbit)
	e.bound(bounds{900 * wire.Mbit, unbounded.upper}, nil)
	if v := e.bound(bounds{250 * wire.Mbit, unbounded.upper}, nil); v != open || e.tested != 900*wire.Mbit {
		t.Errorf("verdict %d, and the next train tests %v", v, e.tested)
	}
	if v := e.bound(bounds{290 * wire.Mbit, 310 * wire.Mbit}, nil); v != consistent {
		t.Errorf("verdict %d after a train that refutes it", v)
	}
}

func TestBoastersThatMisreportTrainsMoveNoEstimateAndCostABoundedUpload(t *testing.T) {
	for name, said := range map[string]uint32{"slow": 1, "fast": math.MaxUint32} {
		seeds(t, name, func(t *testing.T, seed byte) {
			r := newRig(seed, 0, pipe{mbit: 200, queue: 1 << 20})
			liar := r.peers[0]
			liar.self.UpKbit, liar.self.DownKbit = math.MaxUint32, math.MaxUint32
			liar.alter = func(m wire.Message) wire.Message {
				if report, ok := m.(*wire.TrainReport); ok {
					return &wire.TrainReport{ID: report.ID, LowerKbit: said, UpperKbit: said}
				}
				return m
			}
			r.run(10 * time.Second)
			for range 110 {
				if r.run(time.Second); !r.within(0.8, 1.1) {
					t.Fatalf("seed %d: %v Mbit/s", seed, r.mbits())
				}
			}
			if sent := r.link.Sent()[wire.Control]; sent > trainBurst+120*trainRate {
				t.Errorf("seed %d: %d bytes of trains", seed, sent)
			}
		})
	}
}

func TestAHostThatIsShortOfCPUIsNotTakenForACongestedLink(t *testing.T) {
	r := newRig(0, 100, pipe{mbit: 100, queue: 2 << 20})
	r.run(time.Minute)
	for turn := range 100 {
		if turn > 3 {
			r.Sent(probeEvery)
		}
		r.clock.SetClock(r.clock.Now()+130*ms, time.Time{})
		r.clock.FireTimers()
		for _, n := range append(r.peers, r.node) {
			n.link.Pump()
		}
	}
	if signs := r.clock.Counts()["link_congested"]; signs > 0 {
		t.Errorf("%d signs of congestion", signs)
	}
}

func TestATrainThatALagMayHaveStretchedLowersNoEstimate(t *testing.T) {
	for lag, wantLowered := range map[time.Duration]bool{0: true, 100 * ms: false} {
		r := newRig(0, 100, pipe{mbit: 100, queue: 2 << 20})
		for _, from := range r.contacts[:window] {
			from.Heard = r.clock.Now()
			from.SetLag(lag)
			r.Estimator.down.awaited = []sentTrain{{via: from}}
			train := wire.Train{Asked: true, Count: 60, Kbit: 400_000}
			for i := range 60 {
				full := train
				full.Fill = fill(&train)
				r.Handle(from, &full, time.Duration(60-i)*ms)
			}
			r.Handle(from, &train, 0)
		}
		if lowered := r.mbits()[1] < 100; lowered != wantLowered {
			t.Errorf("from peers that lag by %v: %v Mbit/s", lag, r.mbits())
		}
	}
}

// Votes go on coming at the old rate, so the queue is always full and little of a train gets in.
func TestAFallIsFollowedThoughTheDownlinksQueueStaysFull(t *testing.T) {
	for _, fallen := range []float64{1, 3} {
		seeds(t, fmt.Sprint("to ", fallen, " Mbit"), func(t *testing.T, seed byte) {
			r := newRig(seed, 1000, pipe{mbit: 1000, queue: 2 << 20})
			r.run(time.Minute)
			r.down = pipe{mbit: fallen, queue: 64_000, burst: 4000}
			r.clock.Every(time.Duration(2/fallen*float64(ms)), func() { r.peers[0].link.Send(r.peers[0].tested, wire.Votes, shred) })
			r.run(20 * time.Second)
			if _, down := r.Rates(); down > 4*fallen*wire.Mbit || down < fallen/2*wire.Mbit {
				t.Errorf("seed %d: the downlink is taken for %.1f Mbit/s", seed, down/wire.Mbit)
			}
		})
	}
}

func TestADownlinkWhoseEstimateHoldsBackVotesIsMeasuredAgain(t *testing.T) {
	seeds(t, "from 1 Mbit", func(t *testing.T, seed byte) {
		r := newRig(seed, 0, pipe{mbit: 1, queue: 64_000})
		r.run(5 * time.Minute)
		r.up.mbit, r.down.mbit = 20, 50
		r.clock.Every(200*ms, r.DownlinkLimits)
		r.run(3 * time.Second)
		if down := r.mbits()[1]; down < 10 {
			t.Errorf("seed %d: the downlink is taken for %d Mbit/s", seed, down)
		}
	})
}

// Until the fall is found, each train is made for the old rate, and so as long as it can be.
func TestTheTrainsOfAFallLeaveEnoughToFindTheRecovery(t *testing.T) {
	seeds(t, "from 1 Mbit", func(t *testing.T, seed byte) {
		r := newRig(seed, 0, pipe{mbit: 1, queue: 64_000})
		r.run(5 * time.Minute)
		for r.Estimator.down.afford(r.clock.Now(), longTrain) {
		}
		r.up.mbit, r.down.mbit = 20, 50
		r.clock.Every(200*ms, r.DownlinkLimits)
		r.run(3 * time.Second)
		if down := r.mbits()[1]; down < 10 {
			t.Errorf("seed %d: the downlink is taken for %d Mbit/s", seed, down)
		}
	})
}

func TestADownlinkThatOutrunsItsEstimateIsMeasuredThoughItsFallTookTheLongTrains(t *testing.T) {
	seeds(t, "from 1 Mbit", func(t *testing.T, seed byte) {
		r := newRig(seed, 0, pipe{mbit: 1, queue: 64_000})
		r.run(5 * time.Minute)
		for r.Estimator.down.afford(r.clock.Now(), longTrain) {
		}
		r.up.mbit, r.down.mbit = 20, 50
		r.clock.Every(ms, func() { r.peers[0].link.Send(r.peers[0].tested, wire.CatchUp, shred) })
		r.run(2 * time.Second)
		if down := r.mbits()[1]; down < 10 {
			t.Errorf("seed %d: the downlink is taken for %d Mbit/s", seed, down)
		}
	})
}
