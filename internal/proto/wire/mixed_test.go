package wire_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/lab/standin"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// mixed is a network whose odd nodes run a later release.
type mixed struct {
	heard []heard
	keys  []ident.Key
	cores []*core.Node
	envs  []*env.Env
}

func newMixed(nodes int) *mixed {
	return &mixed{make([]heard, nodes), make([]ident.Key, nodes), make([]*core.Node, nodes), make([]*env.Env, nodes)}
}

func isLater(node int) bool { return node%2 == 1 }

func (m *mixed) configure(node int, config *core.Config) {
	m.keys[node], m.envs[node] = ident.KeyOf(config.Key), config.Env
	if isLater(node) {
		config.Crypto = later{config.Crypto, &m.heard[node]}
	}
}

// check looks at each node, once all have stopped.
func (m *mixed) check(t *testing.T) {
	t.Helper()
	laterKeys := map[ident.Key]bool{}
	for node, key := range m.keys {
		laterKeys[key] = isLater(node)
	}
	for node, e := range m.envs {
		counts, got := e.Counts(), m.heard[node]
		if counts["drop_malformed"]+counts["drop_oversized"]+counts["drop_unauthentic"]+counts["drop_handshake_invalid"] > 0 {
			t.Errorf("node %d dropped something: %v", node, counts)
		}
		if isLater(node) && (got.marks == 0 || got.notes == 0 || got.unmarked == 0 || got.wrong > 0) {
			t.Errorf("later node %d heard %+v", node, got)
		}
		if !isLater(node) && (counts["skipped_messages"] == 0 || counts["skipped_fields"] == 0 || counts["handshakes_with_newer"] == 0) {
			t.Errorf("older node %d did not count what it skipped: %v", node, counts)
		}
		for _, p := range m.cores[node].Overlay.Within(ident.Subtree{}) {
			if p.Abilities.Reads(wire.TypeNote) != laterKeys[p.Key] || !p.Abilities.Reads(wire.TypeShred) {
				t.Errorf("node %d has the wrong abilities for a peer: %+v", node, p.Abilities)
			}
			if p.Banned(e.Now()) {
				t.Errorf("node %d has banned a peer", node)
			}
		}
	}
}

// opinion is what a node thinks of a peer at the end of a run.
type opinion struct {
	peer    ident.Key
	score   float64
	suspect bool
}

// simulate runs the reference network at a small size, checks that all arrived, and returns each node's opinions.
func simulate(t *testing.T, nodes int, options sim.Options) (*faults.Outcome, [][]opinion) {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/larkspur.toml")
	nodetest.Must(t, err)
	for _, setting := range []string{fmt.Sprint("nodes=", nodes), "blocks.size=200000", "votes.rate=50", "churn.per_hour=0", "warmup=3s", "duration=9s"} {
		nodetest.Must(t, s.Override(setting))
	}
	p, err := plan.New(s)
	nodetest.Must(t, err)
	opinions := make([][]opinion, nodes)
	trial := faults.Trial{Plan: p, Options: options}
	trial.Options.Inspect = func(n *sim.Node) {
		if options.Inspect != nil {
			options.Inspect(n)
		}
		for _, p := range n.Peers() {
			opinions[n.Index()] = append(opinions[n.Index()], opinion{p.Key, p.Score(n.Env().Now()), p.Suspect()})
		}
	}
	o, err := trial.Run(t.Context())
	nodetest.Must(t, err)
	if len(o.Violations) > 0 || o.Missed > 0 || o.Samples == 0 || o.Votes.Lost > 0 || o.Votes.Pairs == 0 {
		t.Errorf("%d of %d blocks and %d of %d votes were missed, and the violations are %+v", o.Missed, o.Samples, o.Votes.Lost, o.Votes.Pairs, o.Violations)
	}
	return o, opinions
}

// Even a network of one release blames an unlucky relay now and then. So the run is compared with one whose
// datagrams are as long and hold nothing unknown: every score must be the same.
func TestHalfOfASimulatedNetworkRunsALaterRelease(t *testing.T) {
	t.Parallel()
	const nodes = 80
	network := newMixed(nodes)
	o, opinions := simulate(t, nodes, sim.Options{
		Configure: func(node int, config *core.Config) {
			config.Crypto = session.Noise() // stand-in sessions encode nothing
			network.configure(node, config)
		},
		Inspect: func(n *sim.Node) { network.cores[n.Index()] = n.Core() },
	})
	t.Logf("%d blocks and %d votes arrived; %d messages and %d fields were skipped", o.Samples, o.Votes.Pairs, o.Counters["skipped_messages"], o.Counters["skipped_fields"])
	network.check(t)

	control, want := simulate(t, nodes, sim.Options{Configure: func(node int, config *core.Config) {
		config.Crypto = standin.Sessions()
		if isLater(node) {
			config.Crypto = later{Crypto: config.Crypto}
		}
	}})
	if control.Counters["skipped_messages"] > 0 || len(want[0]) == 0 {
		t.Fatal("the control run skipped messages, or has no peers")
	}
	for node := range nodes {
		if !slices.Equal(opinions[node], want[node]) {
			t.Errorf("what was skipped has changed node %d's opinion of its peers", node)
		}
	}
}

func TestANodeHandlesEveryMessageOfABundle(t *testing.T) {
	t.Parallel()
	stray := &wire.ProbeAck{}
	simulate(t, 20, sim.Options{Intercept: func(_ int, _ *peer.Peer, m wire.Message) wire.Message {
		bundle := &wire.Bundle{Piggybacks: []wire.Message{stray, m}, Carrier: stray}
		if wire.Size(bundle) > wire.MaxMessage {
			return m
		}
		return bundle
	}})
}

func TestHalfOfARealNetworkRunsALaterRelease(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const nodes = 6
		net, network := nodetest.New(t, nodes), newMixed(nodes)
		for i, m := range net.Members {
			m.NewCore = func(config core.Config) *core.Node {
				network.configure(i, &config)
				network.cores[i] = core.New(config)
				return network.cores[i]
			}
		}
		members := net.StartAll()
		var streams []*larkcast.VoteStream
		for _, m := range members {
			streams = append(streams, m.Votes())
		}
		bodies := map[larkcast.Key][]byte{}
		for _, m := range members {
			bodies[m.Key()] = nodetest.Random(300_000)
			m.MustPublish(bodies[m.Key()])
			nodetest.Must(t, m.Vote([]byte("yes")))
		}
		for i, m := range members {
			awaitBlocks(t, m, bodies)
			for voters := map[larkcast.Key]bool{m.Key(): true}; len(voters) < nodes; {
				votes, _, err := streams[i].Next(nodetest.Context(t))
				nodetest.Must(t, err)
				for _, vote := range votes {
					voters[vote.Voter] = true
				}
			}
		}
		for _, m := range members {
			nodetest.Must(t, m.Close())
		}
		network.check(t)
	})
}

// awaitBlocks reads a member's stream until it has given each producer's block.
func awaitBlocks(t *testing.T, m *nodetest.Member, bodies map[larkcast.Key][]byte) {
	t.Helper()
	blocks, err := m.Follow("")
	nodetest.Must(t, err)
	for got := 0; got < len(bodies); {
		e, err := blocks.Next(nodetest.Context(t))
		nodetest.Must(t, err)
		if e.Kind != larkcast.EventBlock {
			continue
		}
		if !bytes.Equal(e.Block.Body, bodies[e.Block.Producer]) {
			t.Fatalf("block %+v has the wrong body", e.Block.BlockID)
		}
		got++
	}
}
