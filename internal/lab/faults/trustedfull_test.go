package faults_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Of the victim's two trusted nodes one says that there is nothing new, as its contacts do, and the other's disk is full.
func TestAnEclipsedNodeGetsPastATrustedNodeThatCannotSave(t *testing.T) {
	t.Parallel()
	const seconds, longest = 40, 10
	s := reference(20, seconds*time.Second)
	s.Trusted, s.Blocks.Size, s.Blocks.Producers, s.Votes.Rate = 5, scenario.Sizes{Min: 100_000, Max: 100_000}, 1, 0
	p := must(plan.New(s))
	producer := p.Slots[0].Producer
	victim := slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return !n.Trusted && n.Key != p.Nodes[producer].Key })
	var (
		trial  = &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}
		kept   []*peer.Peer
		honest = map[int]bool{}
	)
	trial.Options.Calls = []sim.Call{{Node: victim, Do: func(n *sim.Node) {
		kept = n.Core().Overlay.KeptTrusted()
		for _, i := range p.Trusted() {
			honest[i] = p.Nodes[i].Key != kept[0].Key
		}
	}}}
	for _, i := range p.Trusted() {
		trial.Options.Calls = append(trial.Options.Calls, sim.Call{At: time.Second, Node: i, Do: func(n *sim.Node) {
			if p.Nodes[i].Key == kept[1].Key {
				n.Disk().SetCapacity(n.Disk().Used())
			}
		}})
	}
	trial.Alter(func(from int, to *peer.Peer, m wire.Message) wire.Message {
		other := from
		if from == victim {
			other = slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return n.Key == to.Key })
		} else if to.Key != p.Nodes[victim].Key {
			return m
		}
		switch m := m.(type) {
		case *wire.Digest:
			if from == victim || kept == nil {
				return m
			}
			return nil // in a large network a listed node has other contacts to poll
		case *wire.Heads:
			if kept != nil && !honest[other] {
				return &wire.Heads{Nonce: m.Nonce, Ready: true}
			}
		}
		if family := m.Type().Family(); kept != nil && !honest[other] && family != wire.FamilyOverlay && family != wire.FamilyLink {
			return nil
		}
		if p.Nodes[other].Trusted {
			return outOfTables(m)
		}
		return m
	})
	var saved, published [seconds]uint64
	for second := range seconds {
		for node, counts := range map[int]*[seconds]uint64{victim: &saved, producer: &published} {
			trial.Options.Calls = append(trial.Options.Calls, sim.Call{At: time.Duration(second) * time.Second, Node: node, Do: func(n *sim.Node) {
				counts[second] = n.Store().Count(p.Nodes[producer].Key)
			}})
		}
	}
	run(t, trial)
	t.Logf("by the second, the victim has %v of %v blocks", saved, published)
	for second := longest; second < seconds; second++ {
		if saved[second] < published[second-longest] {
			t.Fatalf("at %d s it lacks block %d", second, saved[second]+1)
		}
	}
}
