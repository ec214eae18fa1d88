package chain_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// See journal/bugs/damaged-memories-need-force-ready.md.
func TestANetworkStartsThoughEveryMemoryOfPeersIsDamaged(t *testing.T) {
	knownbug.Expect(t, "the nodes are ready")
	w := newWorld(t, 4, 1)
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range w.nodes {
		n.restart(memfs.New())
		n.PeersLost = true
	}
	w.ready(w.nodes...)
}
