package faults_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// replayVotes has a node send its peers, once a second, all the votes that it has heard.
func replayVotes(trial *faults.Trial, replayer int) {
	var heard []*wire.Vote
	trial.Options.Configure = func(node int, config *core.Config) {
		if deliver := config.OnVote; node == replayer {
			config.OnVote = func(v *wire.Vote, early bool) { heard = append(heard, v); deliver(v, early) }
		}
	}
	var replay func(*sim.Node)
	replay = func(n *sim.Node) {
		var messages []wire.Message
		for _, v := range heard {
			messages = append(messages, &wire.VoteBatch{Votes: []*wire.Vote{v}})
		}
		for _, to := range n.Peers() {
			n.Core().Uplink.Queue(uplink.Run{To: to, Class: wire.Votes, Messages: messages})
		}
		n.After(time.Second, replay)
	}
	trial.Options.Calls = []sim.Call{{At: time.Second, Node: replayer, Do: replay}}
}

// The crash comes amid votes, so the replays are still inside the window when the node is back.
func TestVotesReplayedAfterACrashAreNotDeliveredAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		crash scenario.Kind
		fsync time.Duration
	}{
		"kill":                  {scenario.Kill, time.Millisecond},
		"power loss":            {scenario.PowerLoss, time.Millisecond},
		"power loss, slow disk": {scenario.PowerLoss, 900 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := reference(12, 20*time.Second)
			s.Blocks.Size, s.Votes.Rate = scenario.Sizes{Min: 1000, Max: 1000}, 10
			p := must(plan.New(s))
			victims := p.Select(func(n *plan.Node) bool { return !n.Voter && !n.Bootstrap })
			p.Faults = []plan.Fault{
				{Kind: scenario.SlowDisk, Fsync: c.fsync, Nodes: victims},
				{At: 6 * time.Second, For: time.Second, Kind: c.crash, Nodes: victims},
			}
			trial := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}
			replayVotes(trial, p.Bootstrap()[0])
			o := must(trial.Run(t.Context()))
			if o.Broken[check.VoteRepeated] > 0 {
				t.Fatalf("votes were delivered again: %+v", o.Violations)
			}
			if o.Record.Nodes[victims[0]].Counters["drop_vote_outside_window"] == 0 {
				t.Error("no replay reached a node that had crashed")
			}
		})
	}
}
