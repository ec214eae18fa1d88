package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// A node returns when only a replacement of block 4 is left. Block 5 follows the original, or the replacement.
func TestExpiredFork_AReaderBetweenTwoGapsIsToldOfTheOriginal(t *testing.T) {
	t.Parallel()
	for _, followsOriginal := range []bool{true, false} {
		w := newWorld(t, 5, 1)
		producer, n := w.nodes[0], w.nodes[4]
		w.history(1, 1, 100)
		reader := stream.Follow(n.Store, nil)
		events(reader)
		st.Must(t, n.Store.Consumers.Create("app", reader.Cursor()))
		n.kill()
		original := w.history(1, 3, 100)[2]
		w.run(window / 2)
		if followsOriginal {
			w.spread(producer.publish(100))
		}
		replacement := w.confirm(producer.replace(original.Seq))
		body, err := producer.Store.Read(replacement)
		st.Must(t, err)
		if !followsOriginal {
			w.spread(producer.publish(100))
		}
		w.run(untilPruned)
		last := producer.publish(100)
		n.restart(nil)
		w.ready(n)
		st.Must(t, n.Store.SaveAll([]store.Item{{Header: replacement, Body: body, Age: retention, Old: true}}, n.env.Now())[0])
		reader = stream.Follow(n.Store, reader.Cursor())
		var told, done bool
		w.until(2*time.Minute, "the reader has the last block", func() bool {
			for _, e := range events(reader) {
				told = told || slices.Contains(e.Hashes, original.Hash)
				done = done || e.Header != nil && e.Header.SameBlock(last)
				if isGap(e) {
					reader = stream.Follow(n.Store, stream.Cursor{e.Mark})
				}
			}
			return done
		})
		if !told {
			t.Errorf("no conflict names the confirmed original, which the next block follows: %v", followsOriginal)
		}
	}
}
