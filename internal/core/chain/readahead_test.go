package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// deepArchive returns a world in which node 1 alone keeps node 0's first blocks, of 1 MiB each.
func deepArchive(t *testing.T, producers, blocks int) (w *world, reader *node, old []*block.Header) {
	w = newWorld(t, 5, producers)
	if err := w.nodes[1].Store.CreateConsumer("archive", nil); err != nil {
		t.Fatal(err)
	}
	for range blocks {
		old = append(old, w.nodes[0].publish(1<<20))
	}
	w.spread(old...)
	w.run(window + grace + time.Minute)
	return w, w.nodes[4], old
}

func TestAnArchiveIsFetchedOnlyALittleAheadOfAStream(t *testing.T) {
	w, n, old := deepArchive(t, 1, 50)
	f := stream.Follow(n.Store, nil)
	w.until(10*time.Second, "the stream has a block", func() bool { return len(events(f)) > 0 })
	w.run(time.Minute)
	if held := n.Store.Count(old[0].Producer); held > 25 {
		t.Errorf("it has fetched %d blocks for a stream that reads no more", held)
	}
	w.until(30*time.Second, "the stream goes on to the end", func() bool {
		events(f)
		return f.Cursor()[0].Seq == 50
	})
}

func TestAStreamOfAnArchiveLeavesRoomForLiveBlocks(t *testing.T) {
	for producers := 1; producers <= 2; producers++ {
		w, n, old := deepArchive(t, producers, 50)
		n.disk.SetCapacity(32 << 20)
		f, read := stream.Follow(n.Store, nil), 0
		for deadline := w.clock.Now() + 30*time.Minute; read < len(old); {
			for range 30 {
				for _, e := range events(f) {
					if isGap(e) {
						t.Fatalf("a gap at block %d", e.Seq)
					}
					read++
				}
				w.run(time.Second)
			}
			w.spread(w.nodes[0].publish(30_000))
			if !n.Ready() || w.clock.Now() > deadline {
				t.Fatalf("with %d producers the stream has read %d blocks, and the node is ready: %v", producers, read, n.Ready())
			}
		}
	}
}

func TestANearlyFullNodeStillFetchesOldBlocksThatFit(t *testing.T) {
	w, n, old := deepArchive(t, 1, 2)
	n.disk.SetCapacity(64 << 20)
	for range 55 {
		w.spread(w.nodes[0].publish(1 << 20))
	}
	f := stream.Follow(n.Store, nil)
	w.until(10*time.Second, "it has the old blocks", func() bool {
		events(f)
		return n.holds(old...)
	})
}

// readOnATightDisk has a consumer read and acknowledge, for two minutes, an archive that is larger than its node's disk.
func readOnATightDisk(t *testing.T) (w *world, n *node, f *stream.Follower) {
	w, n, _ = deepArchive(t, 1, 12)
	if err := n.Store.CreateConsumer("app", nil); err != nil {
		t.Fatal(err)
	}
	n.disk.SetCapacity(8 << 20)
	f = stream.Follow(n.Store, nil)
	for range 120 {
		events(f)
		if err := n.Store.Ack("app", f.Cursor()); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
	}
	return w, n, f
}

func TestAStreamThatWaitsForRoomIsNamed(t *testing.T) {
	w, n, f := readOnATightDisk(t)
	if awaited := n.Store.AwaitingRoom(); len(awaited) != 1 || awaited[0].Seq != f.Cursor()[0].Seq+1 {
		t.Fatalf("the stream stands at block %d, and these wait for room: %v", f.Cursor()[0].Seq, awaited)
	}
	n.disk.SetCapacity(-1)
	w.until(time.Minute, "the stream goes on to the end", func() bool {
		events(f)
		return f.Cursor()[0].Seq == 12
	})
	if awaited := n.Store.AwaitingRoom(); awaited != nil {
		t.Errorf("these still wait for room: %v", awaited)
	}
}

func TestAConsumerReadsAnArchiveOnATightDiskWithoutPauses(t *testing.T) {
	knownbug.Expect(t, "it has read only")
	if _, _, f := readOnATightDisk(t); f.Cursor()[0].Seq < 12 {
		t.Errorf("it has read only %d of 12 blocks", f.Cursor()[0].Seq)
	}
}
