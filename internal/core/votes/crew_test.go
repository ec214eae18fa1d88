package votes

import (
	"testing"
	"time"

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
