package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// withOneOddLink runs twelve nodes on fast links, of which one has no UDP, so that all may use TCP, and one is changed.
func withOneOddLink(t *testing.T, produces bool, change func(*scenario.Link)) *faults.Outcome {
	return run(t, &faults.Trial{Plan: must(plan.New(oneOddLink(produces, change)))})
}

func oneOddLink(produces bool, change func(*scenario.Link)) *scenario.Scenario {
	s := scenario.Builtin()
	s.Nodes, s.Events, s.Votes.Rate, s.Churn.PerHour = 12, nil, 0, 0
	s.Warmup.Duration, s.Duration.Duration, s.Drain.Duration = time.Minute, 30*time.Second, 10*time.Second
	s.Blocks.Size, s.Blocks.Interval.Duration = scenario.Sizes{Min: 1_500_000, Max: 1_500_000}, 3*time.Second
	s.Links = slices.Repeat([]scenario.Link{{UpMbit: 100, DownMbit: 100, AccessMs: 2, QueueMs: 50, LossBurst: 1, MTU: scenario.MaxMTU, Share: 1.0 / 12}}, 3)
	s.Links[0].Name, s.Links[0].Share, s.Links[0].UpMbit = "open", 10.0/12, 200
	s.Links[1].Name, s.Links[1].NoUDP = "office", 1
	s.Links[2].Name = "odd"
	change(&s.Links[2])
	if s.Blocks.Producers, s.Blocks.ProducerLink = 1, (scenario.Names{"open"}); produces {
		s.Blocks.ProducerLink = scenario.Names{"odd"}
	}
	return s
}

// The limits hold once the minute of the warm-up is over.
func TestANodeOnTCPKeepsUpWithNoRatesConfigured(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct {
		produces bool
		within   float64
		change   func(*scenario.Link)
	}{
		"UDP is policed below the chain's rate":  {false, 1.5, func(l *scenario.Link) { l.Down = scenario.Limits{PolicerPPS: 150, PolicerBurst: 30} }},
		"a producer's uplink is above the guess": {true, 0.9, func(l *scenario.Link) { l.NoUDP = 1 }},
		"a producer's uplink is below the guess": {true, 3, func(l *scenario.Link) { l.NoUDP, l.UpMbit = 1, 10 }},
		"a slow downlink":                        {false, 3, func(l *scenario.Link) { l.NoUDP, l.UpMbit, l.DownMbit = 1, 2, 7 }},
		"a downlink that is nearly full":         {false, 4, func(l *scenario.Link) { l.NoUDP, l.DownMbit = 1, 5.3 }},
		"a downlink that only just carries it":   {false, 10, func(l *scenario.Link) { l.NoUDP, l.DownMbit = 1, 4.8 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := withOneOddLink(t, c.produces, c.change)
			if t.Log(o.Latency.P50, o.Latency.P99, o.Counters["moves_to_tcp"]); o.Missed > 0 || float64(o.Latency.P99) > c.within || o.Counters["moves_to_tcp"] != 2 {
				t.Errorf("%d missed, p99 %v s, %d moves to TCP", o.Missed, o.Latency.P99, o.Counters["moves_to_tcp"])
			}
		})
	}
}

// Its peers' answers wait behind blocks, for seconds.
func TestANodeOnTCPThatCannotKeepUpSaysSoInTime(t *testing.T) {
	longtest.Only(t)
	for _, mbit := range []float64{0.3, 0.6, 1, 1.5, 2, 2.5, 3, 3.5, 4} {
		t.Run(fmt.Sprint(mbit), func(t *testing.T) {
			t.Parallel()
			o := withOneOddLink(t, false, func(l *scenario.Link) { l.NoUDP, l.DownMbit = 1, mbit })
			for _, v := range o.Violations {
				if v.Rule.Kind() == check.Wrong {
					t.Errorf("%s: %s", v.Rule, v.Detail)
				}
			}
		})
	}
}

func TestPoliced_ANodeIsInTimeBeforeItStaysOnTCP(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "a block took")
	s := oneOddLink(false, func(l *scenario.Link) { l.Down = scenario.Limits{PolicerPPS: 70, PolicerBurst: 30} })
	s.Warmup.Duration = 3 * time.Second
	if o := run(t, &faults.Trial{Plan: must(plan.New(s))}); o.Latency.P99 > 10 {
		t.Errorf("a block took %v s", o.Latency.P99)
	}
}

func TestSmallDatagrams_ANodeKeepsTheTarget(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "the p95 is")
	if o := withOneOddLink(t, false, func(l *scenario.Link) { l.MTU = 1000 }); o.Latency.P95 > 1.5 {
		t.Errorf("the p95 is %v s, after %d moves to TCP", o.Latency.P95, o.Counters["moves_to_tcp"])
	}
}

func TestFlowCaps_AProducerKeepsTheTarget(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "the p95 is")
	s := must(scenario.Load("../../../scenarios/flow-caps.toml"))
	s.Seed = 9401
	if o := run(t, &faults.Trial{Plan: must(plan.New(s))}); o.Latency.P95 > 1.5 {
		t.Errorf("the p95 is %v s", o.Latency.P95)
	}
}
