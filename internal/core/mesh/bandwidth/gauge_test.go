package bandwidth

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var (
	gigabit = pipe{mbit: 1000, queue: 2 << 20}
	// policer passes a train's timed part at the speed of the wire.
	policer = pipe{mbit: 20, burst: 500_000}
)

// settled returns a rig whose trains have measured a link, and then changes its uplink.
func settled(seed byte, link, up pipe) *rig {
	r := newRig(seed, link.mbit, link)
	r.run(20 * time.Second)
	r.up = up
	return r
}

// handOut queues some stripes, for the peers in turn.
func (r *rig) handOut(stripes int) {
	stripe := append(slices.Repeat([]wire.Message{shred}, 15), manifest)
	for range stripes {
		r.stripes++
		r.link.Queue(uplink.Run{To: r.receivers[r.stripes%len(r.receivers)], Class: wire.Live, Messages: stripe})
	}
}

// delivered returns the bytes of block data that the peers have got.
func (r *rig) delivered() (bytes int) {
	for _, p := range r.peers {
		bytes += p.got
	}
	return bytes
}

// saturate keeps the uplink busy for a time. It returns the Mbit/s that were delivered, and the share that was lost.
func (r *rig) saturate(d time.Duration) (mbit, loss float64) {
	offered, before := r.offered, r.delivered()
	for range d / (10 * ms) {
		up, _ := r.Rates()
		r.handOut((int(up/50)-r.link.Backlog(wire.Live))/20_000 + 1)
		r.run(10 * ms)
	}
	return float64(r.delivered()-before) / d.Seconds() / wire.Mbit, 1 - float64(r.delivered()-before)/float64(r.offered-offered)
}

func TestABusyLinkIsKeptFullWithLittleLoss(t *testing.T) {
	for name, link := range map[string]pipe{
		"policer":       policer,
		"lossy policer": {mbit: 20, burst: 500_000, loss: 0.05},
		"token bucket":  {mbit: 8, burst: 4 << 20, queue: 64_000},
	} {
		seeds(t, name, func(t *testing.T, seed byte) {
			r := settled(seed, pipe{mbit: 200, queue: 1 << 20}, link)
			r.saturate(4 * time.Second)
			if mbit, loss := r.saturate(10 * time.Second); mbit < 0.85*link.mbit*(1-link.loss) || loss > 0.15+link.loss {
				t.Errorf("seed %d: %.1f Mbit/s came, and %.2f was lost", seed, mbit, loss)
			}
		})
	}
}

func TestTheRateFollowsAFallWithoutATrainAndTheRecoveryToo(t *testing.T) {
	seeds(t, "to a tenth", func(t *testing.T, seed byte) {
		healthy := pipe{mbit: 100, queue: 1 << 20}
		r := settled(seed, healthy, pipe{mbit: 10, queue: 64_000})
		r.traffic.Reserved = func() bool { return true }
		if r.saturate(500 * ms); r.mbits()[0] > 20 || !r.Congestion().Limited {
			t.Errorf("seed %d: %v Mbit/s after the fall", seed, r.mbits())
		}
		r.saturate(3 * time.Second)
		r.up = healthy
		if r.saturate(4 * time.Second); r.mbits()[0] < 100 || r.Congestion().Limited {
			t.Errorf("seed %d: %v Mbit/s after the recovery", seed, r.mbits())
		}
	})
}

func TestAPolicerIsRememberedBetweenBlocksAndToldToPeers(t *testing.T) {
	seeds(t, "blocks", func(t *testing.T, seed byte) {
		r := settled(seed, gigabit, pipe{mbit: 20, burst: 125_000})
		for range 3 {
			r.handOut(120)
			r.run(200 * ms)
			r.handOut(len(r.peers)) // what is rerouted
			r.run(2800 * ms)
		}
		if told, _ := r.Lasting(); told < 15*wire.Mbit || told > 40*wire.Mbit {
			t.Errorf("seed %d: peers are told %.0f Mbit/s", seed, told/wire.Mbit)
		}
		if r.run(2 * longestHold); r.Congestion().Limited {
			t.Errorf("seed %d: the ceiling outlasts its evidence", seed)
		}
	})
}

// The block takes 1.9 s at the bucket's rate.
func TestABlockLeavesOnWhatATokenBucketHasSaved(t *testing.T) {
	seeds(t, "8 Mbit", func(t *testing.T, seed byte) {
		r := settled(seed, gigabit, pipe{mbit: 8, burst: 4 << 20, queue: 64_000})
		r.traffic.Reserved = func() bool { return true }
		r.saturate(time.Second)
		r.run(5 * time.Second)
		before := r.delivered()
		r.handOut(100)
		if r.run(600 * ms); r.delivered()-before < 1_900_000 || !r.Congestion().Limited {
			t.Errorf("seed %d: %d bytes came, and %+v", seed, r.delivered()-before, r.Congestion())
		}
	})
}

// receive has each peer send 1 MB, in half a second.
func (r *rig) receive() {
	for i := range 870 * len(r.peers) {
		far := r.peers[i/16%len(r.peers)]
		r.clock.After(time.Duration(i)*48*time.Microsecond, func() { far.link.Send(far.tested, wire.Votes, shred) })
	}
	r.run(600 * ms)
}

func TestAPolicedDownlinkIsMeasuredByWhatGoesMissing(t *testing.T) {
	seeds(t, "20 Mbit", func(t *testing.T, seed byte) {
		r := settled(seed, gigabit, gigabit)
		r.down = policer
		for _, p := range r.peers {
			p.traffic.Reserved = func() bool { return true } // they send no trains
		}
		r.receive()
		if _, told := r.Lasting(); told < 15*wire.Mbit || told > 30*wire.Mbit {
			t.Errorf("seed %d: peers are told %.0f Mbit/s", seed, told/wire.Mbit)
		}
	})
}

func TestAThirdOfTheSendersCannotSlowTheDownlink(t *testing.T) {
	seeds(t, "they lose most", func(t *testing.T, seed byte) {
		r := settled(seed, gigabit, gigabit)
		for _, p := range r.peers[:len(r.peers)/3] {
			p.up.loss = 0.8
		}
		if r.receive(); r.clock.Counts()["link_down_cuts"] > 0 {
			t.Errorf("seed %d: %v Mbit/s", seed, r.mbits())
		}
	})
}

func TestRandomLossDoesNotSlowABusyLink(t *testing.T) {
	for _, loss := range []float64{0.1, 0.25} {
		seeds(t, fmt.Sprint(loss), func(t *testing.T, seed byte) {
			r := settled(seed, pipe{mbit: 30, queue: 1 << 20}, pipe{mbit: 30, queue: 1 << 20, loss: loss})
			r.traffic.Reserved = func() bool { return true }
			r.saturate(8 * time.Second)
			if mbit, _ := r.saturate(5 * time.Second); mbit < 0.9*30*(1-loss) {
				t.Errorf("seed %d: %.1f Mbit/s came", seed, mbit)
			}
		})
	}
}

// Only one peer is sent to, so the loss can be taken for its flow's.
func TestRandomLossDoesNotSlowASingleFlow(t *testing.T) {
	seeds(t, "a quarter", func(t *testing.T, seed byte) {
		r := settled(seed, pipe{mbit: 30, queue: 1 << 20}, pipe{mbit: 30, queue: 1 << 20, loss: 0.25})
		r.traffic.Reserved, r.receivers = func() bool { return true }, r.contacts[:1]
		r.saturate(3 * time.Second)
		if mbit, _ := r.saturate(3 * time.Second); mbit < 0.85*30*0.75 {
			t.Errorf("seed %d: %.1f Mbit/s came", seed, mbit)
		}
	})
}

func TestACappedFlowIsSlowedAlone(t *testing.T) {
	seeds(t, "to 2 Mbit", func(t *testing.T, seed byte) {
		link := pipe{mbit: 60, queue: 1 << 20}
		r := settled(seed, link, link)
		capped := r.peers[0]
		capped.down = pipe{mbit: 2, burst: 60_000}
		r.saturate(5 * time.Second)
		if rate := r.FlowRate(capped.self) / wire.Mbit; rate < 1.5 || rate > 4 {
			t.Errorf("seed %d: the flow is limited to %.1f Mbit/s", seed, rate)
		}
		if mbit, loss := r.saturate(3 * time.Second); mbit < 54 || loss > 0.02 || !math.IsInf(r.FlowRate(r.peers[1].self), 1) {
			t.Errorf("seed %d: %.1f Mbit/s came, and %.2f was lost", seed, mbit, loss)
		}
	})
}

func TestAShaperOnEachFlowIsNotTakenForTheUplink(t *testing.T) {
	for name, c := range map[string]struct {
		up, each    pipe
		least, most int
	}{
		"each flow": {gigabit, pipe{mbit: 2, queue: 256_000}, 12, 24},
		"the link":  {pipe{mbit: 2, queue: 256_000, burst: 15_000}, gigabit, 1, 2},
	} {
		seeds(t, name, func(t *testing.T, seed byte) {
			r := newRig(seed, 0, gigabit)
			r.up = c.up
			for _, p := range r.peers {
				p.down = c.each
			}
			r.run(10 * time.Second)
			r.handOut(100)
			if r.run(4 * time.Second); r.mbits()[0] < c.least || r.mbits()[0] > c.most {
				t.Errorf("seed %d: %v Mbit/s", seed, r.mbits())
			}
		})
	}
}

func TestRatesAndTheCeilingAreRemembered(t *testing.T) {
	r := settled(0, pipe{mbit: 200, queue: 1 << 20}, policer)
	r.saturate(3 * time.Second)
	memory := r.Remember()
	up, down := New(Config{Env: r.clock.Env, Remembered: memory}).Rates()
	if up < 15*wire.Mbit || up > 30*wire.Mbit || down != 200*wire.Mbit {
		t.Errorf("%+v gives %v and %v", memory, up, down)
	}
	if up, down = New(Config{Env: r.clock.Env, Remembered: memory, UpMbit: 5, DownMbit: 900}).Rates(); up != 5*wire.Mbit || down != 900*wire.Mbit {
		t.Errorf("configured rates give way to %v and %v", up, down)
	}
}

func TestAnOutageLeavesNoCeiling(t *testing.T) {
	seeds(t, "a second", func(t *testing.T, seed byte) {
		healthy := pipe{mbit: 30, queue: 1 << 20}
		r := settled(seed, healthy, healthy)
		r.traffic.Reserved = func() bool { return true }
		r.saturate(time.Second)
		r.up.loss = 1
		r.saturate(time.Second)
		r.up.loss = 0
		if mbit, _ := r.saturate(2 * time.Second); mbit < 24 {
			t.Errorf("seed %d: %.1f Mbit/s came", seed, mbit)
		}
	})
}

// lie has a third of the peers change their reports.
func (r *rig) lie(change func(*wire.Arrivals)) {
	for _, p := range r.peers[:len(r.peers)/3] {
		p.alter = func(m wire.Message) wire.Message {
			if report, ok := m.(*wire.Arrivals); ok {
				change(report)
			}
			return m
		}
	}
}

func TestAThirdOfThePeersCannotSlowTheUplink(t *testing.T) {
	for name, lie := range map[string]func(*wire.Arrivals){
		"loss":     func(m *wire.Arrivals) { m.Runs = []uint16{1, 60000} },
		"nonsense": func(m *wire.Arrivals) { m.Last, m.Runs = m.Last*7919%2000, []uint16{0, 65535, 0, 65535, 7} },
	} {
		seeds(t, name, func(t *testing.T, seed byte) {
			link := pipe{mbit: 50, queue: 1 << 20}
			r := settled(seed, link, link)
			r.lie(lie)
			for range 10 {
				if r.saturate(300 * ms); r.Congestion() != (uplink.Congestion{}) {
					t.Fatalf("seed %d: %+v", seed, r.Congestion())
				}
			}
		})
	}
}

func TestAThirdOfThePeersCannotHideAPolicer(t *testing.T) {
	seeds(t, "all came", func(t *testing.T, seed byte) {
		r := settled(seed, pipe{mbit: 200, queue: 1 << 20}, policer)
		r.lie(func(m *wire.Arrivals) { m.Runs = []uint16{60000} })
		r.saturate(4 * time.Second)
		if mbit, loss := r.saturate(5 * time.Second); mbit < 17 || loss > 0.35 {
			t.Errorf("seed %d: %.1f Mbit/s came, and %.2f was lost", seed, mbit, loss)
		}
	})
}

func TestAReportNamesWhatIsMissingAndNotWhatWasOvertaken(t *testing.T) {
	r := newRig(0, 0, gigabit)
	from, next := r.contacts[0], uint32(0)
	for _, counter := range []uint32{0, 1, 5, 6, 9, 3} {
		from.Counter, from.Skipped, from.Overtaken = counter, max(counter, next)-next, counter < next
		next = max(next, counter+1)
		r.Received(from, wire.TypeShred, 500, 0)
	}
	report := r.Append(nil, from, wire.Control, 100)[0].(*wire.Arrivals)
	if want := []uint16{1, 2, 2, 1, 1, 1, 2}; report.Last != 9 || !slices.Equal(report.Runs, want) {
		t.Errorf("%+v", report)
	}
	if again := r.Append(nil, from, wire.Control, 100); again != nil {
		t.Errorf("it was told twice: %v", again)
	}
}

func TestANewlyConfiguredRateEndsARememberedCeiling(t *testing.T) {
	r := settled(0, pipe{mbit: 200, queue: 1 << 20}, policer)
	r.saturate(3 * time.Second)
	for mbit, limited := range map[float64]bool{200: true, 500: false} {
		if up, _ := New(Config{Env: r.clock.Env, Remembered: r.Remember(), UpMbit: mbit}).Rates(); up < mbit*wire.Mbit != limited {
			t.Errorf("told %v Mbit/s, it starts at %.0f", mbit, up/wire.Mbit)
		}
	}
}

func TestAFullUplinkFindsItsRecoveryThoughTrainsHaveSpentTheirAllowance(t *testing.T) {
	seeds(t, "from 1 Mbit", func(t *testing.T, seed byte) {
		r := newRig(seed, 0, gigabit)
		r.contacts, r.receivers = r.contacts[:3], r.contacts[:3] // too few for a fan
		r.up = pipe{mbit: 1, queue: 64_000}
		r.run(2 * time.Minute)
		for r.Estimator.up.afford(r.clock.Now(), shortTrain) {
			continue
		}
		r.up = pipe{mbit: 100, queue: 1 << 20}
		if r.saturate(9 * time.Second); r.mbits()[0] < 50 {
			t.Errorf("seed %d: %v Mbit/s", seed, r.mbits())
		}
	})
}

// Each stripe comes in a random order, as under a few milliseconds of jitter.
func TestReorderingDoesNotLimitTheDownlink(t *testing.T) {
	const stripe = 16
	r := newRig(1, 100, pipe{mbit: 100, queue: 1 << 20})
	for round := range 100 {
		next := map[int]int{}
		for _, datagram := range r.clock.Rand.Perm(stripe * len(r.contacts)) {
			sender, place := datagram/stripe, datagram%stripe
			from := r.contacts[sender]
			from.Skipped, from.Overtaken, next[sender] = uint32(max(0, place-next[sender])), place < next[sender], max(next[sender], place+1)
			r.Received(from, wire.TypeShred, fullDatagram, 0)
			from.Overtaken = false
			if r.run(ms / 8); round > 5 && r.Estimator.down.since == r.clock.Now()-ms/8 {
				t.Fatalf("the downlink is cut to %d Mbit/s in round %d", r.mbits()[1], round)
			}
		}
		r.run(time.Second)
	}
}

// A rate that is no number would stop every pull.
func TestNoLossMakesTheAllowedRateAnythingButPositive(t *testing.T) {
	for seed := range uint64(200) {
		var g gauge
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Duration(1-int(seed%3))*time.Second
		for range 2000 {
			if random.IntN(1+int(seed%40)) == 0 { // else it comes with the one before
				now += time.Duration(random.ExpFloat64() * float64(ms) * float64(1+seed%7*50))
			}
			lost := random.IntN(2) * random.IntN(20)
			if g.add(sample{g.offer(now, (1+lost)*fullDatagram, min(100*wire.Mbit, g.allowed(now))), 1 + lost, lost}) && !g.putDownToChance(now) {
				g.cut(now)
			}
			if rate := g.allowed(now); !(rate > 0) || g.limits(now) && math.IsInf(g.found, 1) {
				t.Fatalf("seed %d: %v is allowed by %+v", seed, rate, g)
			}
		}
	}
}
