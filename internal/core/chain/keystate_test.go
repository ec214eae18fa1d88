package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestSealOfANamesakeLeavesAKeyOpen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	producer, namesake := w.nodes[0], w.nodes[0].key
	namesake[len(namesake)-1]++
	w.spread(producer.publish(100))
	w.setNetwork(w.nodes, func(n *network.Network) { n.Former = append(n.Former, namesake) })
	w.run(sealedAfter)
	w.isolate(0, 1, 2, 3)
	confirmed := producer.publish(100)
	w.setNetwork(w.nodes, func(n *network.Network) { *n = *n.With(network.Members{}) })
	w.isolate()
	w.until(time.Minute, "all hold the confirmed block", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.holds(confirmed) })
	})
}

func TestSealDropsBlocksThatWaitForTheDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	last, full := w.history(1, 1, 100)[0], w.nodes[5]
	full.disk.SetCapacity(full.disk.Used() + 1)
	forged := w.nodes[0].publishMany(3, 100_000)
	w.run(3 * time.Second)
	w.setNetwork(w.nodes, sealingAt(last))
	full.disk.SetCapacity(-1)
	if w.run(30 * time.Second); full.holds(forged[0]) || !full.Ready() {
		t.Errorf("the node holds %v, and says %+v", full.Store.Ranges(last.Producer), full.Status())
	}
}

func TestSealOutlivesItsEntry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	history, honest := w.history(1, 3, 100), w.nodes[2:]
	honest[1].restart(memfs.New())
	w.setNetwork(honest, sealingAt(history[2]))
	w.setNetwork(honest, func(n *network.Network) { n.Former, n.Retired = append(n.Former, history[0].Producer), nil })
	w.run(2 * time.Second)
	honest[0].restart(nil)
	forged := w.extend(history[2], 1, w.nodes[:2])[0]
	w.run(30 * time.Second)
	for _, n := range honest {
		if n.holds(forged) || !n.holds(history...) {
			t.Errorf("node %d holds %v", n.index, n.Store.Ranges(forged.Producer))
		}
	}
}
