package push

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/bulk/striped"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// trial returns the reference network at a size, without votes or churn.
func trial(t *testing.T, nodes int, lossless bool, settings ...string) *faults.Trial {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/larkspur.toml")
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range append([]string{fmt.Sprint("nodes=", nodes), "votes.rate=0", "churn.per_hour=0", "warmup=0s", "drain=4s"}, settings...) {
		if err := s.Override(setting); err != nil {
			t.Fatal(err)
		}
	}
	for i := range s.Links {
		if lossless {
			s.Links[i].Loss, s.Links[i].QueueMs = 0, 5000
		}
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return &faults.Trial{Plan: p}
}

func run(t *testing.T, trial *faults.Trial) *faults.Outcome {
	t.Helper()
	outcome, err := trial.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

func runClean(t *testing.T, trial *faults.Trial) *faults.Outcome {
	t.Helper()
	o := run(t, trial)
	if len(o.Violations) > 0 || o.Missed > 0 || o.Samples == 0 {
		t.Fatalf("%d of %d missed, and the violations %+v\n%v", o.Missed, o.Samples, o.Violations[:min(3, len(o.Violations))], o.Counters)
	}
	return o
}

// spy stands around one node's strategy.
type spy struct {
	spread.Strategy
	parts spread.Parts
	// before sees each message first, and hides it by returning false.
	before func(from *peer.Peer, m wire.Message) bool
	// pushOnly keeps the node from pulling what the push misses.
	pushOnly bool
	// patient keeps it from rerouting: it never hears that a stripe has left, so no wait for an ack begins,
	// and it passes over no delegate whose stripe is queued.
	patient bool
	// handing, if set, sees each handoff as it is queued.
	handing func(to *peer.Peer, m *wire.Manifest)
	rebuilt map[block.Ref]bool
	own     []*block.Header
}

func spyOn(trial *faults.Trial) []*spy {
	spies := make([]*spy, len(trial.Plan.Nodes))
	for i := range spies {
		spies[i] = &spy{rebuilt: map[block.Ref]bool{}}
	}
	trial.Options.Configure = func(node int, config *core.Config) {
		s, saved := spies[node], config.OnSaved
		config.OnSaved = func(h *block.Header) {
			if saved(h); h.Producer == s.parts.Self {
				s.own = append(s.own, h)
			}
		}
		config.Strategy = func(p spread.Parts) spread.Strategy {
			if s.parts = p; s.patient {
				p.Uplink = untimed{p.Uplink}
			}
			if s.handing != nil {
				p.Uplink = watched{p.Uplink, s.handing}
			}
			s.Strategy = striped.New(p)
			return s
		}
	}
	return spies
}

type untimed struct{ uplink.Sender }

func (u untimed) Queue(r uplink.Run) bool {
	if r.Left = nil; handoffOf(r) != nil {
		r.Wanted = nil
	}
	return u.Sender.Queue(r)
}

type watched struct {
	uplink.Sender
	handing func(to *peer.Peer, m *wire.Manifest)
}

func (w watched) Queue(r uplink.Run) bool {
	if m := handoffOf(r); m != nil {
		w.handing(r.To, m)
	}
	return w.Sender.Queue(r)
}

// handoffOf returns the manifest with which a run hands a stripe to a delegate, or nil.
func handoffOf(r uplink.Run) *wire.Manifest {
	if m, ok := r.Messages[0].(*wire.Manifest); ok && m.Depth != wire.Leaf {
		return m
	}
	return nil
}

func (s *spy) Handle(from *peer.Peer, m wire.Message) {
	if s.before == nil || s.before(from, m) {
		s.Strategy.Handle(from, m)
	}
}

func (s *spy) Expects(ref block.Ref, age time.Duration) int {
	if s.pushOnly {
		return math.MaxInt32
	}
	return s.Strategy.Expects(ref, age)
}

func (s *spy) Saved(ref block.Ref) {
	s.rebuilt[ref] = true
	s.Strategy.Saved(ref)
}
