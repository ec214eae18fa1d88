package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestAReturnerFetchesNoArchivedBlockThatItsConsumersHavePassed(t *testing.T) {
	t.Parallel()
	for _, passed := range []int{6, 10} {
		w := newWorld(t, 6, 1)
		archive, n := w.nodes[0], w.nodes[5]
		w.history(1, 1, 100)
		st.Must(t, archive.Store.Consumers.Create("archive", nil))
		n.kill()
		old := w.history(1, 10, 1000)
		w.run(window + grace + time.Minute)
		live := w.history(1, 1, 100)
		n.restart(nil)
		st.Must(t, n.Store.Consumers.Create("app", []store.Mark{{Position: positionOf(old[passed-1])}}))
		w.ready(n)
		if w.run(5 * time.Second); !n.holds(live...) || !n.holds(old[passed:]...) || slices.ContainsFunc(old[:passed], n.Store.Has) {
			t.Errorf("with a consumer at block %d the node holds %v", old[passed-1].Seq, n.Store.Ranges(archive.key))
		}
	}
}

func TestAReturnerMakesRoomThoughItsPeersAreArchives(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[5]
	for _, archive := range w.nodes[:5] {
		st.Must(t, archive.Store.Consumers.Create("archive", nil))
	}
	n.disk.SetCapacity(4 << 20)
	w.history(1, 20, 100_000)
	w.run(grace)
	inGrace := w.history(1, 5, 100_000)
	w.run(2 * time.Minute)
	n.kill()
	w.run(window - time.Minute)
	missed := w.history(1, 20, 100_000)
	n.restart(nil)
	w.until(time.Minute, "it saves what it has missed", func() bool { return n.holds(missed...) })
	if !n.holds(inGrace...) {
		t.Error("blocks went within their grace")
	}
}

func TestALongerRetentionBringsNoExpiredForkBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	producer := w.nodes[0]
	st.Must(t, w.nodes[1].Store.Consumers.Create("archive", nil))
	w.history(1, 3, 100)
	w.spread(w.confirm(producer.submit(chain.Request{Producer: producer.key, Body: w.body(100), Seq: 3, Replace: true})))
	w.history(1, 3, 100)
	w.run(window + grace + time.Minute)
	w.history(1, 1, 100)
	for range 2 {
		for _, n := range w.nodes {
			n.kill()
			n.window = 24 * window
			n.restart(nil)
			w.ready(n)
		}
	}
	w.run(time.Minute)
	for _, n := range w.nodes[2:] {
		if versions := n.Store.Headers(producer.key, 3); len(versions) > 0 || !n.Ready() {
			t.Errorf("node %d holds %d versions of the expired number; ready: %v", n.index, len(versions), n.Ready())
		}
	}
}
