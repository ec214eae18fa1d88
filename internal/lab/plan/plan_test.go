package plan_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

const sec = time.Second

func build(t testing.TB, name string, nodes int, edits ...func(*scenario.Scenario)) *plan.Plan {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	s.Nodes = nodes
	for _, edit := range edits {
		edit(s)
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheReferenceNetwork(t *testing.T) {
	p := build(t, "larkspur", 1000)
	for name, c := range map[string]struct {
		want  int
		match func(*plan.Node) bool
	}{
		"cable":               {350, func(n *plan.Node) bool { return n.Class == 3 }},
		"cable behind NAT":    {140, func(n *plan.Node) bool { return n.Class == 3 && n.NAT }},
		"cable, told nothing": {175, func(n *plan.Node) bool { return n.Class == 3 && n.UpMbit == 0 }},
		"europe":              {380, func(n *plan.Node) bool { return n.Region == 0 }},
		"voters":              {100, func(n *plan.Node) bool { return n.Voter }},
		"producers":           {20, func(n *plan.Node) bool { return n.Producer && n.Class <= 1 }},
		"bootstrap":           {3, func(n *plan.Node) bool { return n.Bootstrap && n.Class == 0 && !n.Producer }},
	} {
		if got := len(p.Select(func(n *plan.Node) bool { return !n.Joiner && c.match(n) })); got != c.want {
			t.Errorf("%s: %d nodes, want %d", name, got, c.want)
		}
	}
	if len(p.Slots) != 25 || p.Slots[0].At != -15*sec || p.Slots[24].At != 57*sec || p.End != 67*sec {
		t.Errorf("slots %v, end %v", p.Slots, p.End)
	}
	if a, b := p.Slots[0].Body(), p.Slots[1].Body(); len(a) != 1_500_000 || bytes.Equal(a, b) || !bytes.Equal(a, p.Slots[0].Body()) {
		t.Error("bodies must be fixed by their slot, and differ")
	}
}

func TestOneSeedGivesOnePlan(t *testing.T) {
	a, b := build(t, "outages", 100), build(t, "outages", 100)
	if !reflect.DeepEqual(a, b) || !reflect.DeepEqual(a.Actions(), b.Actions()) || !reflect.DeepEqual(a.Schedule(), b.Schedule()) {
		t.Error("two plans of one seed differ")
	}
	if other := build(t, "outages", 100, func(s *scenario.Scenario) { s.Seed++ }); other.Nodes[0].Key == a.Nodes[0].Key {
		t.Error("the seed does not decide the keys")
	}
}

func TestEverySizeHasItsRoles(t *testing.T) {
	for _, name := range []string{"larkspur", "home-only", "home-producer", "outages", "dead-delegates"} {
		for nodes := 2; nodes <= 24; nodes++ {
			p := build(t, name, nodes)
			network, bootstrap := p.Network(), p.Bootstrap()
			if len(p.Initial()) != nodes || len(network.Producers) == 0 || len(network.Voters) == 0 || len(bootstrap) == 0 {
				t.Errorf("%s at %d nodes lacks a role", name, nodes)
			}
			for _, i := range bootstrap {
				if n := p.Nodes[i]; n.NAT || n.Producer || n.Class != 0 {
					t.Errorf("%s at %d nodes has the bootstrap node %+v", name, nodes, n)
				}
			}
		}
	}
}

func TestEventsPickTheirShare(t *testing.T) {
	p := build(t, "dead-delegates", 1000, func(s *scenario.Scenario) { s.Churn.PerHour = 0 })
	inPrefix := p.Select(func(n *plan.Node) bool { return n.Key.ID()[0]>>5 == 0b101 && !n.Producer })
	if got := len(p.Faults[0].Nodes); got != 200 {
		t.Errorf("a fifth is %d nodes", got)
	}
	if got := len(p.Faults[1].Nodes); got != (8*len(inPrefix)+5)/10 {
		t.Errorf("0.8 of %d nodes is %d", len(inPrefix), got)
	}
	for i, f := range p.Faults {
		for _, node := range f.Nodes {
			if p.Nodes[node].Producer || i == 1 && !slices.Contains(inPrefix, node) || i == 2 && p.Nodes[node].Class != 0 {
				t.Errorf("event %d picked node %d", i+1, node)
			}
		}
	}
}

func TestChurnIsHalfLeaversAndHalfJoiners(t *testing.T) {
	p := build(t, "larkspur", 600, func(s *scenario.Scenario) { s.Churn.PerHour = 6 })
	steps := map[plan.Step]int{}
	for _, a := range p.Actions() {
		if steps[a.Do]++; a.Do == plan.Start && (!p.Nodes[a.Node].Joiner || a.Disk != scenario.Empty) {
			t.Errorf("%+v", a)
		}
	}
	if !reflect.DeepEqual(steps, map[plan.Step]int{plan.Kill: 30, plan.Start: 30}) {
		t.Error(steps)
	}
}

func TestEffectsAdd(t *testing.T) {
	one := []int{0}
	p := &plan.Plan{End: time.Minute, Nodes: make([]plan.Node, 1), Faults: []plan.Fault{
		{At: 1 * sec, For: 4 * sec, Kind: scenario.Kill, Disk: scenario.Empty, Nodes: one},
		{At: 3 * sec, For: 4 * sec, Kind: scenario.PowerLoss, Disk: scenario.Old, Nodes: one},
		{At: 6 * sec, For: 2 * sec, Kind: scenario.Pause, Nodes: one},
		{At: 10 * sec, For: 2 * sec, Kind: scenario.Degrade, Link: link.Conditions{UpMbit: 5}, Nodes: one},
		{At: 11 * sec, For: 2 * sec, Kind: scenario.Degrade, Link: link.Conditions{UpMbit: 9}, Nodes: one},
		{At: 14 * sec, For: 1 * sec, Kind: scenario.Kill, Nodes: one},
		{At: 20 * sec, Kind: scenario.Partition},
	}}
	var got []string
	for _, a := range p.Actions() {
		got = append(got, fmt.Sprint(a.At, " ", a.Do, " ", a.Disk, " ", a.State.Link.UpMbit, " ", a.State.Link.Cuts))
	}
	want := []string{
		"1s kill  0 []", "3s cut_power  0 []", "5s set  0 []", "6s set  0 []", "7s start empty 0 []", "7s pause  0 []",
		"8s resume  0 []", "10s set  5 []", "11s set  5 []", "12s set  9 []", "13s set  0 []",
		"14s kill  0 []", "15s start keep 0 []", "20s set  0 [0]",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestVotesFollowTheirRateAndSpread(t *testing.T) {
	p := build(t, "larkspur", 100, func(s *scenario.Scenario) {
		s.Votes.Spread.Duration = sec
		s.Events = []scenario.Event{{
			At: scenario.Duration{Duration: 6 * sec}, For: scenario.Duration{Duration: 3 * sec}, Do: scenario.VoteRate, Rate: new(2000.0),
		}}
	})
	s := p.Schedule()
	for from, want := range map[time.Duration]int{-3 * sec: 1500, -2 * sec: 0, 3 * sec: 1500, 6 * sec: 6000, 8 * sec: 0, 9 * sec: 1500} {
		if got := s.Before(from+sec) - s.Before(from); got != want {
			t.Errorf("%d votes in the second from %v, want %d", got, from, want)
		}
	}
	var counts []int
	for _, node := range p.Select(func(n *plan.Node) bool { return n.Voter }) {
		votes := slices.Collect(s.Of(node))
		counts = append(counts, len(votes))
		for nth, v := range votes {
			if v.Nth != nth || v.Voter != node || s.Identify(&p.Nodes[node].Key, s.Payload(v.ID), s.Len()) != v.ID {
				t.Fatalf("vote %d of node %d is %+v", nth, node, v)
			}
		}
	}
	if skew := float64(slices.Max(counts)) / float64(slices.Min(counts)); skew < 5.7 || skew > 6.9 { // 10^0.8 is 6.3
		t.Errorf("the busiest of ten voters casts %.1f times as many as the idlest", skew)
	}
}

func BenchmarkNew10000(b *testing.B) {
	for b.Loop() {
		build(b, "larkspur", 10_000)
	}
}

// FuzzNew holds that every scenario which passes validation has a plan.
func FuzzNew(f *testing.F) {
	const base = "nodes=5\nduration='9s'\nwarmup='2s'\nblocks={size=[1,9],interval='2s',producers=9}\n" +
		"votes={rate=9,size=2,spread='1s'}\nchurn={per_hour=900}\nlink=[{name='a',share=1,up_mbit=1,down_mbit=1,nat=1}]\n"
	f.Add([]byte(base))
	f.Add([]byte(base + "event=[{at='1s',for='2s',do='join',share=2,prefix='01'},{at='2s',do='votes',rate=0},{do='kill',role='bootstrap'}]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := scenario.Parse("fuzz", text)
		if err != nil || s.Nodes > 50 || s.Warmup.Duration+s.Duration.Duration > time.Minute || s.Churn.PerHour > 1000 ||
			slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Share != nil && *e.Share > 2 || len(e.Prefix) > 4 }) {
			return // refused, or too large to try quickly
		}
		p, err := plan.New(s)
		if err != nil || len(p.Slots) == 0 || len(p.Bootstrap()) == 0 {
			t.Fatal(p, err)
		}
		if !slices.IsSortedFunc(p.Actions(), func(a, b plan.Action) int { return int(a.At - b.At) }) {
			t.Error("actions are out of order")
		}
		for votes, id := p.Schedule(), 1; id < votes.Len(); id++ {
			if votes.Vote(id).At < votes.Vote(id-1).At {
				t.Fatal("votes are out of order")
			}
		}
	})
}

func TestAnEventHitsWholeMachines(t *testing.T) {
	p := build(t, "machine-faults", 1000)
	want := p.Select(func(n *plan.Node) bool { return !n.Joiner && !n.Producer })
	want = slices.DeleteFunc(want, func(i int) bool { return i%50 < 46 })
	cut := p.Faults[slices.IndexFunc(p.Faults, func(f plan.Fault) bool { return f.Kind == scenario.PowerLoss })]
	if len(want) < 70 || !slices.Equal(cut.Nodes, want) {
		t.Errorf("nodes %v lose power, want %v", cut.Nodes, want)
	}
}
