package larkcast_test

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

func TestAJoinerReplaysRotatingProducersInTheOrderOfPublishing(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		want := net.Seed(slices.Repeat(net.ListProducers(7), 10), net.Members[0])
		blocks, err := net.StartAll()[1].ResumeFrom(nil)
		must(t, err)
		for height, id := range want {
			e, err := blocks.Next(nodetest.Context(t))
			if must(t, err); e.Block.BlockID != id || e.Block.Label != strconv.Itoa(height) {
				t.Fatalf("for height %d came %q", height, e.Block.Label)
			}
		}
	})
}

func TestACursorMayComeWithALineEnd(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		m.MustPublish([]byte("first"))
		cursor, err := m.Checkpoint()
		must(t, err)
		second := m.MustPublish([]byte("second"))
		blocks, err := m.Follow(" " + cursor + "\r\n")
		must(t, err)
		e, err := blocks.Next(nodetest.Context(t))
		if must(t, err); e.Block.BlockID != second {
			t.Errorf("the stream resumed with %+v", e)
		}
	})
}

func TestAJoinerGetsTheBlocksOfARemovedProducerOrAGap(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		for _, expired := range []bool{false, true} {
			net := nodetest.New(t, 2)
			peer, joiner := net.Members[0], net.Members[1]
			ids := net.Seed(slices.Repeat(net.ListProducers(1), 3), peer)
			if expired {
				disk, err := vfs.Dir(filepath.Join(peer.Config.DataDir, datadir.StoreDir))
				must(t, err)
				s := storetest.Open(t, disk)
				must(t, errors.Join(s.Prune(storetest.Retention), s.Close()))
			}
			// The joiner starts from the first list, which the peer has left behind.
			joiner.Config.NetworkFile += ".first"
			must(t, os.Rename(peer.Config.NetworkFile, joiner.Config.NetworkFile))
			net.Network.Producers = slices.DeleteFunc(net.Network.Producers, func(key larkcast.Key) bool { return key == ids[0].Producer })
			net.Write()
			net.StartAll()

			blocks, err := joiner.ResumeFrom(nil)
			must(t, err)
			for _, id := range ids {
				e, err := blocks.Next(nodetest.Context(t))
				gap, isGap := errors.AsType[*larkcast.GapError](err)
				if isGap != expired || isGap && (gap.Producer != id.Producer || gap.First != 1 || gap.Last != 3) || !isGap && e.Block.BlockID != id {
					t.Fatalf("for block %d came %+v, %v", id.Seq, e, err)
				}
			}
		}
	})
}

func TestANewNodeCatchesUpOnTheNetworksWholeRetention(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 4)
		net.Network.Retention = 24 * time.Hour
		net.Network.Limits.BlocksPerSecond = 0.005                                // so that two hours allow a tenth of the blocks
		ids := net.Seed(slices.Repeat(net.ListProducers(1), 360), net.Members[0]) // what most peers hold is exempt from the rate
		joiner := net.StartAll()[2]
		blocks, ctx := follow(t, joiner, ""), nodetest.Context(t)
		for _, id := range ids {
			e, err := blocks.Next(ctx)
			if err == nil && e.Kind == larkcast.EventStart {
				e, err = blocks.Next(ctx)
			}
			if err != nil || e.Block.BlockID != id {
				t.Fatalf("for block %d came %v %d: %v", id.Seq, e.Kind, e.Block.Seq, err)
			}
		}

		net.Network.Retention = time.Hour
		net.Write()
		wantError(t, joiner.Reload(), larkcast.ErrInvalid)
	})
}

func TestACursorOfAnotherNetworkIsNotBelieved(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, ctx := nodetest.New(t, 2), nodetest.Context(t)
		producer, follower := net.StartAll()[0], net.Members[1]
		for i := range 5 {
			producer.MustPublish([]byte{byte(i)})
		}
		foreign, err := producer.Checkpoint()
		must(t, err)
		for _, m := range net.Members {
			must(t, errors.Join(m.Close(), os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir))))
		}
		net.Network.Name = "reset"
		net.Write()
		follower.Config.Checkpoint = foreign
		net.StartAll()
		blocks := follow(t, follower, "")
		first := producer.MustPublish([]byte("one"))
		_, err = follower.Fetch(first)
		must(t, err)

		must(t, producer.Close())
		producer.Config.Checkpoint = foreign
		must(t, producer.Start().WaitReady(ctx))
		_, err = producer.Publish(ctx, larkcast.NextSeq, []byte("two"))
		wantError(t, err, larkcast.ErrNotReady)
		awaitNote(t, producer, "checkpoint_unproven", true)

		must(t, producer.Close())
		producer.Config.Checkpoint = ""
		must(t, producer.Start().WaitReady(ctx))
		if id := producer.MustPublish([]byte("two")); id.Seq != 2 {
			t.Errorf("without the checkpoint the producer signed number %d", id.Seq)
		}

		waiting, stop := context.WithCancel(ctx)
		defer stop()
		ahead := follow(t, follower, foreign)
		go func() {
			for waiting.Err() == nil {
				_, _ = ahead.Next(waiting)
			}
		}()
		expect(t, blocks, 1, []byte("one"))
		expect(t, blocks, 2, []byte("two"))
		awaitNote(t, follower, "checkpoint_unproven", true)
		awaitNote(t, follower, "position_ahead", true)
	})
}

func TestConsumersShareABoundOnPositionsOfUnknownProducers(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		place := func(producers int) larkcast.Cursor {
			positions := make([]larkcast.Position, producers)
			for i := range positions {
				binary.BigEndian.PutUint64(positions[i].Producer[:], uint64(i+1))
				positions[i].Seq, positions[i].Lineage = 5, larkcast.SkipBefore
			}
			cursor, err := larkcast.CursorFrom(positions...)
			must(t, err)
			return cursor
		}
		large := place(110_000)
		_, err := m.CreateConsumer("first", large)
		must(t, err)
		_, err = m.CreateConsumer("second", large)
		wantError(t, err, larkcast.ErrTooLarge)
		_, err = m.CreateConsumer("ordinary", place(50))
		must(t, err)
		wantError(t, m.Ack("ordinary", large), larkcast.ErrTooLarge)
		must(t, m.DeleteConsumer("first"))
		must(t, m.Ack("ordinary", large))
	})
}

// The reader took 80 blocks that are lost, and names none of the first numbers.
func TestANoteNamesTheBlocksThatAStreamHoldsBack(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 3)[0]
		m.MustPublish([]byte("news"))
		lost := storetest.Taken("", storetest.Extend(position.Position{Producer: m.Key()}, "lost", 80)...)
		blocks := follow(t, m, larkcast.Cursor(stream.Cursor(lost).String()))
		waiting, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { _, _ = blocks.Next(waiting) }()
		awaitNote(t, m, "blocks_held_back", true)
		stop()
		awaitNote(t, m, "blocks_held_back", false)
	})
}
