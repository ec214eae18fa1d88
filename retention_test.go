package larkcast_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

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
