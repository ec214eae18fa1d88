package faults_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// The joiners' backlogs take their links about 7 to 10 s. The first seconds go to finding peers and to
// speeding up, so the blocks come neither within 10 s nor at 70% of the link's rate.
func TestFarJoinersWithABacklogOfUnderTenSecondsGetItInTime(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, `on "far" lacked block`)
	s := must(scenario.Load("../../../scenarios/far-joiners.toml"))
	s.Nodes, s.Votes.Rate, s.Churn.PerHour, s.Events = 20, 0, 0, nil
	s.Duration.Duration, s.Blocks.Producers = 100*time.Second, 4
	p := must(plan.New(s))
	for at := 60 * time.Second; at < 100*time.Second; at += 10 * time.Second {
		addJoiner(p, "far", at)
	}
	trial := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}
	narrate(t, trial)
	keeps(t, run(t, trial), 2)
}
