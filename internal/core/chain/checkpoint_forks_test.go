package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// handsOver waits until a stream has handed over some blocks.
func (w *world) handsOver(f *stream.Follower, headers ...*block.Header) {
	w.t.Helper()
	owed := slices.Clone(headers)
	w.until(30*time.Second, "the stream hands the blocks over", func() bool {
		for _, e := range events(f) {
			owed = slices.DeleteFunc(owed, func(h *block.Header) bool { return e.Kind.HasBlock() && h.SameBlock(e.Header) })
		}
		return len(owed) == 0
	})
}

func TestASiblingBelowACheckpointIsHandedOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, headers := w.nodes[5], w.history(1, 6, 100)
	reached := stream.End(n.Store)
	n.restartAt(memfs.New(), reached.Positions()...)
	if w.ready(n); n.Store.Count(headers[0].Producer) > 0 {
		t.Fatal("the checkpoint spared no block")
	}
	sibling := w.confirm(w.nodes[0].submit(chain.Request{Producer: headers[0].Producer, Seq: 3, Body: w.body(100), Replace: true}))
	w.handsOver(stream.Follow(n.Store, reached), sibling)
	w.until(30*time.Second, "it has the blocks above the fork", func() bool { return n.holds(headers[2:]...) })
	if n.holds(headers[0]) {
		t.Error("it fetched the whole history")
	}
}

func TestAReaderWhoseLostBranchBeganBelowACheckpointGetsTheConfirmedOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	producer, n := w.nodes[0], w.nodes[5]
	w.history(1, 2, 100)
	w.isolate(0)
	for range 3 {
		producer.offer(w.body(100), 0)
		w.run(100 * time.Millisecond)
	}
	reached := stream.End(producer.Store)
	producer.restart(memfs.New())
	w.isolate()
	w.redial()
	w.ready(producer)
	confirmed := []*block.Header{producer.publish(100), producer.publish(100), producer.publish(100)}
	w.spread(confirmed...)
	n.restartAt(memfs.New(), stream.End(n.Store).Positions()...)
	w.ready(n)
	w.handsOver(stream.Follow(n.Store, reached), append(confirmed, producer.publish(100))...)
}

func TestAReaderGetsTheParentsOfASiblingThatLiesBelowItsNewNodesCheckpoint(t *testing.T) {
	t.Parallel()
	for _, later := range []int{0, 20} { // after 20 more blocks, its position has no anchor at the fork or below
		w := newWorld(t, 6, 1)
		producer, n := w.nodes[0], w.nodes[5]
		shared := w.history(1, 2, 100)
		w.isolate(0)
		for range 4 {
			producer.offer(w.body(100), 0)
			w.run(100 * time.Millisecond)
		}
		reader := stream.Follow(producer.Store, nil)
		events(reader)
		reached := reader.Cursor()
		producer.restart(memfs.New())
		w.isolate()
		w.redial()
		w.ready(producer)
		var confirmed []*block.Header
		for range 4 + later {
			confirmed = append(confirmed, producer.publish(100))
		}
		w.spread(confirmed...)
		end, parents, taken := stream.End(n.Store), confirmed[:2], confirmed[2:]

		n.restartAt(memfs.New(), store.Position{Producer: producer.key, Seq: parents[1].Seq, Hash: parents[1].Hash})
		w.ready(n)
		reader = stream.Follow(n.Store, reached)
		got := slices.DeleteFunc(events(reader), func(e stream.Event) bool { return !e.Kind.HasBlock() })
		if len(got) != len(taken) || !got[0].Header.SameBlock(taken[0]) {
			t.Fatalf("in place of the blocks above the parents it gets %+v", got)
		}
		reached = reader.Cursor()

		n.restartAt(memfs.New(), end.Positions()...)
		w.ready(n)
		w.handsOver(stream.Follow(n.Store, reached), parents...)
		if later == 0 && n.holds(shared[0]) {
			t.Error("it fetched the whole history")
		}
	}
}

func TestAStreamBeginsAtTheCheckpointThoughAForkHasEarlierBlocksFetched(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, headers := w.nodes[5], w.history(1, 20, 100)
	key := headers[0].Producer
	w.spread(w.confirm(w.nodes[0].submit(chain.Request{Producer: key, Seq: 10, Body: w.body(100), Replace: true})))
	n.restartAt(memfs.New(), positionOf(headers[19]))
	w.until(30*time.Second, "it has the blocks above the fork", func() bool { return n.holds(headers[9:]...) })
	for _, when := range []string{"at first", "after a restart"} {
		w.ready(n)
		if origin, _ := w.origin(stream.FollowFromStart(n.Store)); origin.At(key) != positionOf(headers[19]) {
			t.Errorf("%s a stream begins after block %d", when, origin.At(key).Seq)
		}
		n.checkpoint = nil
		n.restart(nil)
	}
}

func TestAStreamThatBeginsAtTheCheckpointMarksASiblingFromBeforeIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, headers := w.nodes[5], w.history(1, 20, 100)
	sibling := w.confirm(w.nodes[0].submit(chain.Request{Producer: headers[0].Producer, Seq: 10, Body: w.body(100), Replace: true}))
	w.spread(sibling)
	n.restartAt(memfs.New(), positionOf(headers[19]))
	w.until(30*time.Second, "it has the fork", func() bool { return n.holds(headers[9:]...) && n.holds(sibling) })
	w.ready(n)
	_, got := w.origin(stream.FollowFromStart(n.Store))
	got = slices.DeleteFunc(got, func(e stream.Event) bool { return !e.Kind.HasBlock() })
	if len(got) != 1 || !got[0].Header.SameBlock(sibling) || !got[0].Possible {
		t.Errorf("the stream hands over %+v", got)
	}
}
