package run

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

func TestAChildHoldsWhatThePlanSaysWhileTheFileLasts(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/mempool.toml")
	nodetest.Must(t, err)
	s.Nodes = 40
	p, err := plan.New(s)
	nodetest.Must(t, err)
	folder, slot, nodes := t.TempDir(), p.Slots[0], []int{1, 5, 9, 13, 17, 21, 25, 29, 33, 37}
	path, public := filepath.Join(folder, "0"+poolFileSuffix), p.Public(slot, slot.Body())
	nodetest.Must(t, os.WriteFile(path, poolFile(p, slot, nodes), 0o600))
	var pool *filePool
	for member, node := range nodes {
		pool = &filePool{poolSetup: poolSetup{folder, member, len(nodes)}}
		listed := len(slices.Collect(pool.IDs()))
		for _, tx := range public {
			var want []byte
			if p.Holds(node, &tx) {
				want, listed = tx.Bytes, listed-1
			}
			if got := pool.Get(tx.ID); !bytes.Equal(got, want) {
				t.Fatalf("node %d has %d bytes of the transaction at %d, want %d", node, len(got), tx.Offset, len(want))
			}
		}
		if listed != 0 {
			t.Errorf("node %d lists %d more transactions than it holds", node, listed)
		}
	}
	nodetest.Must(t, os.Remove(path))
	if left := slices.Collect(pool.IDs()); len(left) > 0 {
		t.Errorf("%d transactions outlast their file", len(left))
	}
}
