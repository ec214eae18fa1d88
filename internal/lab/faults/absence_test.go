package faults_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/footprint"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// reference returns the reference network at a smaller size, with no votes or churn.
func reference(nodes int, duration time.Duration) *scenario.Scenario {
	s := must(scenario.Load("../../../scenarios/larkspur.toml"))
	s.Nodes, s.Duration.Duration, s.Votes.Rate, s.Churn.PerHour = nodes, duration, 0, 0
	s.Warmup.Duration, s.Blocks.Producers, s.Blocks.ProducerLink = 6*time.Second, min(20, nodes/4), nil
	return s
}

// hours returns a network for runs of hours: the reference's blocks with -huge, else few small ones.
func hours(duration time.Duration) *scenario.Scenario {
	if longtest.Huge() {
		return reference(20, duration)
	}
	s := reference(6, duration)
	s.Blocks.Size, s.Blocks.Interval.Duration = scenario.Sizes{Min: 2000, Max: 2000}, 30*time.Second
	return s
}

// addJoiner adds a node on the named class of link, behind NAT.
func addJoiner(p *plan.Plan, class string, at time.Duration) int {
	place := link.Place{Class: slices.IndexFunc(p.Classes, func(l scenario.Link) bool { return l.Name == class }), NAT: true}
	node := p.AddNode(place, ident.Subtree{})
	p.Nodes[node].Joiner = true
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Join, At: at, Nodes: []int{node}})
	return node
}

// readyAfter returns how long after a time a node was next ready.
func readyAfter(t testing.TB, n *record.Node, at time.Duration) time.Duration {
	t.Helper()
	i := slices.IndexFunc(n.Readiness, func(r record.Readiness) bool { return r.Ready && r.At > at })
	if i < 0 {
		t.Fatalf("node %d was not ready after %v", n.Index, at)
	}
	return n.Readiness[i].At - at
}

func count(n *record.Node, kind record.EventKind) (total int) {
	for _, e := range n.Stream {
		if e.Kind == kind {
			total++
		}
	}
	return total
}

// absence has a node on the slowest link leave after a minute, and returns its record.
func absence(t *testing.T, kind scenario.Kind, away time.Duration) (*faults.Outcome, *record.Node) {
	p := must(plan.New(hours(time.Minute + away + 9*time.Minute)))
	node := addJoiner(p, "dsl", 0)
	p.Faults = append(p.Faults, plan.Fault{Kind: kind, At: time.Minute, For: away, Nodes: []int{node}})
	o := run(t, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}})
	keeps(t, o, 3)
	n := o.Record.Nodes[node]
	t.Logf("ready %v after its return; %d of %d blocks delivered", readyAfter(t, n, time.Minute+away), count(n, record.Delivery), len(p.Slots))
	return o, n
}

func TestANodeAwayFor59MinutesEndsWhole(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, kind := range []scenario.Kind{scenario.Kill, scenario.Partition} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			o, n := absence(t, kind, 59*time.Minute)
			if count(n, record.Gap) > 0 || count(n, record.Delivery) != len(o.Plan.Slots) {
				t.Errorf("it had %d gaps", count(n, record.Gap))
			}
		})
	}
}

func TestANodeAwayForTwoHoursGetsAGapAndResumesFromACheckpoint(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	o, n := absence(t, scenario.Kill, 2*time.Hour)
	lastHour := slices.DeleteFunc(slices.Clone(o.Plan.Slots), func(s plan.Slot) bool { return s.At < time.Hour })
	if gaps := count(n, record.Gap); gaps == 0 || gaps != count(n, record.Checkpoint) || count(n, record.Delivery) < len(lastHour) {
		t.Errorf("it had %d gaps and %d checkpoints", gaps, count(n, record.Checkpoint))
	}
}

// Retention keeps 90 minutes, so a network is in its steady state from then on.
func TestDiskMemoryAndCatchUpStayFlatOverThreeHoursOfChurn(t *testing.T) {
	if !longtest.Huge() {
		t.Skip("needs -huge")
	}
	s := reference(40, 3*time.Hour+time.Minute)
	s.Blocks.Size, s.Churn.PerHour = scenario.Sizes{Min: 20_000, Max: 20_000}, 1
	p := must(plan.New(s))
	trial := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}
	type sample struct {
		joiner     int
		disk, heap float64
	}
	times := []time.Duration{100 * time.Minute, 120 * time.Minute, 140 * time.Minute, 160 * time.Minute, 180 * time.Minute}
	samples := make([]sample, len(times))
	for i, at := range times {
		samples[i].joiner = addJoiner(p, "cable", at)
		trial.Options.Calls = append(trial.Options.Calls, sim.Call{At: at, Node: p.Slots[0].Producer, Do: func(n *sim.Node) {
			samples[i].disk, samples[i].heap = float64(n.Disk().Used()), float64(footprint.Of(n.Core()))
		}})
	}
	o := run(t, trial)
	keeps(t, o, 3)
	saves := func(i int) float64 {
		n := o.Record.Nodes[samples[i].joiner]
		return float64(len(slices.DeleteFunc(slices.Clone(n.Saves), func(s record.Save) bool { return s.At > times[i]+time.Minute })))
	}
	for i, s := range samples {
		t.Logf("at %v: disk %.1f MB, core and index %.2f MB; a joiner took %.0f blocks and was ready in %v",
			times[i], s.disk/1e6, s.heap/1e6, saves(i), readyAfter(t, o.Record.Nodes[s.joiner], times[i]))
		if s.disk > 1.15*samples[0].disk || s.heap > 1.15*samples[0].heap || saves(i) > 1.15*saves(0) {
			t.Errorf("at %v something has grown by over 15%%", times[i])
		}
	}
}
