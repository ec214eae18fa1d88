package plan

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// draft is a fault whose nodes are not drawn yet. Churn has no event.
type draft struct {
	Fault
	event *scenario.Event
	rand  *rand.Rand
}

// drawFaults goes through events and churn in order of time, so that each draws from the nodes that
// have joined by then and have not left through churn.
func (b builder) drawFaults() {
	drafts := b.churn()
	for i := range b.s.Events {
		if e := &b.s.Events[i]; e.Do != scenario.VoteRate && e.At.Duration < b.End {
			drafts = append(drafts, draft{faultOf(e), e, b.rand(fmt.Sprint("event ", i))})
		}
	}
	slices.SortStableFunc(drafts, func(x, y draft) int { return cmp.Compare(x.At, y.At) })
	members := b.Initial()
	for _, d := range drafts {
		switch {
		case d.Kind == scenario.Join:
			d.Nodes = b.addJoiners(d)
			members = append(members, d.Nodes...)
		case d.Churn:
			// The bootstrap nodes stay, or after some hours nobody could join any more.
			d.Nodes = sample(d.rand, b.among(members, func(n *Node) bool { return !n.Producer && !n.Bootstrap }), 1)
			members = slices.DeleteFunc(members, func(i int) bool { return slices.Contains(d.Nodes, i) })
		default:
			d.Nodes = b.pick(d, members)
		}
		if len(d.Nodes) > 0 {
			d.Nodes = slices.Sorted(slices.Values(d.Nodes))
			b.Faults = append(b.Faults, d.Fault)
		}
	}
}

func faultOf(e *scenario.Event) Fault {
	var unset float64
	return Fault{
		At: e.At.Duration, For: e.For.Duration, Kind: e.Do, Disk: e.Disk, OneWay: e.OneWay, Manner: e.Manner,
		Link:  link.Conditions{UpMbit: *cmp.Or(e.UpMbit, &unset), DownMbit: *cmp.Or(e.DownMbit, &unset), Loss: e.Loss, NoUDP: e.NoUDP},
		Fsync: scenario.Milliseconds(*cmp.Or(e.FsyncMs, &unset)),
	}
}

// churn draws the whole duration's departures and arrivals, and ends them where the drain begins.
func (b builder) churn() []draft {
	r := b.rand("churn")
	each := b.s.Churn.PerHour * float64(b.s.Nodes) * b.Duration.Hours() / 2
	period := max(1, b.End-b.s.Drain.Duration)
	var drafts []draft
	for _, kind := range []scenario.Kind{scenario.Kill, scenario.Join} {
		for range int(math.Floor(each + r.Float64())) {
			drafts = append(drafts, draft{Fault: Fault{At: time.Duration(r.Int64N(int64(period))), Kind: kind, Churn: true}, rand: r})
		}
	}
	return drafts
}

func (b builder) among(nodes []int, match func(*Node) bool) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(i int) bool { return !match(&b.Nodes[i]) })
}

func (b builder) pick(d draft, members []int) []int {
	e, within := d.event, subtreeOf(d.event.Prefix)
	matching := b.among(members, func(n *Node) bool {
		return n.Producer == (e.Role == scenario.RoleProducer) && (n.Bootstrap || e.Role != scenario.RoleBootstrap) &&
			e.Link.Admit(b.Classes[n.Class].Name) && e.Region.Admit(b.Regions[n.Region].Name) && within.Contains(n.Key.ID())
	})
	matching = slices.DeleteFunc(matching, func(i int) bool { return !e.Machines.Admit(i) })
	of := b.s.Nodes
	if e.Filtered() {
		of = len(matching)
	}
	return sample(d.rand, matching, someOf(*cmp.Or(e.Share, new(1.0)), of))
}

func (b builder) addJoiners(d draft) []int {
	e, count := &scenario.Event{}, 1
	if !d.Churn {
		e, count = d.event, someOf(*d.event.Share, b.s.Nodes)
	}
	// A class or region without a share is still drawn if the event names no other.
	weight := func(filter scenario.Names, name string, share float64) float64 {
		if !filter.Admit(name) {
			return 0
		}
		return max(share, 1e-12)
	}
	classes := newWeighted(len(b.Classes), func(i int) float64 { return weight(e.Link, b.Classes[i].Name, b.Classes[i].Share) })
	regions := newWeighted(len(b.Regions), func(i int) float64 { return weight(e.Region, b.Regions[i].Name, b.Regions[i].Share) })
	joiners := make([]int, count)
	for i := range joiners {
		place := link.Place{Class: classes.draw(d.rand), Region: regions.draw(d.rand)}
		class := &b.Classes[place.Class]
		nat := d.rand.Float64()
		place.NAT, place.HardNAT = nat < class.NAT, nat < class.NAT*class.NATHard
		if class.NoUDP > 0 && d.rand.Float64() < class.NoUDP {
			place.NAT, place.HardNAT, place.NoUDP = true, true, true
		}
		joiners[i] = b.AddNode(place, subtreeOf(e.Prefix))
		n := &b.Nodes[joiners[i]]
		n.Joiner = true
		if d.rand.Float64() >= class.Undeclared {
			b.declare(n)
		}
	}
	return joiners
}

func subtreeOf(prefix string) ident.Subtree {
	var s ident.Subtree
	for _, digit := range prefix {
		low, high := s.Halves()
		if s = low; digit == '1' {
			s = high
		}
	}
	return s
}
