package chain_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// deepArchive returns a world in which node 1 alone keeps node 0's first blocks, of 1 MiB each.
func deepArchive(t *testing.T, producers, blocks int) (w *world, reader *node, old []*block.Header) {
	w = newWorld(t, 5, producers)
	if err := w.nodes[1].Store.Consumers.Create("archive", nil); err != nil {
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
	longtest.Only(t)
	t.Parallel()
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
	longtest.Only(t)
	t.Parallel()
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
	longtest.Only(t)
	t.Parallel()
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

// consume reads a stream, acknowledges that as the consumer "app", and lets a second pass.
func (n *node) consume(f *stream.Follower) {
	events(f)
	if err := n.Store.Consumers.Ack("app", f.Cursor()); err != nil {
		n.world.t.Fatal(err)
	}
	n.world.run(time.Second)
}

// Nothing says when the client of a stream without bodies has read them, unless it is a consumer.
func TestAStreamThatWaitsForRoomIsNamed(t *testing.T) {
	t.Parallel()
	w, n, old := deepArchive(t, 1, 12)
	if err := n.Store.Consumers.Create("app", nil); err != nil {
		t.Fatal(err)
	}
	n.disk.SetCapacity(8 << 20)
	app, f := stream.Follow(n.Store, nil), stream.Follow(n.Store, nil)
	for range 120 {
		events(f)
		n.consume(app)
	}
	if told := old[:f.Cursor()[0].Seq]; !n.holds(told...) {
		t.Errorf("some of the %d blocks that the stream has announced are gone", len(told))
	}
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
	t.Parallel()
	_, n, _ := deepArchive(t, 1, 12)
	if err := n.Store.Consumers.Create("app", nil); err != nil {
		t.Fatal(err)
	}
	n.disk.SetCapacity(8 << 20)
	f := stream.Follow(n.Store, nil)
	for range 120 {
		n.consume(f)
	}
	if f.Cursor()[0].Seq < 12 {
		t.Errorf("it has read only %d of 12 blocks", f.Cursor()[0].Seq)
	}
}

func TestAStreamWithBodiesReadsAnArchiveOnATightDiskWithoutPauses(t *testing.T) {
	t.Parallel()
	w, n, _ := deepArchive(t, 1, 12)
	n.disk.SetCapacity(8 << 20)
	f := stream.Follow(n.Store, nil)
	w.until(2*time.Minute, "the stream has the last block", func() bool {
		e, _, err := f.NextBody()
		return err == nil && e.Kind == stream.Block && e.Seq == 12
	})
}

func TestAClientThatReadsEachBodyItselfGetsAnArchiveOnATightDiskWithoutPauses(t *testing.T) {
	t.Parallel()
	w, n, _ := deepArchive(t, 1, 12)
	n.disk.SetCapacity(8 << 20)
	f := stream.Follow(n.Store, nil)
	w.until(2*time.Minute, "the stream has the last block", func() (done bool) {
		for _, e := range events(f) {
			if e.Kind != stream.Block {
				continue
			}
			body, err := n.Store.NewReader(e.Header)
			if w.run(3 * time.Second); err == nil { // in which the block must stay
				_, err = io.Copy(io.Discard, body)
			}
			if err != nil {
				t.Fatal(err)
			}
			done = done || e.Seq == 12
		}
		return done
	})
}

// deferFirst defers each producer's first block.
func deferFirst(h *block.Header) judge.Verdict {
	if h.Seq == 1 {
		return judge.NotYet
	}
	return judge.Accept
}

// abandonStream has a stream ask for the first block, and read no more.
func (n *node) abandonStream() {
	events(stream.Follow(n.Store, nil))
	n.world.run(time.Minute)
}

func (n *node) followAfter(h *block.Header) *stream.Follower {
	return stream.Follow(n.Store, stream.Cursor{{Position: store.Position{Producer: h.Producer, Seq: h.Seq, Hash: h.Hash}}})
}

// laterStreams each begin after an expired block that their node cannot take. Each calls before on that node, and then opens its stream.
var laterStreams = map[string]func(t *testing.T, before func(*node)){
	"gap": func(t *testing.T, before func(*node)) {
		w, n, archive := archiveWorld(t, 5, 1, 2)
		if err := archive.Store.Consumers.Create("archive", nil); err != nil {
			t.Fatal(err)
		}
		n.Validate = deferFirst
		before(n)
		f := n.followAfter(archive.Store.Headers(w.nodes[0].key, 2)[0])
		w.until(15*time.Minute, "the later stream has its gap", func() bool { return slices.ContainsFunc(events(f), isGap) })
	},
	"blocks": func(t *testing.T, before func(*node)) {
		w, n, _ := deepArchive(t, 1, 0)
		old := []*block.Header{w.nodes[0].publish(9 << 20)}
		for range 11 {
			old = append(old, w.nodes[0].publish(1<<20))
		}
		w.spread(old...)
		w.run(window + grace + time.Minute)
		n.disk.SetCapacity(8 << 20)
		before(n)
		f := n.followAfter(old[9])
		w.until(15*time.Minute, "the later stream has its blocks", func() bool {
			events(f)
			return f.Cursor()[0].Seq == 12
		})
	},
}

func TestAStreamBeginsAfterAnExpiredBlockThatItsNodeCannotTake(t *testing.T) {
	t.Parallel()
	for name, read := range laterStreams {
		t.Run(name, func(t *testing.T) { read(t, func(*node) {}) })
	}
}

func TestAnAbandonedStreamDoesNotHoldUpOneFromALaterPosition(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, read := range laterStreams {
		t.Run(name, func(t *testing.T) {
			read(t, (*node).abandonStream)
		})
	}
}

func TestAWaitingStreamDoesNotHoldUpOneFromALaterPosition(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, read := range laterStreams {
		t.Run(name, func(t *testing.T) {
			read(t, func(n *node) {
				f := stream.Follow(n.Store, nil)
				var poll func()
				poll = func() {
					events(f)
					n.world.clock.After(time.Second, poll)
				}
				poll()
				n.world.run(time.Minute)
			})
		})
	}
}

func TestASearchEndsWithItsStream(t *testing.T) {
	t.Parallel()
	w, n, _ := archiveWorld(t, 5, 1, 2, 3, 4)
	n.Validate = deferFirst
	f := stream.Follow(n.Store, nil)
	changed := n.Store.Changed()
	events(f)
	for range 180 {
		select {
		case <-changed: // a real stream asks only when it is woken
			changed = n.Store.Changed()
			events(f)
		default:
		}
		if w.run(time.Second); len(n.Store.Leases.Wanted()) != 1 {
			t.Fatal("the search has ended while its stream waits")
		}
	}
	if w.run(time.Minute + time.Second); n.Store.Leases.Wanted() != nil {
		t.Errorf("the node still seeks %v", n.Store.Leases.Wanted())
	}
}

func TestAnArchiveIsFetchedOnlyALittleAheadOfARejectedBlock(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	_, n, old := deepArchive(t, 1, 50)
	n.Validate = deferFirst
	n.abandonStream()
	if held := n.Store.Count(old[0].Producer); held > 8 {
		t.Errorf("it has fetched %d blocks for a stream that reads no more", held)
	}
}

func TestBlocksBelowACheckpointAreFetchedOnlyALittleAheadOfAStream(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	n.kill()
	var last *block.Header
	for range 50 {
		last = w.nodes[0].publish(1 << 20)
	}
	n.checkpoint = []store.Position{{Producer: last.Producer, Seq: last.Seq, Hash: last.Hash}}
	n.restart(memfs.New())
	w.ready(n)
	n.sync = 200 * time.Millisecond
	n.abandonStream()
	if held := n.Store.Count(last.Producer); held > 8 {
		t.Errorf("it has fetched %d blocks for a stream that reads no more", held)
	}
}
