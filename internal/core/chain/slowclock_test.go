package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

// restartAsIfAt starts a node whose wall clock shows another time.
func (n *node) restartAsIfAt(wall time.Time) {
	epoch := n.world.paths.Epoch
	n.world.paths.Epoch = epoch.Add(wall.Sub(n.world.wall()))
	n.restart(nil)
	n.world.paths.Epoch = epoch
}

func TestSlowClock_RevivesNoExpiredBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, returner := w.nodes[1], w.nodes[4]
	w.history(1, 1, 100)
	w.run(window) // for which the store has written its clock
	last := w.history(1, 4, 100)[3]
	stopped := w.wall()
	returner.kill()
	for range 6 {
		for range 3 {
			w.spread(w.nodes[0].publish(100))
		}
		w.run(retention / 2)
	}
	returner.restartAsIfAt(stopped)
	for range 2 { // the second time, the returner has restarted too
		w.ready(returner)
		w.run(3 * time.Second)
		n.restart(nil)
		w.ready(n)
		w.run(20 * time.Second)
		for _, other := range w.nodes[:returner.index] {
			if other.holds(last) {
				t.Fatalf("node %d has fetched the expired block again", other.index)
			}
		}
		returner.restartAsIfAt(stopped.Add(time.Minute))
	}
}

// A node that was cut off at its stop cannot tell that its blocks came before those which its peers have pruned.
func TestSlowClock_IsNotInferredOfANodeThatWasCutOff(t *testing.T) {
	t.Parallel()
	wantLateSiblingSpread(t, 0)
}

// Its peers hear the same of a fork that has truly expired.
func TestFastClock_HidesNoSibling(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the sibling spreads")
	wantLateSiblingSpread(t, 3*time.Hour)
}

// wantLateSiblingSpread has the only holder of a block whose number has expired restart, with a wall clock that is ahead by some time.
func wantLateSiblingSpread(t *testing.T, ahead time.Duration) {
	w := newWorld(t, 5, 1)
	n, holder := w.nodes[1], w.nodes[4]
	w.history(1, 4, 100)
	w.run(5 * time.Second)
	w.isolate(holder.index)
	for range 4 {
		for range 3 {
			w.nodes[0].publish(100)
		}
		w.run(retention / 2)
	}
	body := w.body(100)
	sibling := w.sign(0, 5, holder.Store.Latest(w.nodes[0].key).Hash, body)
	holder.push(sibling, body)
	w.run(time.Second)
	w.isolate()
	holder.restartAsIfAt(w.wall().Add(ahead))
	w.ready(holder)
	w.run(3 * time.Second)
	n.restart(nil)
	w.until(time.Minute, "the sibling spreads", func() bool { return n.holds(sibling) })
}
