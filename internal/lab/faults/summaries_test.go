package faults_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A voter has stopped polling its trusted nodes. Then one of them and all its contacts pass on nothing either way, and answer that it lacks nothing.
func TestSummaries_ReplacePollsUntilContactsWithhold(t *testing.T) {
	t.Parallel()
	const calmFor = 15 * time.Second
	s := reference(16, calmFor+12*time.Second)
	s.Warmup.Duration = 35 * time.Second
	s.Trusted, s.Blocks.Size, s.Blocks.Producers = 3, scenario.Sizes{Min: 20_000, Max: 20_000}, 1
	s.Votes.Rate, s.Votes.Voters = 20, 1
	p := must(plan.New(s))
	victim := slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return !n.Trusted && !n.Producer })
	var (
		honest         = map[int]bool{}
		calm, eclipsed bool
		polls          int
		votesPolled    bool
	)
	trial := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1, Calls: []sim.Call{
		{Node: victim, Do: func(*sim.Node) { calm = true }},
		{At: calmFor, Node: victim, Do: func(n *sim.Node) {
			calm, eclipsed = false, true
			for _, i := range p.Trusted() {
				honest[i] = p.Nodes[i].Key == n.Core().Overlay.KeptTrusted()[0].Key
			}
		}},
		{At: calmFor + 4*time.Second, Node: victim, Do: func(*sim.Node) {
			if !votesPolled {
				t.Error("the first votes that were withheld are about to leave the window")
			}
		}},
	}}}
	trial.Alter(func(from int, to *peer.Peer, m wire.Message) wire.Message {
		other := from
		if from == victim {
			other = slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return n.Key == to.Key })
		} else if to.Key != p.Nodes[victim].Key {
			return m
		}
		if calm && from == victim && p.Nodes[other].Trusted && slices.Contains([]wire.Type{wire.TypeDigest, wire.TypeVoteTally, wire.TypeAskWord}, m.Type()) {
			polls++
		}
		votesPolled = votesPolled || honest[other] && from == victim && m.Type() == wire.TypeVoteTally
		if p.Nodes[other].Trusted {
			m = outOfTables(m)
		}
		if eclipsed && !honest[other] {
			return nothingNew(m, from == victim)
		}
		return m
	})
	o := run(t, trial)
	if polls > 3 {
		t.Errorf("%d polls of trusted nodes in a calm %v", polls, calmFor)
	}
	if keeps(t, o, check.Promises); o.Votes.Lost > 0 {
		t.Errorf("votes: %+v", o.Votes)
	}
}

// nothingNew passes a victim's polls, and empties their answers. It drops all else that is about blocks or votes.
func nothingNew(m wire.Message, fromVictim bool) wire.Message {
	switch m := m.(type) {
	case *wire.Heads:
		return &wire.Heads{Nonce: m.Nonce, Ready: true}
	case *wire.VoteTally:
		if m.Poll == fromVictim {
			return &wire.VoteTally{Poll: m.Poll, First: m.First + uint64(len(m.Slots))}
		}
	}
	if t := m.Type(); t == wire.TypeDigest || t == wire.TypeVoteAck || t.Family() == wire.FamilyOverlay || t.Family() == wire.FamilyLink {
		return m
	}
	return nil
}
