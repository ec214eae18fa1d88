package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestANewNodeFetchesTheExpiredVersionOfANumberThatItHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer, keeper, n := w.nodes[0], w.nodes[1], w.nodes[4]
	if err := keeper.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	w.spread(producer.publish(100))
	left := stream.End(n.Store)
	first, next := producer.publish(100), producer.publish(100)
	w.run(window + grace/2)
	w.spread(producer.publish(100))
	n.restart(memfs.New())
	w.ready(n)
	replacement := w.confirm(producer.replace(first.Seq))
	w.until(time.Minute, "the new node has the replacement", func() bool { return n.Store.Has(replacement) })
	reader := stream.Follow(n.Store, left)
	var got []stream.Event
	for range 20 {
		w.run(time.Minute)
		got = append(got, events(reader)...)
	}
	if !keeper.Store.Has(first) || !slices.ContainsFunc(got, func(e stream.Event) bool { return e.Header != nil && e.Header.SameBlock(next) }) {
		t.Fatalf("the peer has pruned the block, or the stream has not passed it: %v", got)
	}
	if !slices.ContainsFunc(got, func(e stream.Event) bool { return e.Header != nil && e.Header.SameBlock(first) }) {
		t.Errorf("the confirmed block %s never comes, though a peer keeps it", describe(first))
	}
}
