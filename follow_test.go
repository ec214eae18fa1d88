package larkcast_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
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
