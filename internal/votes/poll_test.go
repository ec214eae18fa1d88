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
