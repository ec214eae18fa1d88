package larkcast_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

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
