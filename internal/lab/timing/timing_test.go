package timing

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	late = 1500 * time.Millisecond
	// tolerance is how far a node's figure may be from the truth: about the longest way across the network.
	tolerance = 200 * time.Millisecond
)

// small returns a small reference network, and a node that is no producer.
func small(t *testing.T, duration string) (trial *faults.Trial, victim int) {
	t.Helper()
	trial = load(t, "larkspur", "nodes=24", "blocks.producers=2", "blocks.size=200000", "votes.rate=0", "churn.per_hour=0",
		"warmup=0s", "drain=15s", "duration="+duration)
	for victim = len(trial.Plan.Nodes) - 1; trial.Plan.Nodes[victim].Producer; {
		victim--
	}
	return trial, victim
}

// wantTruth checks that every live block and no other was timed, and timed right. It returns the timings of the late ones.
func wantTruth(t *testing.T, samples []sample) (lateOnes []*latency.Timing) {
	t.Helper()
	if len(samples) == 0 {
		t.Fatal("no block was saved")
	}
	for _, s := range samples {
		timed := s.timing != nil
		switch {
		case timed != s.live():
			t.Errorf("node %d, up for %v, saved a block after %v. Timed: %v", s.node, s.uptime, s.truth, timed)
		case timed && s.miss().Abs() > tolerance:
			t.Errorf("node %d saved a block after %v, and reports %+v", s.node, s.truth, s.timing)
		case timed && s.truth > late:
			lateOnes = append(lateOnes, s.timing)
		}
	}
	return lateOnes
}

// wantCause checks that the latest of the timings blames the cause, and returns it.
func wantCause(t *testing.T, timings []*latency.Timing, cause latency.Cause, least time.Duration) *latency.Timing {
	t.Helper()
	latest := new(latency.Timing)
	for _, timing := range timings {
		if timing.Took > latest.Took {
			latest = timing
		}
	}
	if latest.Took < least || latest.Cause() != cause {
		t.Errorf("the latest block is %+v, want one of at least %v for the cause %v", latest, least, cause)
	}
	return latest
}

func TestABlockThatAFaultDelaysIsTimedWithItsCause(t *testing.T) {
	for name, c := range map[string]struct {
		fault plan.Fault
		cause latency.Cause
		least time.Duration
	}{
		"a partition of over a minute": {plan.Fault{Kind: scenario.Partition, For: 70 * time.Second}, latency.Unheard, time.Minute},
		"a pause":                      {plan.Fault{Kind: scenario.Pause, For: 8 * time.Second}, latency.Paused, 5 * time.Second},
		"a slow disk":                  {plan.Fault{Kind: scenario.SlowDisk, For: 8 * time.Second, Fsync: 2 * time.Second}, latency.Disk, 2 * time.Second},
		"a full disk":                  {plan.Fault{Kind: plan.FullDisk, For: 12 * time.Second}, latency.Disk, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial, victim := small(t, (c.fault.For + 6*time.Second).String())
			c.fault.At, c.fault.Nodes = 4*time.Second, []int{victim}
			trial.Plan.Faults = append(trial.Plan.Faults, c.fault)
			wantCause(t, wantTruth(t, measure(t, trial)), c.cause, c.least)
		})
	}
}

func TestADeferredBlockIsTimed(t *testing.T) {
	t.Parallel()
	trial, victim := small(t, "9s")
	trial.Options.Configure = func(node int, config *core.Config) {
		asked := map[block.Ref]time.Duration{}
		config.JudgeBlock = func(h *block.Header) judge.Verdict {
			if asked[h.Ref()] == 0 {
				asked[h.Ref()] = config.Env.Now()
			}
			if node == victim && config.Env.Now() < asked[h.Ref()]+3*time.Second {
				return judge.NotYet
			}
			return judge.Accept
		}
	}
	wantCause(t, wantTruth(t, measure(t, trial)), latency.Deferred, 3*time.Second)
}

func TestAPulledBlockIsTimedAndSaysHowItCame(t *testing.T) {
	for via, lost := range map[latency.Via]func(wire.Message) bool{
		latency.ViaRepair:       func(m wire.Message) bool { return m.Type() == wire.TypeShred },
		latency.ViaAnnouncement: func(m wire.Message) bool { return m.Type().Family() == wire.FamilySpread },
		latency.ViaHeads: func(m wire.Message) bool { // a Confirm counts as a Have
			return m.Type().Family() == wire.FamilySpread || m.Type() == wire.TypeHave || m.Type() == wire.TypeConfirm
		},
	} {
		t.Run(string(via), func(t *testing.T) {
			t.Parallel()
			trial, victim := small(t, "9s")
			trial.Alter(func(_ int, to *peer.Peer, m wire.Message) wire.Message {
				if to.Key == trial.Plan.Nodes[victim].Key && lost(m) {
					return nil
				}
				return m
			})
			samples, came := measure(t, trial), map[latency.Via]int{}
			wantTruth(t, samples)
			for _, s := range samples {
				if s.node == victim && s.timing != nil {
					came[s.timing.Via]++
				}
			}
			if came[via] == 0 || came[latency.ViaPush] > 0 {
				t.Errorf("the blocks came by %v", came)
			}
		})
	}
}

func TestTheProducersOwnDelayCounts(t *testing.T) {
	t.Parallel()
	trial, _ := small(t, "9s")
	slow := plan.Fault{Kind: scenario.SlowDisk, At: time.Second, Fsync: 2 * time.Second}
	producer := trial.Plan.Slots[1].Producer
	slow.Nodes = []int{producer}
	trial.Plan.Faults = append(trial.Plan.Faults, slow)
	var others []sample
	for _, s := range measure(t, trial) {
		if s.node != producer {
			others = append(others, s)
		}
	}
	wantCause(t, wantTruth(t, others), latency.Unheard, 2*time.Second)
}

func TestHistoryIsNotTimed(t *testing.T) {
	t.Parallel()
	trial, victim := small(t, "21s")
	trial.Plan.Faults = append(trial.Plan.Faults, plan.Fault{Kind: scenario.Kill, At: 4 * time.Second, For: 9 * time.Second, Nodes: []int{victim}})
	samples, history := measure(t, trial), 0
	wantTruth(t, samples)
	for _, s := range samples {
		if !s.live() {
			history++
		}
	}
	if history == 0 {
		t.Error("the node had nothing to catch up on")
	}
}

func TestWrongClocksAndALiarDoNotMoveTheFigure(t *testing.T) {
	for _, falseAge := range []time.Duration{0, time.Hour} {
		t.Run(falseAge.String(), func(t *testing.T) {
			t.Parallel()
			trial, liar := small(t, "30s")
			lie(trial, func(node int) bool { return node == liar }, falseAge)
			for node := range trial.Plan.Nodes {
				jump := plan.Fault{Kind: plan.ClockJump, At: time.Duration(node) * time.Second, Offset: time.Duration(node-12) * time.Minute, Nodes: []int{node}}
				trial.Plan.Faults = append(trial.Plan.Faults, jump)
			}
			wantTruth(t, measure(t, trial))
		})
	}
}
