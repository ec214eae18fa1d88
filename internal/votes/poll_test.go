package votes

import (
	"testing"
	"time"
)

// Lag shortens the part of the window in which votes are recovered, just when loss needs all of it.
func TestLostPollsDoNotPassForLag(t *testing.T) {
	w := newWorld(t, 4, 0, func(w *world) { w.loss = 0.2 })
	for range 30 {
		w.run(time.Second)
		for _, n := range w.nodes {
			if lag := n.lag.value(); lag > 0 {
				t.Fatalf("a lag of %v among nodes that answer at once", lag)
			}
		}
	}
}

func TestVotesSpreadAmongTheFewWhoseClocksAreRight(t *testing.T) {
	w := newWorld(t, 60, 2)
	right := w.nodes[:5]
	for _, n := range w.nodes[len(right):] {
		n.skew = time.Hour
	}
	cast := w.vote(right, 10, 5*time.Second)
	w.run(Window)
	w.expect(right, cast, 1)
}
