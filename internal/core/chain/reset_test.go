package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// fullAndFarBehind returns a node whose consumer "app" keeps the first of 120 blocks, which fill its disk.
func fullAndFarBehind(t *testing.T) (w *world, n *node) {
	w = newWorld(t, 5, 1)
	n = w.nodes[4]
	st.Must(t, n.Store.Consumers.Create("app", nil))
	for range 10 {
		w.spread(w.nodes[0].publish(100_000))
	}
	n.disk.SetCapacity(n.disk.Used() + 50_000)
	for range 110 {
		w.nodes[0].publish(100_000)
	}
	w.run(10 * time.Second)
	return w, n
}

func TestAFullNodeReleasesNothingForAPositionFromBeforeAReset(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, n := fullAndFarBehind(t)
	key := w.nodes[0].key
	st.Must(t, n.Store.Consumers.Ack("app", st.Taken("", st.Extend(store.Position{Producer: key}, "before the reset", 100)...)))
	if w.run(window + grace + 5*time.Minute); n.Store.Base(key) != 1 {
		t.Errorf("it has dropped the unread blocks below %d", n.Store.Base(key))
	}
}

func TestAFullNodeAsksItsPeersAboutAPositionAheadAndMakesRoom(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, n := fullAndFarBehind(t)
	key, f := w.nodes[0].key, stream.Follow(w.nodes[1].Store, nil)
	events(f)
	st.Must(t, n.Store.Consumers.Ack("app", f.Cursor()))
	if w.run(window + grace + 5*time.Minute); n.Store.Base(key) <= 10 {
		t.Errorf("it keeps the blocks from %d on", n.Store.Base(key))
	}
}

func TestAFullNodeWhosePeersHaveNoHeadersNamesItsConsumerUntilThatReadsThere(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, n := fullAndFarBehind(t)
	key, f := w.nodes[0].key, stream.Follow(w.nodes[1].Store, nil)
	events(f)
	w.run(2 * (window + grace)) // after which peers have only the latest header
	st.Must(t, n.Store.Consumers.Ack("app", f.Cursor()))
	w.run(window + grace + 5*time.Minute)
	if named := n.Store.Stats().Laggards; n.Store.Base(key) != 1 || !slices.Equal(named, []string{"app"}) {
		t.Fatalf("it keeps the blocks from %d on, and names %v", n.Store.Base(key), named)
	}
	f = stream.Follow(n.Store, f.Cursor())
	f.ShareWaits(stream.NewWaits(n.env.Now, n.Ready))
	events(f)
	w.run(stream.Patience)
	events(f)
	st.Must(t, n.Store.Consumers.Ack("app", f.Cursor()))
	if w.run(time.Minute); n.Store.Base(key) <= 10 {
		t.Errorf("once they are read, it keeps the blocks from %d on", n.Store.Base(key))
	}
}

// The node's blocks 9 and 10 never leave it, and the reader names no number below 32.
func TestAFullNodeFollowsAYoungerBranchDownAndKeepsTheBlocksBesideIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := relayWorld(t)
	n, other := w.nodes[4], w.nodes[1]
	st.Must(t, n.Store.Consumers.Create("app", nil))
	shared := other.branch(nil, 8)
	w.spread(shared...)
	w.isolate(n.index)
	unread := n.branch(shared[7], 2)
	w.run(time.Minute)
	n.disk.SetCapacity(n.disk.Used() + 50_000)
	n.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeHeaders {
			return nil
		}
		return fetchNothing(m)
	}
	last := shared[7]
	for range 92 {
		last = other.branch(last, 1)[0]
		w.run(100 * time.Millisecond)
	}
	w.isolate()
	w.redial()
	f := stream.Follow(other.Store, nil)
	events(f)
	st.Must(t, n.Store.Consumers.Ack("app", f.Cursor()))
	if w.run(window + grace + 5*time.Minute); n.Store.Base(last.Producer) != 9 || !n.holds(unread...) {
		t.Errorf("it keeps the blocks from %d on, and the reader lacks 9 and 10", n.Store.Base(last.Producer))
	}
}

func TestReset_ASkipWithoutAHashReleasesNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "it has dropped the unread blocks")
	w, n := fullAndFarBehind(t)
	key := w.nodes[0].key
	st.Must(t, n.Store.Consumers.Ack("app", []store.Mark{{Position: store.Position{Producer: key, Seq: 100}}}))
	if w.run(window + grace + 5*time.Minute); n.Store.Base(key) != 1 {
		t.Errorf("it has dropped the unread blocks below %d", n.Store.Base(key))
	}
}

func TestFullNode_MakesRoomThoughTheHeadersBetweenHaveExpired(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "it keeps the blocks from 1 on")
	w, n := fullAndFarBehind(t)
	key, f := w.nodes[0].key, stream.Follow(w.nodes[1].Store, nil)
	events(f)
	w.run(2 * (window + grace))
	st.Must(t, n.Store.Consumers.Ack("app", f.Cursor()))
	if w.run(window + grace + 5*time.Minute); n.Store.Base(key) <= 10 {
		t.Errorf("it keeps the blocks from %d on", n.Store.Base(key))
	}
}
