package push

import (
	"fmt"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// guarded has one node behind a guard that bars it for some milliseconds after a burst of packets.
func guarded(t *testing.T, nodes, seed int, burst, barMs float64, settings ...string) lan {
	l := newLAN(t, nodes, seed, settings...)
	l.ownLink(l.other).Down = scenario.Limits{PolicerPPS: 4000, PolicerBurst: burst, PolicerBarMs: barMs}
	return l
}

func TestAGuardWhoseBurstIsAFewStripesBreaksNoPromise(t *testing.T) {
	longtest.Only(t)
	for seed, burst := range []float64{60, 100, 200} {
		t.Run(fmt.Sprint("burst=", burst), func(t *testing.T) {
			t.Parallel()
			guarded(t, 7, 1+seed, burst, 5000, "duration=30s").wantPromisesFrom(t, 0)
		})
	}
}

// About one seed in three fails.
func TestAGuardWhoseBurstIsSixtyPacketsBreaksNoPromiseOnAnySeed(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "breaks a promise")
	for seed := 1; seed <= 24 && !t.Failed(); seed++ {
		guarded(t, 7, seed, 60, 5000, "duration=30s").wantPromisesFrom(t, 0)
	}
}

// The start's trains may trip it before any vote, and it is tripped again after a minute.
func longBar(t *testing.T) lan { return guarded(t, 4, 1, 1000, 9500, "duration=81s") }

func TestAGuardThatBarsForLongerThanTheWindowLosesNoVotes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	longBar(t).wantFrom(t, 0, 2*promised)
}

func TestAGuardThatBarsForLongerThanTheWindowMakesNoBlockLate(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "breaks a promise")
	longBar(t).wantPromisesFrom(t, 0)
}

// The first bar may be a restart of that contact. Its voter refuses casts during each bar, so only blocks are judged.
func TestANodeWithOneContactFindsAGuardAtItsSecondBar(t *testing.T) {
	t.Parallel()
	l := guarded(t, 2, 2, 1000, 5000, "duration=30s")
	nodes := run(t, l.Trial).Record.Nodes
	saves, published := nodes[l.other].Saves, nodes[l.producer].Publishes
	if last := len(published) - 1; len(saves) <= last || saves[len(saves)-1].At-published[last].At > promised {
		t.Errorf("it saved %d of %d blocks, and the last was not in time", len(saves), len(published))
	}
}
