package votes

import (
	"testing"
	"time"
)

// partUnder cuts a node off for three windows, after its links have shown some jitter. The first votes of that time must come.
func partUnder(t *testing.T, jitter time.Duration) {
	w := newWorld(t, 7, 0)
	n := w.nodes[0]
	w.vote(w.nodes, 20, 2*retention) // so that nothing is owed for the start
	for _, p := range n.Contacts {
		p.NeighbourLag.ObserveQueue(jitter)
		p.ObserveRTT(p.RTT + jitter)
	}
	w.part(w.nodes[:1])
	old := w.vote(w.nodes[1:], 20, time.Second)
	w.run(3 * Window)
	w.part(nil)
	w.run(Window)
	w.expect(w.nodes, old, 1)
}

func TestTheOldVotesOfAPartitionCome(t *testing.T) {
	t.Parallel()
	partUnder(t, 0)
	partUnder(t, 30*time.Millisecond)
}
