package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// Each search of the replay waits for the dead peer.
func TestAReaderGetsABranchFromBelowACheckpointWhileOtherStreamsSeekWhatIsGone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	producer, n := w.nodes[0], w.nodes[5]
	w.history(1, 3, 100)
	w.run(untilPruned)
	w.history(1, 2, 100)
	w.isolate(0)
	for range 13 {
		producer.offer(w.body(100), 0)
		w.run(100 * time.Millisecond)
	}
	reader := stream.Follow(producer.Store, stream.Cursor{}.Advance(producer.Store.BeginsAfter(producer.key)))
	events(reader)
	producer.restart(memfs.New())
	w.isolate()
	w.redial()
	w.ready(producer)
	owed := w.history(1, 13, 100)
	n.restartAt(memfs.New(), positionOf(owed[11]))
	w.ready(n)
	w.nodes[6].kill()

	reader, replay := stream.Follow(n.Store, reader.Cursor()), stream.Follow(n.Store, nil)
	w.until(15*time.Second, "the reader has a block each second", func() bool {
		if slices.ContainsFunc(events(replay), isGap) {
			replay = stream.Follow(n.Store, nil)
		}
		for _, e := range events(reader) {
			if e.Kind.HasBlock() {
				owed = slices.DeleteFunc(owed, e.Header.SameBlock)
			}
		}
		return len(owed) == 0
	})
}

// Releases before the seventh leave the checkpoint out of a skip that they write.
func TestAStreamBeginsAtTheCheckpointThoughAnEarlierReleaseHasWrittenItsSkip(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, headers := w.nodes[5], w.history(1, 20, 100)
	key := headers[0].Producer
	w.spread(w.confirm(w.nodes[0].submit(chain.Request{Producer: key, Seq: 10, Body: w.body(100), Replace: true})))
	n.restartAt(memfs.New(), positionOf(headers[19]))
	w.until(30*time.Second, "it has the blocks above the fork", func() bool { return n.holds(headers[9:]...) })
	st.Must(t, n.Store.SetSkips(store.Skip{Producer: key, First: 10, Last: 20, Deadline: n.env.Now() + window}))
	n.restart(nil)
	w.ready(n)
	if origin, _ := w.origin(stream.FollowFromStart(n.Store)); origin.At(key) != positionOf(headers[19]) {
		t.Errorf("a stream begins after block %d", origin.At(key).Seq)
	}
}
