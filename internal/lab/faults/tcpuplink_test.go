package faults_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// One copy of the blocks takes 70% of the producer's uplink. With UDP they come within 3 s.
func TestAProducerOnTCPKeepsWithinItsUplink(t *testing.T) {
	longtest.Only(t)
	s := scenario.Builtin()
	s.Nodes, s.Events, s.Votes.Rate, s.Churn.PerHour = 7, nil, 0, 0
	s.Warmup.Duration, s.Duration.Duration, s.Drain.Duration = 20*time.Second, time.Minute, 20*time.Second
	s.Blocks.Size, s.Blocks.Interval.Duration = scenario.Sizes{Min: 6_500_000, Max: 6_500_000}, 3*time.Second
	s.Links = []scenario.Link{
		{Name: "open", UpMbit: 1000, DownMbit: 1000, AccessMs: 2, QueueMs: 50, LossBurst: 1, MTU: scenario.MaxMTU, Share: 6.0 / 7},
		{Name: "office", UpMbit: 25, DownMbit: 1000, AccessMs: 2, QueueMs: 100, LossBurst: 1, MTU: scenario.MaxMTU, Share: 1.0 / 7, NoUDP: 1},
	}
	s.Blocks.Producers, s.Blocks.ProducerLink = 1, scenario.Names{"office"}
	if o := run(t, &faults.Trial{Plan: must(plan.New(s))}); o.Latency.P99 > 10 {
		t.Errorf("blocks are late: p50 %v s, p99 %v s", o.Latency.P50, o.Latency.P99)
	}
}
