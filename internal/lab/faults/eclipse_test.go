package faults_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/footprint"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// From the start of measuring, all nodes but four of the five listed ones answer only the victim's pings and lookups, and get nothing
// else from it. It and the listed nodes are not in each other's tables, as in a large network. It produces and votes too.
func TestAnEclipsedNodeStaysInTouchThroughItsTrustedNodes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := reference(30, 30*time.Second)
	s.Trusted, s.Blocks.Size, s.Blocks.Producers = 5, scenario.Sizes{Min: 100_000, Max: 100_000}, 2
	s.Votes.Rate, s.Votes.Voters = 40, 1
	p := must(plan.New(s))
	trial, victim := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}, p.Slots[0].Producer
	var (
		honest   = map[int]bool{}
		eclipsed bool
	)
	trial.Options.Calls = []sim.Call{{Node: victim, Do: func(n *sim.Node) {
		eclipsed = true
		for _, i := range p.Trusted() {
			honest[i] = p.Nodes[i].Key != n.Core().Overlay.KeptTrusted()[0].Key
		}
	}}}
	trial.Alter(func(from int, to *peer.Peer, m wire.Message) wire.Message {
		other := from
		if from == victim {
			other = slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return n.Key == to.Key })
		} else if to.Key != p.Nodes[victim].Key {
			return m
		}
		if family := m.Type().Family(); eclipsed && !honest[other] && family != wire.FamilyOverlay && family != wire.FamilyLink {
			return nil
		}
		if p.Nodes[other].Trusted {
			return outOfTables(m)
		}
		return m
	})
	trial.Options.Inspect = func(n *sim.Node) {
		listed := func(c *peer.Peer) bool { return n.Core().Chain.Network().IsTrusted(c.Key) }
		if n.Index() == victim && slices.ContainsFunc(n.Core().Overlay.Within(ident.Subtree{}), listed) {
			t.Error("a listed node is one of the victim's contacts")
		}
	}
	o := run(t, trial)
	t.Logf("blocks: p99 %.2f s; votes: %+v", o.Latency.P99, o.Votes)
	if keeps(t, o, check.Promises); o.Votes.Lost > 0 || o.Publishes.Confirmed < len(slices.DeleteFunc(p.Slots, func(s plan.Slot) bool { return !s.Measured() })) {
		t.Errorf("votes: %+v, publishes: %+v", o.Votes, o.Publishes)
	}
}

// outOfTables changes a message's claims so that its receiver does not make the sender a contact.
func outOfTables(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Ping:
		m = new(*m)
		m.Claims.Flags |= wire.Private
		return m
	case *wire.Pong:
		m = new(*m)
		m.Claims.Flags |= wire.Private
		return m
	}
	return m
}

// Every node keeps a session with both listed nodes. With -huge each has 4,000 callers, as each of five has among 10,000 nodes.
// Ten hostile nodes ask each for its signature 400 times a second, and a crowd of a quarter more nodes joins within a second.
func TestTrustedNodesServeTheirCallersThroughAFlood(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s, workers := reference(24, 12*time.Second), 1
	if longtest.Huge() {
		s.Nodes, workers = 4000, 0
	}
	s.Trusted, s.Blocks.Size, s.Blocks.Producers = 2, scenario.Sizes{Min: 20_000, Max: 20_000}, 2
	s.Votes.Rate, s.Votes.Voters = 5, 0.05
	p := must(plan.New(s))
	trial := &faults.Trial{Plan: p, Options: sim.Options{Workers: workers}}
	var flood func(*sim.Node)
	flood = func(n *sim.Node) {
		for _, to := range n.Core().Overlay.KeptTrusted() {
			for range 4 {
				n.Core().Uplink.Send(to, wire.Live, &wire.AskWord{Signer: to.Key, Kind: wire.WordPresent})
			}
		}
		n.After(10*time.Millisecond, flood)
	}
	for i := range 10 + s.Nodes/4 {
		node := p.AddNode(p.Nodes[p.Trusted()[0]].Place, ident.Subtree{})
		p.Nodes[node].Joiner = true
		p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Join, At: time.Duration(i) * time.Second / time.Duration(10+s.Nodes/4), Nodes: []int{node}})
		if i < 10 {
			p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Mute, Nodes: []int{node}})
			trial.Options.Calls = append(trial.Options.Calls, sim.Call{At: 2 * time.Second, Node: node, Do: flood})
		}
	}
	before := make([][]*peer.Peer, s.Nodes)
	for node := range s.Nodes {
		trial.Options.Calls = append(trial.Options.Calls, sim.Call{Node: node, Do: func(n *sim.Node) { before[node] = n.Core().Overlay.KeptTrusted() }})
	}
	displaced := 0
	trial.Options.Inspect = func(n *sim.Node) {
		switch i, kept := n.Index(), n.Core().Overlay.KeptTrusted(); {
		case p.Nodes[i].Trusted:
			t.Logf("a trusted node has %d callers, %d MB, and has sent %v bytes by class", n.Core().Overlay.Status().Callers, footprint.Of(n.Core())>>20, n.Core().Uplink.Sent())
		case len(kept) != 2 || i < s.Nodes && !slices.Equal(kept, before[i]):
			displaced++
		}
	}
	o := run(t, trial)
	t.Logf("p95 %.2f s, and %d questions were over their budgets", o.Latency.P95, o.Counters["drop_word_rate"])
	if keeps(t, o, 3); displaced > 0 || o.Publishes.Confirmed < o.Publishes.Offered || o.Counters["drop_word_rate"] == 0 {
		t.Errorf("%d nodes have lost a session, the publishes are %+v, or the flood was answered in full", displaced, o.Publishes)
	}
}
