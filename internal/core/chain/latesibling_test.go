package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestASiblingOfANumberFromBeforeANodeJoinedIsHandedOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, headers := w.nodes[5], w.history(1, 6, 100)
	reached := stream.End(n.Store)
	w.run(window + grace/2)
	n.restart(memfs.New())
	w.ready(n)
	if w.run(5 * time.Second); n.Store.Base(headers[0].Producer) != 7 {
		t.Fatal("the new node does not begin after the old blocks")
	}
	producer := w.nodes[0]
	w.handsOver(stream.Follow(n.Store, reached), w.confirm(producer.replace(3)), w.confirm(producer.replace(6)))
	if got := n.Store.Count(producer.key); got != 2 {
		t.Errorf("it has fetched %d blocks", got)
	}
	w.run(2*(window+grace) + 5*time.Minute)
	for _, n := range w.nodes {
		if got := n.Store.Count(producer.key); got != 0 {
			t.Errorf("node %d keeps %d blocks alive", n.index, got)
		}
	}
}

func TestASiblingSpreadsAmongNodesThatPrunedItsNumberWhileTheyWereCutOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	producer, near, far := w.nodes[0], w.nodes[4], w.nodes[5]
	w.history(1, 6, 100)
	reached := stream.End(far.Store)
	w.run(window - time.Minute)
	w.isolate(near.index, far.index)
	sibling := w.confirm(producer.replace(3))
	if w.run(grace + 2*time.Minute); near.Store.Count(producer.key)+far.Store.Count(producer.key) > 0 {
		t.Fatal("the number has not been pruned")
	}
	w.isolate(far.index)
	w.redial()
	w.handsOver(stream.Follow(near.Store, reached), sibling)

	w.parted = func(a, b int) bool { return max(a, b) == far.index && min(a, b) != near.index }
	near.restart(nil)
	w.redial()
	w.handsOver(stream.Follow(far.Store, reached), sibling)
}

func TestAReaderThatWasAwayWhileASiblingExpiredIsToldOfIt(t *testing.T) {
	t.Parallel()
	for _, archived := range []bool{false, true} {
		w := newWorld(t, 5, 1)
		producer, n := w.nodes[0], w.nodes[1]
		if archived {
			if err := w.nodes[4].Store.Consumers.Create("archive", nil); err != nil {
				t.Fatal(err)
			}
		}
		w.history(1, 10, 100)
		reader := stream.Follow(n.Store, nil)
		events(reader)
		before := reader.Cursor()
		siblings := []*block.Header{w.confirm(producer.replace(9)), w.confirm(producer.replace(5))}
		w.handsOver(reader, siblings...)
		w.until(2*(window+grace), "all is pruned", func() bool { return n.Store.Count(producer.key) == 0 })
		w.run(time.Minute)
		n.restart(nil)
		w.ready(n)
		w.spread(producer.publish(100))

		if got := events(stream.Follow(n.Store, reader.Cursor())); len(got) != 1 {
			t.Errorf("a reader that has had the siblings gets %+v", got)
		}
		away := stream.Follow(n.Store, before)
		for _, h := range siblings {
			if e, _ := away.Next(); e.Kind != stream.Conflict || !slices.Contains(e.Hashes, h.Hash) {
				t.Fatalf("in place of the conflict at %d it gets %+v", h.Seq, e)
			}
		}
		if archived {
			w.handsOver(away, siblings...)
		}
	}
}

func TestANodeDoesNotTakeBackTheForksThatItPrunedWhileItsPeersWereDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	producer, n := w.nodes[0], w.nodes[5]
	w.history(1, 6, 100)
	w.spread(w.confirm(producer.replace(3)))
	for _, peer := range w.nodes[:5] {
		peer.kill()
	}
	if w.run(window + grace + 2*time.Minute); n.Store.Count(producer.key) > 0 {
		t.Fatal("the fork has not been pruned")
	}
	for _, peer := range w.nodes[:5] {
		peer.start()
	}
	w.redial()
	w.ready(w.nodes...)
	if w.run(time.Minute); n.Store.Count(producer.key) > 0 {
		t.Errorf("it has fetched %d blocks again", n.Store.Count(producer.key))
	}
	w.spread(w.confirm(producer.replace(3)))
}

func TestTheSearchForASiblingsParentDoesNotBringBackWhatIsBeingPruned(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	key, archive, n := w.nodes[0].key, w.nodes[1], w.nodes[4]
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	must(archive.Store.Consumers.Create("archive", nil))
	w.spread(w.nodes[0].publish(100), w.nodes[0].publish(100))
	must(n.Store.Consumers.Create("app", stream.End(n.Store)))
	listed := &wire.Headers{Producer: wire.ProducerOf(key)}
	for range 4 {
		h := w.nodes[0].publish(100)
		listed.Entries = append(listed.Entries, wire.Entry{Header: *h})
	}
	w.run(window + grace + time.Minute)

	n.alter = func(m wire.Message) wire.Message { // which keeps the search open
		if _, asks := m.(*wire.List); asks {
			return nil
		}
		return m
	}
	n.Store.Leases.WantVersions(n.Store.Leases.NewAsker(), store.Position{Producer: key, Seq: 2, Hash: listed.Entries[0].Header.Prev})
	w.run(2 * time.Second)
	must(n.Store.Consumers.Ack("app", stream.End(n.Store)))
	must(n.Store.Prune(n.env.Now()))
	n.receive(archive, listed) // before the chain hears of the pruning
	if w.run(5 * time.Second); n.Store.Count(key) > 0 {
		t.Errorf("it has fetched %d blocks again", n.Store.Count(key))
	}
}

func TestANodeThatReturnsAfterLongBringsNoExpiredForkBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	producer, away := w.nodes[0], w.nodes[5]
	w.history(1, 6, 100)
	w.spread(w.confirm(producer.replace(3)))
	away.kill()
	w.run(3 * retention)
	away.start()
	w.ready(away)
	w.run(time.Minute)
	for _, n := range w.nodes[:5] {
		if got := n.Store.Count(producer.key); got > 0 {
			t.Errorf("node %d has fetched %d blocks again", n.index, got)
		}
	}
}
