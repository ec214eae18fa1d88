package faults_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// The blocks take two thirds of its link, which is 80 ms away and loses 0.5%. What it asked one sentry for waited behind a
// retransmission, and it asked the other.
func TestAValidatorOnTCPAsksItsSentriesForNothingTwice(t *testing.T) {
	longtest.Only(t)
	for seed := uint64(7); seed <= 9; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := scenario.Builtin()
			s.Seed, s.Nodes, s.Events, s.Votes.Rate, s.Churn.PerHour = seed, 6, nil, 0, 0
			s.Warmup.Duration, s.Duration.Duration, s.Drain.Duration = 3*time.Second, 45*time.Second, 15*time.Second
			s.Blocks.Size, s.Blocks.Interval.Duration = scenario.Sizes{Min: 6_250_000, Max: 6_250_000}, 3*time.Second
			s.Regions = []scenario.Region{{Name: "site", Share: 1, RTTMs: []float64{0.2}}}
			s.Links = []scenario.Link{
				{Name: "open", UpMbit: 2000, DownMbit: 2000, AccessMs: 0.1, QueueMs: 50, LossBurst: 1, MTU: scenario.MaxMTU, Share: 5.0 / 6},
				{Name: "office", UpMbit: 25, DownMbit: 25, AccessMs: 40, Loss: 0.005, QueueMs: 100, LossBurst: 1, MTU: scenario.MaxMTU, Share: 1.0 / 6, NoUDP: 1},
			}
			s.Blocks.Producers, s.Blocks.ProducerLink = 1, scenario.Names{"open"}
			o := run(t, behindTwoSentries(must(plan.New(s))))
			if keeps(t, o, 3); o.Latency.P99 > 5 {
				t.Errorf("blocks took up to %v s", o.Latency.P99)
			}
		})
	}
}

// behindTwoSentries hides the first node without UDP.
func behindTwoSentries(p *plan.Plan) *faults.Trial {
	validator := p.Select(func(n *plan.Node) bool { return n.NoUDP })[0]
	sentries := p.Select(func(n *plan.Node) bool { return !n.NoUDP && !n.Producer })[:2]
	address := func(node int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(node), 0, 1}), 7400)
	}
	trial := &faults.Trial{Plan: p}
	trial.Options.Workers, trial.Options.Address = 1, address
	trial.Options.Configure = func(node int, c *core.Config) {
		if slices.Contains(sentries, node) {
			c.PrivatePeers = append(c.PrivatePeers, p.Nodes[validator].Key)
		} else if node == validator {
			c.BehindSentries, c.Bootstrap = true, chain.BootstrapAt(address(sentries[0]), address(sentries[1]))
		}
	}
	return trial
}
