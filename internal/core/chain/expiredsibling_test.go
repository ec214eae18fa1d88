package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

const passedSilently = "with no conflict or gap"

func TestANewNodeTellsOfASiblingThatExpired(t *testing.T) {
	knownbug.Expect(t, passedSilently)
	wantExpiredSiblingsTold(t, 1, memfs.New())
}

func TestAReaderIsToldOfNineSiblingsThatExpired(t *testing.T) {
	knownbug.Expect(t, passedSilently)
	wantExpiredSiblingsTold(t, 9, nil)
}

func TestAReaderIsToldOfEightSiblingsThatExpired(t *testing.T) {
	t.Parallel()
	wantExpiredSiblingsTold(t, 8, nil)
}

// wantExpiredSiblingsTold lets confirmed siblings come and expire while a reader is away. Its node then restarts,
// on its own disk if none is given.
func wantExpiredSiblingsTold(t *testing.T, count uint64, disk *memfs.FS) {
	w := newWorld(t, 5, 1)
	producer, n := w.nodes[0], w.nodes[4]
	w.history(1, 24, 100)
	left := stream.End(n.Store)
	var siblings []*block.Header
	for i := range count {
		siblings = append(siblings, w.confirm(producer.replace(22-2*i)))
	}
	w.run(window + grace + 2*time.Minute)
	n.restart(disk)
	w.ready(n)
	w.spread(producer.publish(100))
	reader := stream.Follow(n.Store, left)
	got := events(reader)
	w.run(time.Minute)
	got = append(got, events(reader)...)
	for _, h := range siblings {
		if !slices.ContainsFunc(got, func(e stream.Event) bool { return e.Kind == stream.Gap || e.Seq == h.Seq }) {
			t.Errorf("the confirmed sibling %s is passed %s", describe(h), passedSilently)
		}
	}
}
