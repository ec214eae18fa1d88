package larkcast_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

func TestPlacesThatANodeGivesAfterEveryDiskIsLostFitWhateverTheProducerDoes(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]uint64{"it goes on": 3, "it begins again": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				members := nodetest.Running(t, 2)
				producer, reader := members[0], members[1]
				producer.MustPublish([]byte("one"))
				producer.MustPublish([]byte("two"))
				checkpoint, err := producer.Checkpoint()
				must(t, err)
				for _, m := range members {
					must(t, m.Close())
					must(t, os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir)))
				}
				if reader.Config.Checkpoint = checkpoint; next > 1 {
					producer.Config.Checkpoint = checkpoint
				}
				producer.Start()
				places := placesOf(t, reader.Start())

				must(t, reader.Close())
				must(t, reader.Start().WaitReady(nodetest.Context(t)))
				consumer, err := reader.Consumer("app")
				must(t, err)
				places["consumer"] = consumer.Cursor

				must(t, producer.WaitReady(nodetest.Context(t)))
				_, err = producer.PublishDraft(nodetest.Context(t), larkcast.Draft{Seq: next, Body: []byte("next")})
				must(t, err)
				var e larkcast.Event
				for place, cursor := range places {
					s, err := reader.Follow(cursor)
					must(t, err)
					if e, err = s.Next(nodetest.Context(t)); err != nil || e.Kind != larkcast.EventBlock || e.Block.Seq != next {
						t.Fatalf("after the %s come %+v and %v", place, e, err)
					}
				}
				must(t, reader.Ack("app", e.Cursor))
				must(t, reader.Ack("app", consumer.Cursor))
				if consumer, err = reader.Consumer("app"); err != nil || consumer.Cursor != e.Cursor {
					t.Errorf("the consumer is not at the block that it has acknowledged: %v", err)
				}
			})
		})
	}
}

// placesOf returns the places at which a node has a reader begin, and makes the consumer "app".
func placesOf(t *testing.T, m *nodetest.Member) map[string]larkcast.Cursor {
	s, err := m.Follow("")
	must(t, err)
	start, err := s.Next(nodetest.Context(t))
	must(t, err)
	positions, err := larkcast.CursorFrom(s.Reached()...)
	must(t, err)
	must(t, m.WaitReady(nodetest.Context(t)))
	checkpoint, err := m.Checkpoint()
	must(t, err)
	_, err = m.CreateConsumer("app", "")
	must(t, err)
	return map[string]larkcast.Cursor{"start": start.Cursor, "positions": positions, "checkpoint": checkpoint}
}

// The block that bears a checkpoint out is saved a moment before the history's new beginning is.
func TestAStreamThatOpensJustAfterTheFirstBlockSinceEveryDiskWasLostGetsNoGap(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		producer, reader := members[0], members[1]
		last := producer.MustPublish([]byte("one"))
		checkpoint, err := producer.Checkpoint()
		must(t, err)
		for _, m := range members {
			must(t, m.Close())
			must(t, os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir)))
			m.Config.Checkpoint = checkpoint
		}
		producer.Start()
		placesOf(t, reader.Start()) // waits until the search for a header has ended
		must(t, producer.WaitReady(nodetest.Context(t)))
		_, err = producer.Publish(nodetest.Context(t), 2, []byte("two"))
		must(t, err)

		s, err := reader.Follow("")
		must(t, err)
		if start, err := s.Next(nodetest.Context(t)); err != nil || !slices.Contains(start.Positions, last) {
			t.Errorf("the stream starts at %v: %v", start.Positions, err)
		}
		if e, err := s.Next(nodetest.Context(t)); err != nil || e.Block.Seq != 2 {
			t.Errorf("then comes block %d: %v", e.Block.Seq, err)
		}
	})
}

func TestABlockComesToAPositionThatAReadyNodeDoesNotReach(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, ctx := nodetest.New(t, 2), nodetest.Context(t)
		m, peer := net.Members[0], net.Members[1]
		private := net.ListProducers(1)[0]
		// Without its anchors, the reader's mark says nothing of block 1.
		mark := position.Thin(storetest.Taken(net.Network.Name, storetest.Chain(ident.KeyOf(private), 5)...), 0)[0]
		id := larkcast.BlockID(mark.Position)
		other := storetest.Block(id.Producer, 1, ident.Hash{}, []byte("of another branch"))
		other.Header.Sig = suite.Real().Sign(private, other.Header.Signed(net.Network.Name))
		for _, member := range net.Members {
			disk, err := vfs.Dir(filepath.Join(member.Config.DataDir, datadir.StoreDir))
			must(t, err)
			s := storetest.Open(t, disk)
			storetest.Save(t, s, 0, other)
			must(t, s.Close())
		}
		net.StartAll()
		must(t, m.WaitReady(ctx))
		resume := func() *larkcast.BlockStream {
			blocks, err := m.ResumeFrom([]larkcast.Position{{BlockID: id, Lineage: mark.Lineage()}})
			must(t, err)
			return blocks
		}
		expectSilence := func(blocks *larkcast.BlockStream) {
			t.Helper()
			brief, stop := context.WithTimeout(ctx, 100*time.Millisecond)
			defer stop()
			_, err := blocks.Next(brief)
			wantError(t, err, context.DeadlineExceeded)
		}
		expectSilence(resume()) // the blocks may be on their way

		must(t, m.Close())
		must(t, peer.Close())
		wantError(t, m.Start().Ready(), larkcast.ErrNotReady)
		var clock atomic.Int64
		m.TimeWaitsBy(func() time.Duration { return time.Duration(clock.Load()) })
		blocks := resume()
		expectSilence(blocks)
		clock.Store(int64(15 * time.Minute))
		expectSilence(blocks) // the node may be behind

		clock.Add(-1)
		peer.Start()
		must(t, m.WaitReady(ctx))
		expectSilence(blocks) // or beyond a partition
		time.AfterFunc(time.Second, func() { clock.Add(1) })
		beforePruning, stop := context.WithTimeout(ctx, 15*time.Second) // nothing else wakes the stream
		defer stop()
		for _, kind := range []larkcast.EventKind{larkcast.EventConflict, larkcast.EventSibling} {
			e, err := blocks.Next(beforePruning)
			if must(t, err); e.Kind != kind || !e.Possible && !e.Conflict.Possible {
				t.Errorf("the stream says %+v", e)
			}
		}
		expectSilence(blocks)
	})
}
