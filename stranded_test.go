package larkcast_test

import (
	"context"
	"path/filepath"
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
