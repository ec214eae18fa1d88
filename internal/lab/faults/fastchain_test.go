package faults_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// returnToTheFastChain runs that chain among 20 nodes, and has further ones on DSL away between two times.
// Every second of those is not told of its link's rate.
func returnToTheFastChain(t testing.TB, homes int, leave, back, end time.Duration) (p *plan.Plan, o *faults.Outcome, away []int) {
	s := must(scenario.Load("../../../scenarios/fast-chain.toml"))
	s.Seed, s.Nodes, s.Churn.PerHour, s.Duration.Duration, s.Blocks.Producers = *first, 20, 0, end, 4
	p = must(plan.New(s))
	for i := range homes {
		away = append(away, addJoiner(p, "dsl", 0))
		p.Nodes[away[i]].UpMbit, p.Nodes[away[i]].DownMbit = 10*float64(1-i%2), 50*float64(1-i%2)
	}
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: leave, For: back - leave, Nodes: away})
	return p, run(t, &faults.Trial{Plan: p}), away
}

// Their missed blocks fill their downlinks for as long as the votes last.
func TestNodesOnDSLThatRestartUnderTheFastChainGetTheirVotes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	_, o, _ := returnToTheFastChain(t, 8, 4*time.Second, 16*time.Second, 32*time.Second)
	t.Logf("the worst node got %.4f%% of its votes", 100*o.Votes.WorstNode)
	for _, v := range o.Violations {
		if v.Rule.Kind() == check.Voting {
			t.Errorf("%s: %s", v.Rule, v.Detail)
		}
	}
}
