package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A node hears of a version whose only holder does not serve it, and then fetches another version of that number.
func TestAVersionWaitsForOneListedBeforeItUnlessOnlyAForgerOffersThat(t *testing.T) {
	for _, forges := range []bool{false, true} {
		w := newWorld(t, 4, 1)
		n, bad, good := w.nodes[1], w.nodes[2], w.nodes[3]
		w.parted = func(a, b int) bool { return a != n.index && b != n.index }
		withheld, served := w.body(100), w.body(100)
		h := w.sign(0, 1, ident.Hash{}, served)
		bad.alter = mute
		bad.push(w.sign(0, 1, ident.Hash{}, withheld), withheld)
		w.run(time.Second)
		for holder := n.peers[bad.index]; forges && !holder.Banned(n.env.Now()); {
			holder.Forged(n.env.Now())
		}
		good.push(h, served)
		if saved := w.clock.RunUntil(2*time.Second, func() bool { return n.holds(h) }); saved != forges {
			t.Errorf("the first holder forges: %v; the second version is saved: %v", forges, saved)
		}
	}
}
