// Package faults draws random schedules of faults from a seed, and runs them in the simulator.
// Its tests are the evidence for the five promises. docs/contributing/fault-suite.md says how to run them.
package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Trial is a plan with the misbehaviour that a plan cannot describe. It is good for one run.
type Trial struct {
	Plan    *plan.Plan
	Options sim.Options
}

// Outcome is a finished trial.
type Outcome struct {
	*check.Result
	Record *record.Record
}

// Run simulates the trial and judges its record.
func (t *Trial) Run(ctx context.Context) (*Outcome, error) {
	run, err := sim.Run(ctx, t.Plan, t.Options)
	if err != nil {
		return nil, err
	}
	if len(run.Unready) > 0 {
		return nil, fmt.Errorf("nodes %v never got ready in a network without faults", run.Unready)
	}
	result, err := check.Run(t.Plan, run.Record)
	return &Outcome{result, run.Record}, err
}

// Breaking returns the violations of the promises up to the given one.
func (o *Outcome) Breaking(last int) []check.Violation {
	return slices.DeleteFunc(slices.Clone(o.Violations), func(v check.Violation) bool { return v.Promise > last })
}

// Alter passes every message that a node sends through alter, which returns what to send instead, or nil.
func (t *Trial) Alter(alter func(node int, to *peer.Peer, m wire.Message) wire.Message) {
	earlier := t.Options.Intercept
	t.Options.Intercept = func(node int, to *peer.Peer, m wire.Message) wire.Message {
		if earlier != nil {
			if m = earlier(node, to, m); m == nil {
				return nil
			}
		}
		return alter(node, to, m)
	}
}

// configure adds a change to each node's configuration.
func (t *Trial) configure(change func(node int, c *core.Config)) {
	earlier := t.Options.Configure
	t.Options.Configure = func(node int, c *core.Config) {
		if earlier != nil {
			earlier(node, c)
		}
		change(node, c)
	}
}

// during returns a flag that is set between two times. Only that node's own events may read it.
func (t *Trial) during(node int, from, to time.Duration) *bool {
	on := new(bool)
	t.Options.Calls = append(t.Options.Calls,
		sim.Call{At: from, Node: node, Do: func(*sim.Node) { *on = true }},
		sim.Call{At: to, Node: node, Do: func(*sim.Node) { *on = false }})
	return on
}
