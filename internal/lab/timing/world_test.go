package timing

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// sample is one block that a node saved, and that another had published.
type sample struct {
	node int
	// truth is the time from the publish call until the save, and uptime how long the node had run by then.
	truth, uptime time.Duration
	timing        *latency.Timing // nil if the node took the block for history
}

func (s sample) live() bool { return s.truth <= s.uptime }

// miss is how much the node's own figure is above the truth.
func (s sample) miss() time.Duration { return s.timing.Took - s.truth }

func load(t testing.TB, name string, settings ...string) *faults.Trial {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range settings {
		if err := s.Override(setting); err != nil {
			t.Fatal(err)
		}
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return &faults.Trial{Plan: p}
}

// measure runs a trial, and sets each node's own figures beside the record's.
func measure(t testing.TB, trial *faults.Trial) (samples []sample) {
	t.Helper()
	saves := make([][]sample, len(trial.Plan.Nodes)) // in the order of the record's
	envs := make([]*env.Env, len(saves))
	delays := make([]map[block.Ref]time.Duration, len(saves))
	for node := range delays {
		delays[node] = map[block.Ref]time.Duration{}
	}
	configure := trial.Options.Configure
	trial.Options.Configure = func(node int, config *core.Config) {
		if configure != nil {
			configure(node, config)
		}
		envs[node] = config.Env
		var timing *latency.Timing
		recordSave := config.OnSaved
		config.OnTimed = func(t latency.Timing) { timing = &t }
		config.OnSaved = func(h *block.Header) {
			recordSave(h)
			saves[node] = append(saves[node], sample{node: node, uptime: config.Env.Now(), timing: timing})
			timing = nil
		}
	}
	trial.Options.WrapClient = func(node int, client sim.Client) sim.Client {
		return timedClient{client, envs[node], delays[node]}
	}
	outcome, err := trial.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// The record has when a block was due, which is before its call if the application still waits for the last one.
	called := map[block.Ref]time.Duration{}
	for node, n := range outcome.Record.Nodes {
		for _, save := range slices.Backward(n.Saves) {
			delay, own := delays[node][save.Ref]
			if own {
				called[save.Ref] = save.At - delay
			}
		}
	}
	for node, n := range outcome.Record.Nodes {
		for i, save := range n.Saves {
			at, known := called[save.Ref]
			if known && save.Producer != trial.Plan.Nodes[node].Key {
				s := saves[node][i]
				s.truth = save.At - at
				samples = append(samples, s)
			}
		}
	}
	return samples
}

// timedClient notes how long after its publish call each block was first on the producer's disk.
type timedClient struct {
	sim.Client
	env    *env.Env
	delays map[block.Ref]time.Duration
}

func (c timedClient) Publish(request chain.Request, report func(chain.Progress)) {
	called := c.env.Now()
	c.Client.Publish(request, func(p chain.Progress) {
		if p.Err == nil && c.delays[p.Header.Ref()] == 0 {
			c.delays[p.Header.Ref()] = c.env.Now() - called
		}
		report(p)
	})
}

// lie makes some nodes give every block one age.
func lie(trial *faults.Trial, liar func(node int) bool, age time.Duration) {
	trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
		if !liar(node) {
			return m
		}
		// The core has copied these messages to stamp them, so they are not shared yet.
		ms := uint32(age.Milliseconds())
		switch m := m.(type) {
		case *wire.Manifest:
			m.Stamp.AgeMs = ms
		case *wire.Have:
			m.Stamp.AgeMs = ms
		case *wire.Proofs:
			m.Stamp.AgeMs = ms
		}
		return m
	})
}

func quantile(times []time.Duration, q float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[int(q*float64(len(times)-1))].Round(time.Millisecond)
}
