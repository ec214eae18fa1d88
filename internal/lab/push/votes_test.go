package push

import (
	"testing"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A tenth of the nodes hand each vote, as soon as they see it, to many peers, with the whole ID space as its subtree.
func TestVotesHandedOnWithInflatedHeightsBreakNoPromise(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	const peers = 30
	// Any node keeps votes for 20 s, so until then only what it holds beyond an honest run is due to the attack.
	t.Run("while the votes are kept", func(t *testing.T) {
		t.Parallel()
		const honestShare = 3.37e6 // what an honest run takes of mostMemory besides the kept votes
		if extra := inflateVotes(t, peers, "drain=10s") - inflateVotes(t, 0, "drain=10s"); extra > mostMemory-honestShare {
			t.Errorf("the attack costs %d bytes of memory", extra)
		}
	})
	t.Run("once they have expired", func(t *testing.T) {
		t.Parallel()
		if inflateVotes(t, peers, "drain=22s") > mostMemory {
			t.Error("that is too much memory")
		}
	})
}

// inflateVotes has each hostile node hand its votes to so many peers, and returns the most memory that another holds at the end.
// With no peers, no node is hostile.
func inflateVotes(t *testing.T, peers int, drain string) int {
	trial := trial(t, 150, false, "votes.rate=5000", "votes.voters=0.5", "duration=6s", drain)
	var hostile map[int]bool
	if peers > 0 {
		hostile = turn(trial, scenario.Corrupt, 10) // so that the checker does not count their own bytes
	}
	nodes := make([]*core.Node, len(trial.Plan.Nodes))
	for node := range hostile {
		trial.Options.Calls = append(trial.Options.Calls, sim.Call{Node: node, Do: func(n *sim.Node) { nodes[node] = n.Core() }})
	}
	trial.Options.Unfiltered = true
	trial.Options.Configure = func(node int, config *core.Config) {
		if !hostile[node] {
			return
		}
		var seen []*wire.Vote
		deliver := config.OnVote
		config.OnVote = func(v *wire.Vote, early bool) {
			deliver(v, early)
			if seen = append(seen, v); nodes[node] == nil || len(seen)*v.Size() < wire.VoteRoom-v.Size() {
				return
			}
			contacts := nodes[node].Overlay.Within(ident.Subtree{})
			for range peers {
				nodes[node].Uplink.Send(contacts[config.Env.Rand.IntN(len(contacts))], wire.Votes, &wire.VoteHandoff{Passes: uint8(config.Env.Rand.IntN(3)), Votes: seen})
			}
			seen = nil
		}
	}
	o, memory := runMeasured(t, trial, hostile)
	var refused uint64
	for _, n := range o.Record.Nodes {
		if !hostile[n.Index] {
			refused += n.Counters["votes_refused"]
		}
	}
	t.Logf("votes: p95 %.2f s, upload %.1f, %d lost; %d of %d refusals were at honest nodes", o.Votes.P95, o.Votes.Upload, o.Votes.Lost, refused, o.Counters["votes_refused"])
	if o.Votes.Lost > 0 || peers > 0 && o.Counters["drop_vote_replay_limit"] == 0 {
		t.Error("votes were lost, or the attack had no effect")
	}
	return memory
}
