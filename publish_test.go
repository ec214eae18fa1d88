package larkcast_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

func follow(t *testing.T, m *nodetest.Member, after larkcast.Cursor) *larkcast.BlockStream {
	t.Helper()
	blocks, err := m.Follow(after)
	must(t, err)
	return blocks
}

// expect reads the stream's next block, and returns its cursor.
func expect(t *testing.T, blocks *larkcast.BlockStream, seq uint64, body []byte) larkcast.Cursor {
	t.Helper()
	e, err := blocks.Next(nodetest.Context(t))
	if err == nil && e.Kind == larkcast.EventStart {
		e, err = blocks.Next(nodetest.Context(t))
	}
	must(t, err)
	if b := e.Block; b.Seq != seq || b.Hash != sha256.Sum256(body) || b.Size != len(body) || !bytes.Equal(b.Body, body) {
		t.Fatalf("got a %s event for %+v, want block %d", e.Kind, b.BlockID, seq)
	}
	return e.Cursor
}

func TestBlocksOfEverySizeReachEveryNodeInOrder(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		net.Network.MaxBlockBytes = larkcast.MaxBlockSize
		net.Write()
		members := net.StartAll()
		bodies := [][]byte{{7}, nodetest.Random(1_500_000), nodetest.Random(1000), nodetest.Random(larkcast.MaxBlockSize)}
		for _, body := range bodies {
			members[1].MustPublish(body)
		}
		for _, m := range members {
			blocks := follow(t, m, "")
			for i, body := range bodies {
				expect(t, blocks, uint64(i+1), body)
			}
			status, err := m.Status()
			if must(t, err); status.Disk.SavedBlocks != 4 || status.Traffic.ReceivedBytes == 0 {
				t.Fatalf("the status is %+v", status)
			}
		}
	})
}

func TestAPublishThatCannotBeConfirmedIsPendingAndSafeToRepeat(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		a, b := members[0], members[1]
		a.Muted.Store(true)
		buffer := []byte("first")
		publication, err := a.Submit(t.Context(), 1, buffer)
		must(t, err)
		copy(buffer, "spoilt") // the buffer is the caller's again
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		wantError(t, publication.Wait(ended), larkcast.ErrPending)

		a.Muted.Store(false)
		must(t, publication.Wait(nodetest.Context(t)))
		expect(t, follow(t, b, ""), 1, []byte("first"))
		if id, err := a.Publish(nodetest.Context(t), 1, []byte("first")); err != nil || id != publication.BlockID {
			t.Fatalf("the repeat gave %+v, %v", id, err)
		}
	})
}

func TestABadPublishIsRefusedAndUsesNoNumber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Members[0].Config.DiskLimit = 100_000
		m := net.StartAll()[0]
		m.MustPublish([]byte("first"))
		for _, c := range []struct {
			seq  uint64
			body []byte
			want error
		}{
			{2, nil, larkcast.ErrInvalid},
			{2, make([]byte, larkcast.MaxBlockSize+1), larkcast.ErrTooLarge},
			{1, []byte("other"), larkcast.ErrSequence},
			{3, []byte("third"), larkcast.ErrSequence},
			{2, make([]byte, 200_000), larkcast.ErrDiskFull},
		} {
			_, err := m.Publish(nodetest.Context(t), c.seq, c.body)
			wantError(t, err, c.want)
		}
		if id := m.MustPublish([]byte("second")); id.Seq != 2 {
			t.Fatalf("the next block is %d", id.Seq)
		}
	})
}

func TestACursorResumesOnAnotherNodeAndOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		a, b := members[0], members[1]
		for _, body := range []string{"one", "two", "three"} {
			a.MustPublish([]byte(body))
		}
		cursor := expect(t, follow(t, a, ""), 1, []byte("one"))
		cursor = expect(t, follow(t, b, cursor), 2, []byte("two"))

		must(t, b.Close())
		must(t, os.RemoveAll(filepath.Join(b.Config.DataDir, datadir.StoreDir)))
		expect(t, follow(t, b.Start(), cursor), 3, []byte("three"))
	})
}

func TestACheckpointStartsANewNodeLater(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Network.Confirmations = 0
		net.Write()
		a, b := net.Members[0].Start(), net.Members[1]
		must(t, a.WaitReady(nodetest.Context(t)))
		old := a.MustPublish([]byte("old"))
		var err error
		b.Config.Checkpoint, err = a.Checkpoint()
		must(t, err)
		a.MustPublish([]byte("new"))

		blocks := follow(t, b.Start(), "")
		if e, err := blocks.Next(nodetest.Context(t)); err != nil || e.Kind != larkcast.EventStart || !slices.Equal(e.Positions, []larkcast.BlockID{old}) {
			t.Fatalf("the stream began with %+v, %v", e, err)
		}
		expect(t, blocks, 2, []byte("new"))
		must(t, b.WaitReady(nodetest.Context(t)))
		_, err = b.Fetch(old)
		wantError(t, err, larkcast.ErrExpired)
		_, err = b.Fetch(larkcast.BlockID{Producer: a.Key(), Seq: 3})
		wantError(t, err, larkcast.ErrNotFound)
	})
}

func TestACursorBeforeWhatAnyNodeKeepsEndsInAGap(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		m.MustPublish([]byte("one"))
		cursor := expect(t, follow(t, m, ""), 1, []byte("one"))
		m.MustPublish([]byte("two"))
		m.MustPublish([]byte("three"))
		var err error
		m.Config.Checkpoint, err = m.Checkpoint()
		must(t, errors.Join(err, m.Close(), os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir))))

		blocks := follow(t, m.Start(), cursor)
		must(t, m.WaitReady(nodetest.Context(t)))
		awaitNote(t, m, "checkpoint_unproven", true)
		_, err = m.Publish(nodetest.Context(t), larkcast.NextSeq, []byte("which number?"))
		wantError(t, err, larkcast.ErrNotReady)
		_, err = m.Publish(nodetest.Context(t), 4, []byte("four"))
		must(t, err)

		_, err = blocks.Next(nodetest.Context(t))
		want := larkcast.GapError{Producer: m.Key(), First: 2, Last: 3}
		gap, ok := errors.AsType[*larkcast.GapError](err)
		if !ok || gap.Producer != want.Producer || gap.First != want.First || gap.Last != want.Last || gap.Checkpoint == "" {
			t.Fatalf("got %v, want %v", err, &want)
		}
	})
}

func TestADamagedBlockIsNeverDeliveredAndComesBack(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		a, b := members[0], members[1]
		body := nodetest.Random(10_000)
		id := a.MustPublish(body)
		files, err := filepath.Glob(filepath.Join(b.Config.DataDir, datadir.StoreDir, "*"))
		must(t, err)
		for _, file := range files {
			content, err := os.ReadFile(file)
			if at := bytes.Index(content, body); err == nil && at >= 0 {
				content[at+5000] ^= 1
				must(t, os.WriteFile(file, content, 0o600))
			}
		}
		_, err = b.Fetch(id)
		wantError(t, err, larkcast.ErrUnavailable)
		expect(t, follow(t, b, ""), 1, body)
	})
}

func TestAConsumerKeepsItsPlaceAcrossARestart(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		m.MustPublish([]byte("one"))
		m.MustPublish([]byte("two"))
		consumer, err := m.CreateConsumer("indexer", "")
		must(t, err)
		must(t, m.Ack("indexer", expect(t, follow(t, m, consumer.Cursor), 1, []byte("one"))))
		must(t, m.Close())

		consumer, err = m.Start().CreateConsumer("indexer", "")
		must(t, err)
		expect(t, follow(t, m, consumer.Cursor), 2, []byte("two"))
		_, err = m.CreateConsumer("../escape", "")
		wantError(t, err, larkcast.ErrInvalid)
		must(t, m.DeleteConsumer("indexer"))
		wantError(t, m.Ack("indexer", consumer.Cursor), larkcast.ErrNotFound)
	})
}

func TestNoPublishIsConfirmedFromADeletedSegment(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		for i := range 2 {
			members := nodetest.Running(t, 2)
			a, m := members[0], members[i]
			a.MustPublish([]byte("one"))
			segments, err := filepath.Glob(filepath.Join(m.Config.DataDir, datadir.StoreDir, "*.seg"))
			must(t, errors.Join(err, os.Remove(segments[len(segments)-1])))
			seq, body := uint64(2), nodetest.Random(100)
			id, err := a.Publish(nodetest.Context(t), seq, body)
			if (err != nil) != (m == a) {
				t.Fatalf("with the segment of node %d gone, the publish gave %v", i, err)
			}
			for ctx := nodetest.Context(t); err != nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				id, err = a.Publish(ctx, seq, body)
			}
			must(t, err)
			for _, holder := range members {
				crashed := t.TempDir()
				must(t, os.CopyFS(crashed, os.DirFS(filepath.Join(holder.Config.DataDir, datadir.StoreDir))))
				disk, err := vfs.Dir(crashed)
				if must(t, err); storetest.Open(t, disk).FindBody(id.Producer, id.Seq, id.Hash) == nil {
					t.Fatalf("a crash would lose the confirmed block %d", seq)
				}
			}
		}
	})
}
