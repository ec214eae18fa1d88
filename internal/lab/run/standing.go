package run

import (
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/plan"
)

// A node's readiness and counters are taken inside its process. On a starved machine a poll of its API comes many seconds late.

// standingEvery bounds how old the counters are when a node is killed, and how long a short pause hides that it is ready.
const standingEvery = time.Second

// standing is what the core says of itself at one time.
type standing struct {
	At       time.Duration // on the common clock
	Ready    bool
	Counters map[env.Counter]uint64
}

// watchStanding reports a node's standing at each change of its readiness, and every standingEvery.
func (c *child) watchStanding(n *core.Node, e *env.Env) {
	suspends := 0
	tell := func() {
		s := standing{At: c.clock.Now(), Ready: n.Chain.Ready(), Counters: e.Counts()}
		if last := e.LastSuspend(); last.Number != suspends { // it told nobody that it was ready while it stood still
			suspends = last.Number
			c.send(report{Standing: &standing{At: s.At - last.Length}})
		}
		c.send(report{Standing: &s})
	}
	n.Chain.WatchReadiness(tell)
	e.Every(standingEvery, tell)
}

// noteStanding is called with mu held.
func (m *member) noteStanding(p *process, s *standing) {
	p.noteCounters(s.Counters)
	r, at := m.recorder, m.lab.planTime(s.At)
	if p.ctx.Err() != nil || m.paused || at < m.lastStop() {
		return // the action that followed has made the node unready
	}
	if n := len(r.Readiness); n > 0 {
		at = max(at, r.Readiness[n-1].At)
	}
	r.Ready(at, s.Ready)
}

// lastStop returns when the node was last paused or resumed.
func (m *member) lastStop() time.Duration {
	last := -plan.Forever
	for _, a := range m.recorder.History {
		if a.Do == plan.Pause || a.Do == plan.Resume {
			last = a.At
		}
	}
	return last
}

// noteCounters takes a reading of some of a life's counters, which may be older than an earlier one. It is called with the member's mu held.
func (p *process) noteCounters(read map[env.Counter]uint64) {
	for name, n := range read {
		p.counters[name] = max(p.counters[name], n)
	}
}
