package faults

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Most nodes of a smaller network take every vote. The rates reach those at which a vote waits for a tick.
	minRegroupedNodes, maxRegroupedNodes = 10, 24
	minRegroupedVotes, maxRegroupedVotes = 20, 300
	regroupedGroups                      = 16
	// lastVoteFault is when the faults of DrawVoteFaults are over.
	lastVoteFault = storm + longestFault
)

// DrawVoteFaults returns a trial whose few faults are aimed at voters, readers and the holders of all votes. One in eight has none.
func DrawVoteFaults(seed uint64) (*Trial, error) {
	d := drawing{&Trial{Options: sim.Options{Workers: 1}}, rand.New(plan.Source(seed, "vote faults"))}
	s := d.network(seed, Small)
	s.Nodes, s.Blocks.Interval.Duration = minRegroupedNodes+d.IntN(maxRegroupedNodes-minRegroupedNodes+1), 3*time.Second
	var err error
	if d.Plan, err = plan.New(s); err != nil {
		return nil, err
	}
	for i := range d.Plan.Nodes {
		d.Plan.Nodes[i].Voter = i == 0 || d.IntN(3) == 0
	}
	rate := minRegroupedVotes * math.Pow(maxRegroupedVotes/minRegroupedVotes, d.Float64())
	d.Plan.Votes.Phases = []plan.Phase{{From: -d.Plan.Warmup, Rate: rate}}
	d.AddRegroups()
	switch d.IntN(8) {
	case 0:
	case 1, 2:
		d.rift()
	case 3, 4:
		d.cutVoter()
	default:
		for range 1 + d.IntN(4) {
			kind := []scenario.Kind{scenario.Pause, scenario.Partition, scenario.Kill}[d.IntN(3)]
			nodes := d.some(d.Plan.Initial(), 2)
			if kind == scenario.Kill {
				nodes = d.some(d.fastest()[:2], 2)
			}
			d.Plan.Faults = append(d.Plan.Faults, plan.Fault{Kind: kind, At: d.between(0, storm), For: d.between(time.Second, longestFault), Nodes: nodes, Disk: scenario.Keep})
		}
		d.pauseVoters()
	}
	return d.Trial, nil
}

// AddRegroups has each application keep to one group while it changes others every few seconds, or goes over to all and back.
// It replaces the readers of AddReaders.
func (t *Trial) AddRegroups() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "regroups"))}
	p := d.Plan
	p.Votes.Groups = regroupedGroups
	for i := range p.Nodes {
		n, lasting := &p.Nodes[i], byte(d.IntN(regroupedGroups))
		n.Narrow, n.Groups, n.Regroups = true, []byte{lasting}, nil
		pause, widens := d.between(2*time.Second, 20*time.Second), d.IntN(4) == 0
		for at := d.between(0, pause); at < lastVoteFault+calm+drain; at += d.between(pause/2, pause) {
			to := plan.Regroup{At: at, Groups: wire.GroupsOf(lasting, byte(d.IntN(regroupedGroups))), Reopen: d.IntN(2) == 0}
			if widens && d.IntN(4) == 0 {
				to.Groups = wire.AllGroups
			}
			n.Regroups = append(n.Regroups, to)
		}
	}
}

// some draws one or more of some nodes.
func (d drawing) some(nodes []int, most int) []int {
	nodes = slices.Clone(nodes)
	d.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:1+d.IntN(min(most, len(nodes)))]
}

// fastest returns the reachable nodes, beginning with those that are likeliest to be holders.
func (d drawing) fastest() []int {
	nodes, topology := d.Plan.Select(func(n *plan.Node) bool { return !n.NAT }), d.Plan.Topology()
	slices.SortStableFunc(nodes, func(a, b int) int {
		return cmp.Or(cmp.Compare(topology.Class(b).UpMbit, topology.Class(a).UpMbit), d.Plan.Nodes[a].Key.ID().Compare(d.Plan.Nodes[b].Key.ID()))
	})
	return nodes
}

func (d drawing) voters() []int { return d.Plan.Select(func(n *plan.Node) bool { return n.Voter }) }

// pauseVoters pauses voters just after a cast, while the vote may still wait for its tick.
func (d drawing) pauseVoters() {
	schedule := d.Plan.Schedule()
	for range d.IntN(4) {
		v := schedule.Vote(schedule.Before(d.between(0, storm)))
		d.Plan.Faults = append(d.Plan.Faults, plan.Fault{
			Kind: scenario.Pause, At: v.At + d.between(0, 5*time.Millisecond), For: d.between(time.Second, longestFault), Nodes: []int{v.Voter},
		})
	}
}

// cutVoter cuts one voter off for up to a minute. Meanwhile the likely holders may restart, one after another.
func (d drawing) cutVoter() {
	cut := plan.Fault{Kind: scenario.Partition, At: d.between(0, 10*time.Second), Nodes: d.some(d.voters(), 1)}
	cut.For = d.between(storm, lastVoteFault) - cut.At
	d.Plan.Faults = append(d.Plan.Faults, cut)
	holders := d.fastest()
	for turn, node := range holders[:min(len(holders), 6*d.IntN(2))] {
		if node != cut.Nodes[0] {
			at := cut.Until() - time.Duration(turn+1)*2*time.Second
			d.Plan.Faults = append(d.Plan.Faults, plan.Fault{Kind: scenario.Kill, At: at, For: time.Second / 2, Nodes: []int{node}, Disk: scenario.Keep})
		}
	}
}

// rift has a few members reach only each other and the slower half of the reachable nodes, which read no more than some groups.
func (d drawing) rift() {
	nodes := d.fastest()
	slow := nodes[len(nodes)/2:]
	others := slices.DeleteFunc(d.Plan.Initial(), func(node int) bool { return slices.Contains(slow, node) })
	apart := d.some(others, 2)
	others = slices.DeleteFunc(others, func(node int) bool { return slices.Contains(apart, node) })
	for _, node := range slow {
		n := &d.Plan.Nodes[node]
		n.Regroups = slices.DeleteFunc(n.Regroups, func(to plan.Regroup) bool { return to.Groups == wire.AllGroups })
	}
	at := d.between(0, storm/2)
	d.Plan.Nodes[apart[0]].Voter = true
	d.Plan.Faults = append(d.Plan.Faults,
		plan.Fault{Kind: scenario.Degrade, At: at, For: lastVoteFault - at, Nodes: apart, Link: link.Conditions{Unreached: others}},
		plan.Fault{Kind: scenario.Degrade, At: at, For: lastVoteFault - at, Nodes: others, Link: link.Conditions{Unreached: apart}})
}
