package votes_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// loudPlan returns a small loud-voter network with one voter, which is on the slowest link. Unless the
// settings say otherwise, one copy of its votes takes three quarters of that link.
func loudPlan(t *testing.T, settings ...string) (p *plan.Plan, voter int) {
	s, err := scenario.Load("../../../scenarios/loud-voter.toml")
	if err != nil {
		t.Fatal(err)
	}
	small := []string{"nodes=30", "warmup=1s", "duration=6s", "drain=8s", "blocks.size=100000", "votes.size=1024", "votes.rate=750"}
	for _, setting := range append(small, settings...) {
		if err := s.Override(setting); err != nil {
			t.Fatal(err)
		}
	}
	p, err = plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	slowest := len(p.Classes) - 1
	voter = p.Select(func(n *plan.Node) bool { return n.Class == slowest })[0]
	for i := range p.Nodes {
		p.Nodes[i].Voter = i == voter
	}
	n := &p.Nodes[voter]
	n.NAT, n.HardNAT, n.UpMbit, n.DownMbit = false, false, p.Classes[slowest].UpMbit, p.Classes[slowest].DownMbit
	return p, voter
}

func TestALoudVoterOnAHomeLinkLosesNothingAndRefusesOnlyWhatItMust(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name     string
		settings []string
		change   func(p *plan.Plan, voter int)
		refuses  bool
	}{
		{name: "near its uplink's rate", settings: []string{"duration=12s", "votes.rate=850"}},
		{name: "at twice that", settings: []string{"votes.rate=2000"}, refuses: true},
		{name: "in bursts", settings: []string{"votes.rate=400", "votes.spread=200ms"}},
		{name: "in bursts that are too large", settings: []string{"votes.rate=1000", "votes.spread=500ms"}, refuses: true},
		{name: "behind NAT, and told nothing", settings: []string{"duration=12s"}, change: func(p *plan.Plan, voter int) {
			n := &p.Nodes[voter]
			n.NAT, n.HardNAT, n.UpMbit, n.DownMbit = true, true, 0, 0
		}},
		{name: "told ten times its rate", change: func(p *plan.Plan, voter int) { p.Nodes[voter].UpMbit *= 10 }},
		{name: "whose uplink falls to a quarter", refuses: true, change: func(p *plan.Plan, voter int) {
			p.Faults = append(p.Faults, plan.Fault{At: time.Second, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: 2.5}})
		}},
		{name: "whose uplink falls to a tenth", refuses: true, change: func(p *plan.Plan, voter int) {
			p.Faults = append(p.Faults, plan.Fault{At: 2 * time.Second, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: 1}})
		}},
		{name: "whose acks wait behind large blocks", settings: []string{"blocks.size=1500000", "duration=9s"}},
		{name: "that produces large blocks", settings: []string{"blocks.size=1500000"}, refuses: true, change: produceAll},
		{name: "that produces large blocks near its uplink's rate", settings: []string{"blocks.size=1500000", "votes.rate=850"}, refuses: true, change: produceAll},
		{name: "whose fastest peers turn mute", settings: []string{"votes.rate=500"}, change: muteFastest},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			p, voter := loudPlan(t, c.settings...)
			if c.change != nil {
				c.change(p, voter)
			}
			runLoud(t, p, c.refuses)
		})
	}
}

// How much is in flight at the fall, and whether it is noticed, depends on where the voter's carriers are.
func TestAFallToATenthLosesNothingWhereverTheVoterIs(t *testing.T) {
	votes.SkipUnlessLong(t)
	t.Parallel()
	for seed := 2; seed <= 5; seed++ {
		for _, votes := range [][]string{{"votes.size=1024"}, {"votes.size=300", "votes.rate=2200"}} {
			settings := append([]string{fmt.Sprint("seed=", seed)}, votes...)
			t.Run(strings.Join(settings, ","), func(t *testing.T) {
				t.Parallel()
				p, voter := loudPlan(t, settings...)
				p.Faults = append(p.Faults, plan.Fault{At: 2 * time.Second, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: 1}})
				runLoud(t, p, true)
			})
		}
	}
}

// On these seeds the mute peers are the voter's first choices, one after another.
func TestMuteCarriersLoseNothingWhereverTheVoterIs(t *testing.T) {
	votes.SkipUnlessLong(t)
	t.Parallel()
	for _, seed := range []int{11, 14, 18, 25, 29} {
		setting := fmt.Sprint("seed=", seed)
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			p, voter := loudPlan(t, setting, "votes.rate=500")
			muteFastest(p, voter)
			runLoud(t, p, false)
		})
	}
}

// Each case has lost votes on these seeds.
func TestAVoterOwesNoMoreThanItsFallenUplinkCanMakeGood(t *testing.T) {
	votes.SkipUnlessLong(t)
	t.Parallel()
	for _, c := range []struct {
		name     string
		settings []string
		seeds    []int
		fall     time.Duration
		mbit     float64
		mute     bool
	}{
		{"to a quarter as its carriers turn mute", []string{"votes.rate=500"}, []int{1010, 1023, 1032}, time.Second, 2.5, true},
		{"to a quarter, when a mute carrier's parcel must not wait behind others' searches", []string{"votes.rate=500"}, []int{9019, 150050}, time.Second, 2.5, true},
		{"to a twelfth", nil, []int{1010, 1022}, 2 * time.Second, 0.8, false},
		{"to a twelfth under small votes", []string{"votes.size=300", "votes.rate=2200"}, []int{1022}, 2 * time.Second, 0.8, false},
		{"unseen before a burst", []string{"votes.rate=400", "votes.spread=100ms"}, []int{1002, 1016}, 2500 * time.Millisecond, 2, false},
	} {
		for _, seed := range c.seeds {
			setting := fmt.Sprint("seed=", seed)
			t.Run(c.name+","+setting, func(t *testing.T) {
				t.Parallel()
				p, voter := loudPlan(t, append([]string{setting}, c.settings...)...)
				if c.mute {
					muteFastest(p, voter)
				}
				p.Faults = append(p.Faults, plan.Fault{At: c.fall, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: c.mbit}})
				runLoud(t, p, true)
			})
		}
	}
}

// These seeds lost votes while the link went to needless second tries, to trains and to blocks.
func TestAFallenUplinkIsKeptForTheVotesThatHaveYetToCrossIt(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{9002, 9010, 9013, 9026, 9035, 9072, 9089, 9116, 9158, 20004, 20053} {
		for _, v := range fallToATwentieth(t, seed).Violations {
			t.Errorf("seed %d: %s", seed, v.Detail)
		}
	}
}

// The voter counts the votes that it accepted before it could see the fall.
func TestAFallToATwentiethLosesNothing(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "pairs were never delivered")
	for _, v := range fallToATwentieth(t, 20012).Violations {
		t.Error(v.Detail)
	}
}

// One more byte in any message changes which seeds lose votes, so this bounds how many of a range do.
func TestMostFallsToATwentiethLoseNothing(t *testing.T) {
	votes.SkipUnlessLong(t)
	t.Parallel()
	const first, seeds, mostBroken, mostLost = 9001, 96, 7, 1647
	var broken, lost atomic.Int64
	t.Cleanup(func() {
		if broken.Load() > mostBroken || lost.Load() > mostLost {
			t.Errorf("%d of %d runs broke a promise, and %d pairs were lost", broken.Load(), seeds, lost.Load())
		}
	})
	for seed := first; seed < first+seeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			verdict := fallToATwentieth(t, seed)
			if verdict.Votes.Pairs == 0 || verdict.Votes.Accepted == 1 {
				t.Errorf("%+v", verdict.Votes)
			}
			for _, v := range verdict.Violations {
				if v.Rule != check.VotesLost && v.Rule != check.UnluckyNode && v.Rule != check.VotesRefused {
					t.Error(v.Detail)
				}
			}
			broken.Add(int64(min(len(verdict.Violations), 1)))
			lost.Add(verdict.Votes.Lost)
		})
	}
}

// Second tries of votes that still waited in the modem's queue took the link from the others. These seeds then lost 0.6%.
func TestFallsToATwentiethLoseLittleAndCountIt(t *testing.T) {
	votes.SkipUnlessLong(t)
	t.Parallel()
	var lost, pairs int64
	for _, seed := range []int{9002, 9010, 9013, 9034, 9035, 9044, 9053, 9072, 9083, 9089, 9129, 9152} {
		votes := fallToATwentieth(t, seed, "drain=15s").Votes
		if votes.Uncounted > 0 {
			t.Errorf("seed %d: %d of %d lost pairs are in no counter", seed, votes.Uncounted, votes.Lost)
		}
		lost += votes.Lost
		pairs += votes.Pairs
	}
	if lost*500 > pairs {
		t.Errorf("%d of %d pairs were lost", lost, pairs)
	}
}

// On these seeds the voter accepts more before it can see the fall than the fallen link carries within the window.
func TestAFallToATwentiethRefusesLaterCastsAndCountsWhatItLoses(t *testing.T) {
	votes.SkipUnlessLong(t)
	t.Parallel()
	for _, seed := range []int{9010, 9013, 9026, 9035, 9072, 9089, 9116, 9158} {
		votes := fallToATwentieth(t, seed, "drain=15s").Votes // until the last loss is counted
		if votes.Accepted == 1 || votes.Uncounted > 0 || votes.Delivered < 0.98 {
			t.Errorf("seed %d: %+v", seed, votes)
		}
	}
}

// fallToATwentieth simulates a loud voter whose uplink falls from 10 to 0.5 Mbit/s.
func fallToATwentieth(t *testing.T, seed int, settings ...string) *check.Result {
	p, voter := loudPlan(t, append(settings, fmt.Sprint("seed=", seed))...)
	p.Faults = append(p.Faults, plan.Fault{At: 2 * time.Second, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: 0.5}})
	return simulate(t, p)
}

// The voter has to send each vote to 11 members, which takes 72% of its uplink.
func TestTheOnlyRelayOfMembersBehindNATRefusesNothingThatItsUplinkCarries(t *testing.T) {
	t.Parallel()
	p, voter := loudPlan(t, "nodes=12", "votes.rate=70")
	for i := range p.Nodes {
		n := &p.Nodes[i]
		n.NAT, n.HardNAT, n.Bootstrap = i != voter, i != voter, i == voter
	}
	runLoud(t, p, false)
}

// The votes take 41 Mbit/s of the slowest nodes' 50, which is more than the push may use.
func TestVotesThatFitADownlinkBesideTheBlocksAreDelivered(t *testing.T) {
	votes.SkipUnlessLong(t)
	t.Parallel()
	p, _ := loudPlan(t, "nodes=20", "duration=18s", "drain=10s", "blocks.size=1500000", "votes.rate=4400")
	for i := range p.Nodes {
		p.Nodes[i].Voter = p.Nodes[i].Class <= 1
	}
	runLoud(t, p, false)
}

// The votes take 47 Mbit/s beside the blocks, which take over 4. The slowest nodes have 50.
func TestVotesThatDoNotFitADownlinkAreCountedAndCostNoBlock(t *testing.T) {
	votes.SkipUnlessLong(t)
	t.Parallel()
	p, _ := loudPlan(t, "nodes=20", "duration=9s", "drain=15s", "blocks.size=1500000", "votes.rate=5000")
	for i := range p.Nodes {
		p.Nodes[i].Voter = p.Nodes[i].Class <= 1
	}
	verdict := simulate(t, p)
	for _, v := range verdict.Violations {
		slowNode := v.Rule == check.UnluckyNode && strings.Contains(v.Detail, `on "dsl"`)
		if !slowNode && v.Rule != check.VotesLost {
			t.Error(v.Detail)
		}
	}
	if votes := verdict.Votes; votes.Accepted < 1 || votes.Uncounted > 0 || votes.WorstNode < 0.85 {
		t.Errorf("%+v", votes)
	}
}

// produceAll makes the voter the producer of every block.
func produceAll(p *plan.Plan, voter int) {
	p.Nodes[voter].Producer = true
	for i := range p.Slots {
		p.Slots[i].Producer = voter
	}
}

// muteFastest has the fastest nodes, a sixth of all, turn mute after a second.
func muteFastest(p *plan.Plan, _ int) {
	fastest := p.Select(func(n *plan.Node) bool { return n.Class <= 1 && !n.Producer || n.Class == 0 })
	p.Slots = slices.DeleteFunc(p.Slots, func(s plan.Slot) bool { return slices.Contains(fastest, s.Producer) })
	p.Faults = append(p.Faults, plan.Fault{At: time.Second, Kind: scenario.Mute, Nodes: fastest})
}

// simulate runs a plan and judges it.
func simulate(t *testing.T, p *plan.Plan) *check.Result {
	result, err := sim.Run(t.Context(), p, sim.Options{Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	verdict, err := check.Run(p, result.Record)
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

// runLoud simulates a plan, in which every promise must be kept. refuses says whether some casts are to be refused.
func runLoud(t *testing.T, p *plan.Plan, refuses bool) {
	verdict := simulate(t, p)
	for _, v := range verdict.Violations {
		t.Error(v.Detail)
	}
	votes := verdict.Votes
	if votes.Pairs == 0 || (votes.Accepted < 1) != refuses {
		t.Errorf("%.4f of the votes were accepted, for %d pairs", votes.Accepted, votes.Pairs)
	}
}
