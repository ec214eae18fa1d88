package push

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

const promised = 10 * time.Second

// lan is near nodes on gigabit links that they are not told of. One of them produces and votes at the reference load.
type lan struct {
	*faults.Trial
	producer, other int
}

func newLAN(t *testing.T, nodes, seed int, settings ...string) lan {
	t.Helper()
	usual := []string{fmt.Sprint("seed=", seed), "blocks.producers=1", "votes.rate=500", "votes.voters=0.01", "drain=11s"}
	l := lan{Trial: trial(t, nodes, true, append(usual, settings...)...)}
	p := l.Plan
	p.Classes = []scenario.Link{{UpMbit: 1000, DownMbit: 1000, AccessMs: 0.1, QueueMs: 50, MTU: scenario.MaxMTU}}
	for i := range p.Nodes {
		n := &p.Nodes[i]
		n.UpMbit, n.DownMbit, n.Place, n.Voter = 0, 0, link.Place{}, n.Producer
	}
	l.producer = p.Slots[0].Producer
	l.other = (l.producer + 1) % nodes
	return l
}

// ownLink gives a node a class of its own, to be changed.
func (l lan) ownLink(node int) *scenario.Link {
	p := l.Plan
	p.Nodes[node].Class, p.Classes = len(p.Classes), append(p.Classes, p.Classes[0])
	return &p.Classes[p.Nodes[node].Class]
}

// wantPromisesFrom runs the network, and holds all that is published or cast from a time on to the promises, with no excuse.
func (l lan) wantPromisesFrom(t *testing.T, from time.Duration) {
	t.Helper()
	l.wantFrom(t, from, promised)
}

// wantFrom is wantPromisesFrom with a time for each block.
func (l lan) wantFrom(t *testing.T, from, within time.Duration) {
	t.Helper()
	nodes := run(t, l.Trial).Record.Nodes
	source := nodes[l.producer]
	if len(source.Publishes) == 0 || source.Publishes[len(source.Publishes)-1].At < from {
		t.Fatal("nothing was published")
	}
	for _, n := range nodes {
		var worst time.Duration
		for _, p := range source.Publishes {
			switch i := slices.IndexFunc(n.Saves, func(s record.Save) bool { return s.Block == p.Answer }); {
			case i < 0:
				t.Fatalf("node %d never got the block of %v, which breaks a promise", n.Index, p.At)
			case p.At >= from:
				worst = max(worst, n.Saves[i].At-p.At)
			}
		}
		cast, got := 0, 0
		for vote := range l.Plan.Schedule().Of(l.producer) {
			if vote.At >= from {
				if cast++; n.Votes.Got.Has(vote.ID) {
					got++
				}
			}
		}
		t.Logf("node %d got %d of %d votes, and its slowest block took %v", n.Index, got, cast, worst)
		if worst > within || cast == 0 || 100*got < 99*cast {
			t.Error("that breaks a promise")
		}
	}
}

func TestAPolicerWhoseBurstIsUnderAStripeBreaksNoPromise(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct {
		down       bool
		pps, burst float64
	}{{true, 10_000, 5}, {true, 10_000, 10}, {true, 10_000, 14}, {false, 5000, 5}, {false, 5000, 10}} {
		for seed, nodes := range []int{4, 20} {
			t.Run(fmt.Sprintf("%+v,nodes=%d", c, nodes), func(t *testing.T) {
				t.Parallel()
				l, policer := newLAN(t, nodes, seed+1, "duration=75s"), scenario.Limits{PolicerPPS: c.pps, PolicerBurst: c.burst}
				if c.down {
					l.ownLink(l.other).Down = policer
				} else {
					l.ownLink(l.producer).Limits = policer
				}
				l.wantPromisesFrom(t, 0)
			})
		}
	}
}

// Each fault comes five times, which uses up the allowances for trains and claims. The load runs throughout.
func TestThePromisesHoldAgainTenSecondsAfterALinkFaultEnds(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	all, third := 1.0, 0.33
	for name, c := range map[string]struct {
		link.Conditions
		brief, last time.Duration
	}{
		"brief outage": {link.Conditions{Loss: &all}, 800 * time.Millisecond, 800 * time.Millisecond},
		"outage":       {link.Conditions{Loss: &all}, 3 * time.Second, 15 * time.Second},
		"loss":         {link.Conditions{Loss: &third}, 6 * time.Second, 29 * time.Second},
		"disorder":     {link.Conditions{Reorder: third, Duplicate: third}, 6 * time.Second, 29 * time.Second},
		"uplink":       {link.Conditions{UpMbit: 1}, 6 * time.Second, 29 * time.Second},
		"long uplink":  {link.Conditions{UpMbit: 2}, 6 * time.Second, 2 * time.Minute},
		"both ways":    {link.Conditions{UpMbit: 1, DownMbit: 1, Loss: &third}, 6 * time.Second, 29 * time.Second},
		"downlink":     {link.Conditions{DownMbit: 2}, 6 * time.Second, 29 * time.Second},
	} {
		for seed := range 4 {
			t.Run(fmt.Sprint(name, ",seed=", seed), func(t *testing.T) {
				t.Parallel()
				if seed > 1 {
					longtest.Only(t)
				}
				const apart = 12 * time.Second
				end := 4*apart + c.last
				l := newLAN(t, 4, seed, fmt.Sprint("duration=", end+3*promised))
				node := []int{l.producer, l.other}[seed%2]
				for i, lasts := range []time.Duration{c.brief, c.brief, c.brief, c.brief, c.last} {
					l.Plan.Faults = append(l.Plan.Faults, plan.Fault{Kind: scenario.Degrade, At: time.Duration(i) * apart, For: lasts, Nodes: []int{node}, Link: c.Conditions})
				}
				l.wantPromisesFrom(t, end+promised)
			})
		}
	}
}

func TestAGuardAgainstFloodsBreaksNoPromise(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l := newLAN(t, 10, seed, "duration=60s")
			l.ownLink(l.other).Down = scenario.Limits{PolicerPPS: 4000, PolicerBurst: 1000, PolicerBarMs: 5000}
			l.wantPromisesFrom(t, 0)
		})
	}
}

// A train trips these too. The backlog after the bar keeps the limit full for a long time.
func TestAGuardWithASmallBurstBreaksNoPromise(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, burst := range []float64{200, 300, 500, 700} {
		t.Run(fmt.Sprint(burst), func(t *testing.T) {
			t.Parallel()
			l := newLAN(t, 7, 1, "duration=30s")
			l.ownLink(l.other).Down = scenario.Limits{PolicerPPS: 4000, PolicerBurst: burst, PolicerBarMs: 5000}
			l.wantPromisesFrom(t, 0)
		})
	}
}

// The guard passes it in 4 s.
func TestAFarLargerBlockTripsNoKnownGuard(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "breaks a promise")
	for seed := range 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l := newLAN(t, 7, seed, "duration=21s", "votes.rate=100", "drain=30s")
			l.Plan.Slots[len(l.Plan.Slots)-2].Size = 16_000_000
			l.ownLink(l.other).Down = scenario.Limits{PolicerPPS: 4000, PolicerBurst: 1000, PolicerBarMs: 5000}
			l.wantPromisesFrom(t, 0)
		})
	}
}

// A stripe and a train each leave back to back, at any rate: see journal/bugs/real-guard-makes-blocks-late.md.
func TestAGuardWhoseBurstIsUnderATrainBreaksNoPromise(t *testing.T) {
	knownbug.Expect(t, "breaks a promise")
	l := newLAN(t, 7, 1, "duration=20s")
	l.ownLink(l.other).Down = scenario.Limits{PolicerPPS: 4000, PolicerBurst: 30, PolicerBarMs: 5000}
	l.wantPromisesFrom(t, 0)
}

// Each outage begins while a block arrives, as the bar of a guard against floods would.
// A third into it, the blocks before have shown that it is none. Near its end the node cannot tell.
func TestOutagesAmidBlocksLeaveASoundDownlinkFast(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const outages, apart, lasts = 3, 12 * time.Second, 3500 * time.Millisecond
	for into, within := range map[time.Duration]time.Duration{40 * time.Millisecond: 200 * time.Millisecond, 46 * time.Millisecond: 1500 * time.Millisecond} {
		t.Run(into.String(), func(t *testing.T) {
			t.Parallel()
			l, all := newLAN(t, 7, 1, "duration=54s"), 1.0
			var end time.Duration
			for i := range outages {
				at := l.Plan.Slots[2].At + time.Duration(i)*apart + into
				l.Plan.Faults = append(l.Plan.Faults, plan.Fault{Kind: scenario.Degrade, At: at, For: lasts, Nodes: []int{l.other}, Link: link.Conditions{Loss: &all}})
				end = at + lasts
			}
			l.wantFrom(t, end+promised, within)
		})
	}
}

// The outage begins as a small block ends, so the node takes it for a guard against floods.
func TestOneOutageMakesNoFarLargerBlockLate(t *testing.T) {
	t.Parallel()
	l, all := newLAN(t, 7, 1, "duration=21s", "blocks.size=500000", "drain=20s"), 1.0
	slots := l.Plan.Slots
	slots[len(slots)-1].Size = 16_000_000
	l.Plan.Faults = []plan.Fault{{Kind: scenario.Degrade, At: slots[2].At + 35*time.Millisecond, For: 3500 * time.Millisecond, Nodes: []int{l.other}, Link: link.Conditions{Loss: &all}}}
	l.wantPromisesFrom(t, 0)
}

// The second begins soon after the first one's limit has ended, and sets one for five minutes.
func TestOutagesInARowMakeNoFarLargerBlockLate(t *testing.T) {
	t.Parallel()
	l := newLAN(t, 7, 1, "duration=93s", "blocks.size=500000", "votes.rate=50", "drain=20s")
	l.Plan.Slots[len(l.Plan.Slots)-1].Size = 16_000_000
	l.failAsBlocksEnd(2, 26)
	l.wantPromisesFrom(t, 0)
}

// The short outage sets a limit of 10 Mbit/s, and the node misses 60 MB in the long one.
func TestAShortOutageDoesNotThrottleTheCatchUpAfterALongOne(t *testing.T) {
	t.Parallel()
	l, all := newLAN(t, 7, 1, "duration=39s", "blocks.size=500000", "votes.rate=50", "drain=45s"), 1.0
	slots := l.Plan.Slots
	for i := 5; i < 10; i++ {
		slots[i].Size = 12_000_000
	}
	l.failAsBlocksEnd(2)
	long := plan.Fault{Kind: scenario.Degrade, At: slots[5].At - time.Second, For: 24 * time.Second, Nodes: []int{l.other}, Link: link.Conditions{Loss: &all}}
	l.Plan.Faults = append(l.Plan.Faults, long)
	n := run(t, l.Trial).Record.Nodes[l.other]
	if n.Counters["link_down_cuts"] == 0 {
		t.Fatal("the short outage set no limit")
	}
	if took := n.Saves[len(n.Saves)-1].At - long.At - long.For; len(n.Saves) < len(slots) || took > promised {
		t.Errorf("it had %d of %d blocks, %v after its return", len(n.Saves), len(slots), took)
	}
}

// The guard passes the missed blocks in 2 s: see journal/bugs/catch-up-trips-a-known-guard.md.
func TestTheCatchUpAfterALongOutageTripsNoKnownGuard(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "after its return")
	for seed := 2; seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l, all := newLAN(t, 5, seed, "duration=48s", "blocks.size=1000000", "votes.rate=100", "drain=30s"), 1.0
			l.ownLink(l.other).Down = scenario.Limits{PolicerPPS: 4000, PolicerBurst: 800, PolicerBarMs: 7000}
			long := plan.Fault{Kind: scenario.Degrade, At: 15 * time.Second, For: 24 * time.Second, Nodes: []int{l.other}, Link: link.Conditions{Loss: &all}}
			l.Plan.Faults = []plan.Fault{long}
			saves, slots := run(t, l.Trial).Record.Nodes[l.other].Saves, l.Plan.Slots
			if took := saves[len(saves)-1].At - long.At - long.For; len(saves) < len(slots) || took > promised {
				t.Errorf("it had %d of %d blocks, %v after its return", len(saves), len(slots), took)
			}
		})
	}
}

// failAsBlocksEnd begins an outage near the end of some blocks of 500 KB.
func (l lan) failAsBlocksEnd(slots ...int) {
	all := 1.0
	for _, slot := range slots {
		l.Plan.Faults = append(l.Plan.Faults, plan.Fault{Kind: scenario.Degrade, At: l.Plan.Slots[slot].At + 36*time.Millisecond, For: 3500 * time.Millisecond, Nodes: []int{l.other}, Link: link.Conditions{Loss: &all}})
	}
}

// The only voter starts after an outage has set a limit of 10 Mbit/s, and its votes take 18.
func TestAnOutageLeavesRoomForVotesThatBeginLater(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	l := newLAN(t, 7, 1, "duration=27s", "blocks.size=500000", "votes.rate=2000", "votes.size=1024")
	voter := (l.other + 1) % 7
	l.Plan.Nodes[l.producer].Voter, l.Plan.Nodes[voter].Voter = false, true
	l.Plan.Faults = []plan.Fault{{Kind: scenario.Kill, For: 14 * time.Second, Nodes: []int{voter}}}
	l.failAsBlocksEnd(2)
	for _, v := range run(t, l.Trial).Violations {
		t.Error(v.Detail)
	}
}

func TestThePromisesHoldAgainTenSecondsAfterACutEnds(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const end = 40 * time.Second
	for _, oneWay := range []bool{false, true} {
		for side := 1; side <= 3; side++ {
			t.Run(fmt.Sprint("oneWay=", oneWay, ",side=", side), func(t *testing.T) {
				t.Parallel()
				l := newLAN(t, 4, side, fmt.Sprint("duration=", end+2*promised))
				nodes := []int{l.other, (l.other + 1) % 4, l.producer}[:side]
				l.Plan.Faults = []plan.Fault{{Kind: scenario.Partition, At: time.Second, For: end - time.Second, Nodes: nodes, OneWay: oneWay}}
				l.wantPromisesFrom(t, end+promised)
			})
		}
	}
}
