package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

func TestVotesSpreadAfterAllClocksAreSetBack(t *testing.T) {
	knownbug.Expect(t, "were not delivered")
	w := newWorld(t, 3, 0)
	w.vote(w.nodes, 60, time.Minute)
	for _, n := range w.nodes {
		n.Skew -= 50 * time.Second
	}
	cast := w.vote(w.nodes, 20, 2*time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}
