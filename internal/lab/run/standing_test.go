package run

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

func runningMember(t *testing.T) (*member, *process) {
	p := &process{ctx: t.Context(), counters: map[env.Counter]uint64{}}
	return &member{lab: &Lab{plan: new(plan.Plan)}, recorder: record.NewRecorder(0, nil), process: p}, p
}

func TestTheRecordHasReadinessAtTheNodesOwnTimes(t *testing.T) {
	m, p := runningMember(t)
	tell := func(at time.Duration, ready bool) { m.noteStanding(p, &standing{At: at, Ready: ready}) }
	tell(1, true)
	tell(2, false)
	tell(3, true)
	m.recorder.Did(5, plan.Action{Do: plan.Pause})
	m.recorder.Did(6, plan.Action{Do: plan.Resume})
	tell(4, true) // it has waited in the pipe
	tell(7, true)
	want := []record.Readiness{{At: 1, Ready: true}, {At: 2}, {At: 3, Ready: true}, {At: 5}, {At: 7, Ready: true}}
	if !slices.Equal(m.recorder.Readiness, want) {
		t.Errorf("the record has %v", m.recorder.Readiness)
	}
}

func TestACheckpointHasTheCountersOfARunningNode(t *testing.T) {
	m, p := runningMember(t)
	m.recorder.AddCounters(map[env.Counter]uint64{"drop_a": 10}) // of an earlier life
	m.noteStanding(p, &standing{Counters: map[env.Counter]uint64{"drop_a": 3}})
	p.noteCounters(map[env.Counter]uint64{"drop_a": 2, "drop_b": 1}) // a slow poll
	for range 2 {
		if got := m.recordSoFar().Counters; got["drop_a"] != 13 || got["drop_b"] != 1 {
			t.Errorf("it has %v", got)
		}
	}
}
