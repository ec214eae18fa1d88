package faults_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A backlog of any size keeps promise 2 only if the downlink idles for under 2.4 s in all, and a poll comes once a second.
func TestANodeAsksTheOtherSideForItsHeadsAsSoonAsAPartitionHeals(t *testing.T) {
	t.Parallel()
	const heals = 30 * time.Second
	s := reference(30, heals+3*time.Second)
	s.Blocks.Size, s.Blocks.Producers = scenario.Sizes{Min: 2000, Max: 2000}, 1
	p := must(plan.New(s))
	side := p.Select(func(n *plan.Node) bool { return !n.Producer })[:14]
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Partition, For: heals, Nodes: side})
	type watch struct {
		env        *env.Env
		healed     bool
		met, asked env.Time
	}
	trial, watches := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}, map[ident.Key]*watch{}
	for _, node := range side {
		w := &watch{met: env.Never, asked: env.Never}
		watches[p.Nodes[node].Key] = w
		trial.Options.Calls = append(trial.Options.Calls, sim.Call{At: heals, Node: node, Do: func(*sim.Node) { w.healed = true }})
	}
	trial.Options.Configure = func(node int, c *core.Config) {
		if w := watches[p.Nodes[node].Key]; w != nil {
			w.env = c.Env
		}
	}
	trial.Alter(func(node int, to *peer.Peer, m wire.Message) wire.Message {
		if w := watches[p.Nodes[node].Key]; w != nil && w.healed && watches[to.Key] == nil {
			if w.met = min(w.met, w.env.Now()); m.Type() == wire.TypeDigest {
				w.asked = min(w.asked, w.env.Now())
			}
		}
		return m
	})
	keeps(t, run(t, trial), 4)
	for _, node := range side {
		if w := watches[p.Nodes[node].Key]; w.asked == env.Never || w.asked-w.met > 100*time.Millisecond {
			t.Errorf("node %d asked %v after it had met the other side", node, w.asked-w.met)
		}
	}
}
