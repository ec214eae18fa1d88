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
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func planOf(t *testing.T, name string, settings ...string) *plan.Plan {
	s, err := scenario.Load("../../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range settings {
		if err := s.Override(setting); err != nil {
			t.Fatal(err)
		}
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// loudPlan returns a small loud-voter network with one voter, which is on the slowest link. Unless the
// settings say otherwise, one copy of its votes takes three quarters of that link.
func loudPlan(t *testing.T, settings ...string) (p *plan.Plan, voter int) {
	small := []string{"nodes=30", "warmup=1s", "duration=6s", "drain=8s", "blocks.size=100000", "votes.size=1024", "votes.rate=750"}
	p = planOf(t, "loud-voter", append(small, settings...)...)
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
	longtest.Only(t)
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

// The blocks hold its casts up for about as long as they may wait, so it may or may not refuse some.
func TestALoudVoterThatProducesLargeBlocksLosesNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	p, voter := loudPlan(t, "blocks.size=1500000")
	produceAll(p, voter)
	verdict := simulate(t, p)
	for _, v := range verdict.Violations {
		t.Error(v.Detail)
	}
	if verdict.Votes.Pairs == 0 || float64(verdict.Votes.P95) < votes.MaxWait.Seconds()/2 {
		t.Errorf("the casts did not have to wait: %+v", verdict.Votes)
	}
}

// How much is in flight at the fall, and whether it is noticed, depends on where the voter's first hops are.
func TestAFallToATenthLosesNothingWhereverTheVoterIs(t *testing.T) {
	longtest.Only(t)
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
func TestMuteFirstHopsLoseNothingWhereverTheVoterIs(t *testing.T) {
	longtest.Only(t)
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
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct {
		name     string
		settings []string
		seeds    []int
		fall     time.Duration
		mbit     float64
		mute     bool
	}{
		{"to a quarter as its first hops turn mute", []string{"votes.rate=500"}, []int{1010, 1023, 1032}, time.Second, 2.5, true},
		{"to a quarter, when a mute first hop's batch must not wait behind others' searches", []string{"votes.rate=500"}, []int{9019, 150050}, time.Second, 2.5, true},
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
	longtest.Only(t)
	t.Parallel()
	for _, seed := range []int{9002, 9010, 9013, 9026, 9035, 9072, 9089, 9116, 9158, 20004, 20053} {
		for _, v := range fallToATwentieth(t, seed).Violations {
			t.Errorf("seed %d: %s", seed, v.Detail)
		}
	}
}

// This voter's first hops are 160 to 320 ms away.
func TestAFallToATwentiethLosesNothing(t *testing.T) {
	t.Parallel()
	for _, v := range fallToATwentieth(t, 20012).Violations {
		t.Error(v.Detail)
	}
}

// A voter that is far from every relay may refuse casts that its uplink would carry, but it loses none that it accepts.
func TestNoFallToATwentiethLosesVotes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	seeds := []int{9116, 9129, 9152, 9158, 40018, 50099, 50322, 80150}
	for seed := 9001; seed <= 9096; seed++ {
		seeds = append(seeds, seed)
	}
	const mostRefusing, mostLost = 3, 1647 // the checker alone would let each run lose a thousandth
	var refusing, lost atomic.Int64
	t.Cleanup(func() {
		if refusing.Load() > mostRefusing || lost.Load() > mostLost {
			t.Errorf("%d of %d voters refused casts without cause, and %d pairs were lost", refusing.Load(), len(seeds), lost.Load())
		}
	})
	for _, seed := range seeds {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			verdict := fallToATwentieth(t, seed, "drain=15s") // until the last loss is counted
			if votes := verdict.Votes; votes.Pairs == 0 || votes.Accepted == 1 || votes.Uncounted > 0 {
				t.Errorf("%+v", votes)
			}
			lost.Add(verdict.Votes.Lost)
			for _, v := range verdict.Violations {
				if v.Rule == check.VotesRefused {
					refusing.Add(1)
				} else {
					t.Error(v.Detail)
				}
			}
		})
	}
}

// The votes that are accepted before a fall shows get across as far as the link carries them twice within the window.
// Of later ones, only the one that probes the link is lost.
func TestADeeperFallLosesOnlyWhatDoesNotFitAndCountsIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const fall, shows = 2 * time.Second, time.Second
	for _, depth := range []float64{30, 100} {
		for seed := 1; seed <= 3; seed++ {
			t.Run(fmt.Sprintf("depth=%v,seed=%d", depth, seed), func(t *testing.T) {
				t.Parallel()
				p, voter := loudPlan(t, "drain=15s", fmt.Sprint("seed=", seed))
				mbit := p.Nodes[voter].UpMbit / depth
				p.Faults = append(p.Faults, plan.Fault{At: fall, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: mbit}})
				result, verdict := simulateAndJudge(t, p)
				own, other := &result.Record.Nodes[voter].Votes, &result.Record.Nodes[(voter+1)%len(p.Nodes)].Votes
				owed, crossed, lostLater := 0, 0, 0
				for vote := range p.Schedule().Of(voter) {
					signed, got := own.SignedBy(vote), other.Got.Has(vote.ID)
					switch {
					case !own.Accepted.Has(vote.Nth) || signed < fall:
					case signed < fall+shows && got:
						owed, crossed = owed+1, crossed+1
					case signed < fall+shows:
						owed++
					case !got:
						lostLater++
					}
				}
				fit := int(mbit * wire.Mbit * votes.Window.Seconds() / wire.MaxDatagram / 2)
				if owed == 0 || crossed < min(owed, fit) || lostLater > 1 {
					t.Errorf("%d of %d votes crossed, where %d fit, and %d later ones were lost", crossed, owed, fit, lostLater)
				}
				if verdict.Votes.Uncounted > 0 {
					t.Errorf("%d of %d lost pairs are in no counter", verdict.Votes.Uncounted, verdict.Votes.Lost)
				}
			})
		}
	}
}

// fallToATwentieth simulates a loud voter whose uplink falls from 10 to 0.5 Mbit/s.
func fallToATwentieth(t *testing.T, seed int, settings ...string) *check.Result {
	p, voter := loudPlan(t, append(settings, fmt.Sprint("seed=", seed))...)
	p.Faults = append(p.Faults, plan.Fault{At: 2 * time.Second, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: 0.5}})
	return simulate(t, p)
}

// The votes take 70% of its uplink.
func TestTheOnlyRelayOfMembersBehindNATRefusesNothingThatItsUplinkCarries(t *testing.T) {
	knownbug.Expect(t, "of the votes were accepted")
	p, _ := onlyRelayPlan(t)
	runLoud(t, p, false)
}

// The voter has to send each vote to 11 members, and a vote a second takes 1% of its uplink. At 70 the copies on their way
// to these far members would be more than a fallen uplink makes good.
func TestTheOnlyRelayOfMembersBehindNATRefusesOnlyWhatItCouldLose(t *testing.T) {
	t.Parallel()
	p, _ := onlyRelayPlan(t, "votes.rate=45", "duration=20s")
	runLoud(t, p, false)

	p, _ = onlyRelayPlan(t)
	verdict := simulate(t, p)
	for _, v := range verdict.Violations {
		if v.Rule != check.VotesRefused {
			t.Error(v.Detail)
		}
	}
	if v := verdict.Votes; v.Accepted < 0.85 || v.Pairs == 0 || v.Lost > 0 {
		t.Errorf("%+v", v)
	}
}

func TestAFallToATwentiethLosesNothingOfTheOnlyRelay(t *testing.T) {
	t.Parallel()
	p, voter := onlyRelayPlan(t)
	wantNoLossAtATwentieth(t, p, voter, 2*time.Second)
}

// It may owe as many bytes as any voter, whatever the number of copies. More than that would be accepted in vain.
func TestTheOnlyRelayStopsAcceptingVotesWhenItsUplinkFalls(t *testing.T) {
	t.Parallel()
	p, voter := onlyRelayPlan(t)
	most := int64(p.Nodes[voter].UpMbit * wire.Mbit * 0.18 / 1024)
	fallAt(p, voter, 2*time.Second)
	if v := simulate(t, p).Votes; v.Pairs == 0 || v.Lost > most {
		t.Errorf("%d of %d pairs were lost, and it may owe %d", v.Lost, v.Pairs, most)
	}
}

func TestAFallToATwentiethLosesNothingOfAProducer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	p, voter := loudPlan(t, "blocks.size=1500000", "drain=15s", "seed=880008")
	produceAll(p, voter)
	wantNoLossAtATwentieth(t, p, voter, 2*time.Second)
}

func TestNoMomentOfAFallLosesVotesOfTheOnlyRelayOrOfAProducer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := 890001; seed <= 890016; seed++ {
		setting, at := fmt.Sprint("seed=", seed), 2*time.Second+time.Duration(seed%8)*370*time.Millisecond
		t.Run("only relay,"+setting, func(t *testing.T) {
			t.Parallel()
			p, voter := onlyRelayPlan(t, setting)
			wantNoLossAtATwentieth(t, p, voter, at)
		})
		t.Run("producer,"+setting, func(t *testing.T) {
			t.Parallel()
			p, voter := loudPlan(t, "blocks.size=1500000", setting)
			produceAll(p, voter)
			wantNoLossAtATwentieth(t, p, voter, at)
		})
	}
}

// wantNoLossAtATwentieth leaves out the blocks, which such a link cannot carry in time.
func wantNoLossAtATwentieth(t *testing.T, p *plan.Plan, voter int, at time.Duration) {
	fallAt(p, voter, at)
	for _, v := range simulate(t, p).Violations {
		if v.Rule == check.VotesLost {
			t.Error(v.Detail)
		}
	}
}

// A round trip of votes is more than the fallen link carries in their window.
func TestAFallToAHundredthLosesNoVote(t *testing.T) {
	knownbug.Expect(t, "pairs were lost")
	p, voter := loudPlan(t, "nodes=12", "duration=3s")
	p.Faults = append(p.Faults, plan.Fault{At: 2 * time.Second, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: p.Nodes[voter].UpMbit / 100}})
	if v := simulate(t, p).Votes; v.Lost > 0 {
		t.Errorf("%d of %d pairs were lost", v.Lost, v.Pairs)
	}
}

func fallAt(p *plan.Plan, voter int, at time.Duration) {
	fallen := link.Conditions{UpMbit: p.Nodes[voter].UpMbit / 20}
	p.Faults = append(p.Faults, plan.Fault{At: at, Kind: scenario.Degrade, Nodes: []int{voter}, Link: fallen})
}

func TestBlocksStillLeaveALoudVoterWhoseUplinkHasFallen(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	p, voter := loudPlan(t, "duration=24s", "blocks.size=50000", "drain=20s", "seed=4")
	produceAll(p, voter)
	p.Faults = append(p.Faults, plan.Fault{At: 2 * time.Second, Kind: scenario.Degrade, Nodes: []int{voter}, Link: link.Conditions{UpMbit: 1}})
	runLoud(t, p, true)
}

func onlyRelayPlan(t *testing.T, settings ...string) (p *plan.Plan, voter int) {
	p, voter = loudPlan(t, append([]string{"nodes=12", "votes.rate=70"}, settings...)...)
	for i := range p.Nodes {
		n := &p.Nodes[i]
		n.NAT, n.HardNAT, n.Bootstrap = i != voter, i != voter, i == voter
	}
	return p, voter
}

// The votes take 41 Mbit/s of the slowest nodes' 50, which is more than the push may use.
func TestVotesThatFitADownlinkBesideTheBlocksAreDelivered(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	p, _ := loudPlan(t, "nodes=20", "duration=18s", "drain=10s", "blocks.size=1500000", "votes.rate=4400")
	for i := range p.Nodes {
		p.Nodes[i].Voter = p.Nodes[i].Class <= 1
	}
	runLoud(t, p, false)
}

// The votes take 47 Mbit/s beside the blocks, which take over 4. The slowest nodes have 50.
func TestVotesThatDoNotFitADownlinkAreCountedAndCostNoBlock(t *testing.T) {
	longtest.Only(t)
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
	_, verdict := simulateAndJudge(t, p)
	return verdict
}

func simulateAndJudge(t *testing.T, p *plan.Plan) (*sim.Result, *check.Result) {
	result, err := sim.Run(t.Context(), p, sim.Options{Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	verdict, err := check.Run(p, result.Record)
	if err != nil {
		t.Fatal(err)
	}
	return result, verdict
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

// A caller that waits learns of a loss anyway, so nothing is held back for a fall.
func TestCastsThatWaitAreNotRefusedOnASoundLink(t *testing.T) {
	t.Parallel()
	far, voter := loudPlan(t, "nodes=12", "duration=9s", "votes.wait=true")
	far.Classes[far.Nodes[voter].Class].AccessMs = 150
	runLoud(t, far, false)
	onlyRelay, _ := onlyRelayPlan(t, "votes.wait=true")
	runLoud(t, onlyRelay, false)
}

// The votes take three quarters of the uplink. See "A bound with a stated depth" in journal/votes-limits.md.
func TestAVoterThatIsFarFromEveryRelayRefusesNothingThatItsUplinkCarries(t *testing.T) {
	knownbug.Expect(t, "of the votes were accepted")
	p, voter := loudPlan(t, "nodes=12", "duration=9s")
	p.Classes[p.Nodes[voter].Class].AccessMs = 150
	runLoud(t, p, false)
}
