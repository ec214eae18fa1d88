package votes

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// lastHopRuns returns how many runs the last hop sends in 4 s, in a neighbourhood whose nodes all tell a lag.
func lastHopRuns(t *testing.T, lag time.Duration) (runs int) {
	w := newWorld(t, 24, 0, func(w *world) {
		for _, n := range w.nodes {
			n.up = 100 * mbit
		}
	})
	for _, n := range w.nodes {
		for _, p := range n.Contacts {
			p.SetLag(lag)
		}
	}
	w.vote(w.nodes, 500, 3*time.Second)
	for _, n := range w.nodes {
		n.filter = func(m wire.Message) wire.Message {
			batch, ok := m.(*wire.VoteBatch)
			if ok && !batch.More && !batch.Answer {
				runs++
			}
			return m
		}
	}
	cast := w.vote(w.nodes, 500, 4*time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
	return runs
}

func TestALaggingNeighbourhoodGetsFewerRunsThanAnIdleOne(t *testing.T) {
	t.Parallel()
	idle, lagging := lastHopRuns(t, 0), lastHopRuns(t, 200*time.Millisecond)
	if lagging >= idle {
		t.Errorf("it was sent %d runs, and %d while idle", lagging, idle)
	}
}

func TestTheLeastLagHalvesTheRuns(t *testing.T) {
	t.Parallel()
	idle, lagging := lastHopRuns(t, 0), lastHopRuns(t, 5*time.Millisecond)
	if 10*lagging > 6*idle {
		t.Errorf("it was sent %d runs, and %d while idle", lagging, idle)
	}
}

func TestAWinnerHasAStandInIfItFailsAndNotIfItOnlyLags(t *testing.T) {
	t.Parallel()
	_, voters := busyWorld(t)
	n := voters[0]
	winner := n.view[n.gatherers()[0]]
	winner.SetLag(200 * time.Millisecond)
	if c := n.relay.relaySets.draw(task{}); slices.Contains(c.others, winner) || c.standsIn {
		t.Errorf("a winner that lags: it is kept, or stood in for (%v)", c.standsIn)
	}
	*n.relay.relaySets.benched.Of(winner) = env.Never
	if !n.relay.relaySets.draw(task{}).standsIn {
		t.Error("nobody stands in for a winner that has failed too")
	}
}
