package votes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// homePlan returns eight nodes with uplinks of 4 Mbit/s, of which some vote.
func homePlan(t *testing.T, voters int, settings ...string) *plan.Plan {
	p := planOf(t, "loud-voter", append([]string{"nodes=8", "warmup=1s", "duration=25s", "drain=22s", "blocks.producers=1", "votes.size=1000", "votes.skew=0"}, settings...)...)
	slowest := len(p.Classes) - 1
	p.Classes[slowest].UpMbit, p.Classes[slowest].DownMbit = 4, 100
	for i := range p.Nodes {
		n := &p.Nodes[i]
		n.Class, n.NAT, n.HardNAT, n.UpMbit, n.DownMbit, n.Voter = slowest, false, false, 4, 100, i < voters
	}
	return p
}

const leastAccepted = 0.2

// lossy judges the shares of the votes that were delivered to all nodes, and to the worst one.
func lossy(delivered, worstNode float64) bool { return delivered < 0.999 || worstNode < 0.99 }

func expectDelivered(t *testing.T, p *plan.Plan) {
	t.Helper()
	if v := simulate(t, p).Votes; lossy(v.Delivered, v.WorstNode) || v.Accepted < leastAccepted {
		t.Errorf("%d of %d pairs were lost: %+v", v.Lost, v.Pairs, v)
	}
}

// fullPlan has votes and blocks that need more than the uplinks have together, while each voter's has room for one copy of its own.
func fullPlan(t *testing.T, seed int) *plan.Plan {
	return homePlan(t, 3, fmt.Sprint("seed=", seed), "blocks.size=300000", "votes.rate=400")
}

// Without the backoff every seed loses votes.
func TestBackoff_CastsAreRefusedWhenMostRelaysAreFull(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const seeds = 7
	var losing []int
	for seed := 1; seed <= seeds; seed++ {
		v := simulate(t, fullPlan(t, seed)).Votes
		if v.Accepted < leastAccepted || v.Uncounted > 0 {
			t.Errorf("seed %d refused too many casts, or hid a loss: %+v", seed, v)
		}
		if lossy(v.Delivered, v.WorstNode) {
			losing = append(losing, seed)
		}
	}
	if 2*len(losing) > seeds {
		t.Errorf("the seeds %v of %d lost votes", losing, seeds)
	}
}

// A voter that waits for its usual polls to meet a quorum loses some in one seed of seven.
func TestBackoff_FullRelaysNeverLoseAVote(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := 1; seed <= 60 && !t.Failed(); seed++ {
		expectDelivered(t, fullPlan(t, seed))
	}
}

// Each node's own votes need twice its share of the uplinks from the first moment, and so the polls that would show that are lost too.
func TestBackoff_ASuddenLoadFromEveryRelayLosesNoVote(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "pairs were lost")
	expectDelivered(t, homePlan(t, 8, "blocks.size=100", "votes.rate=800"))
}

// The uplinks have room for the votes, and are full for a few seconds only with those that a healed side fetches.
func TestBackoff_AHealRefusesNoCast(t *testing.T) {
	knownbug.Expect(t, "of the casts were refused")
	for seed := 1; seed <= 24 && !t.Failed(); seed++ {
		p := homePlan(t, 2, fmt.Sprint("seed=", seed), "duration=40s", "drain=12s", "blocks.size=100", "votes.rate=150")
		p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Partition, At: 6 * time.Second, For: 12 * time.Second, Nodes: []int{4, 5, 6, 7}})
		if v := simulate(t, p).Votes; v.Accepted < 0.95 {
			t.Errorf("with seed %d, %.0f%% of the casts were refused", seed, 100*(1-v.Accepted))
		}
	}
}

// fallPlan has a voter offer two votes of 32 KB a second, while its uplink falls.
func fallPlan(t *testing.T, seed int, fromMbit, toMbit float64) *plan.Plan {
	p, voter := loudPlan(t, fmt.Sprint("seed=", seed), "nodes=8", "duration=30s", "drain=22s", "blocks.size=100", "votes.size=32000", "votes.rate=2")
	p.Classes[p.Nodes[voter].Class].UpMbit, p.Nodes[voter].UpMbit = fromMbit, fromMbit
	p.Faults = append(p.Faults, plan.Fault{At: 5 * time.Second, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: toMbit}})
	return p
}

// Each gap between two parts is then longer than the claimed uplink explains, and a vote takes longer than its timeout.
func TestLargeVotes_OutlastAFallOfTheUplink(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 4; seed++ {
		expectDelivered(t, fallPlan(t, seed, 5, 0.3))
		expectDelivered(t, fallPlan(t, seed, 10, 0.5))
	}
}

// One vote takes 1.8 s of that link, and about one seed in twelve loses some.
func TestLargeVotes_OutlastAFallToTheLeastUplink(t *testing.T) {
	knownbug.Expect(t, "pairs were lost")
	for seed := 1; seed <= 60 && !t.Failed(); seed++ {
		expectDelivered(t, fallPlan(t, seed, 3, 0.15))
	}
}
