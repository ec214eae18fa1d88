package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestAJoinerGivesAGapForAnExpiredKeyThatIsRetiredAtAWrongBlock(t *testing.T) {
	t.Parallel()
	for name, retire := range map[string]func(last *block.Header) network.Retired{
		"rightly": func(h *block.Header) network.Retired { return network.Retired{Key: h.Producer, Seq: 4, Hash: h.Hash} },
		"wrong hash": func(h *block.Header) network.Retired {
			return network.Retired{Key: h.Producer, Seq: 4, Hash: ident.Hash{1}}
		},
		"too low": func(h *block.Header) network.Retired { return network.Retired{Key: h.Producer, Seq: 3, Hash: h.Prev} },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 1)
			entry, n := retire(w.history(1, 4, 100)[3]), w.nodes[5]
			w.setNetwork(w.nodes, func(n *network.Network) { n.Producers, n.Retired = nil, []network.Retired{entry} })
			w.run(window + grace + time.Minute)
			n.restart(memfs.New())
			w.ready(n)
			f := stream.Follow(n.Store, nil)
			var got []stream.Event
			w.until(time.Minute, "the stream ends with a gap", func() bool {
				got = append(got, events(f)...)
				return slices.ContainsFunc(got, isGap)
			})
			if gap := got[0]; gap.Seq != 1 || gap.Last < entry.Seq {
				t.Errorf("the gap is from %d to %d", gap.Seq, gap.Last)
			}
		})
	}
}
