package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// See journal/bugs/damaged-memories-need-force-ready.md.
func TestANetworkStartsThoughEveryMemoryOfPeersIsDamaged(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range w.nodes {
		n.peersLost = true
		n.restart(memfs.New())
	}
	w.ready(w.nodes...)
}

func TestNodesWithDamagedMemoriesNeedTheirBootstrapNodeAndThreeOfTheirKind(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ damaged, intact []int }{
		"the bootstrap node is down":         {damaged: []int{1, 2, 3, 4}},
		"too few are up":                     {damaged: []int{0, 1, 2}},
		"the others know that most are down": {damaged: []int{0, 1}, intact: []int{2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 1)
			for _, n := range w.nodes {
				n.kill()
			}
			for _, i := range c.intact {
				w.nodes[i].restart(nil)
			}
			for _, i := range c.damaged {
				w.nodes[i].peersLost = true
				w.nodes[i].restart(memfs.New())
			}
			if w.clock.RunUntil(time.Minute, w.nodes[1].Ready) {
				t.Error("it is ready")
			}
		})
	}
}

func TestDamagedMemories_AreNoQuorumWhileEveryHolderIsDown(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "ready without its own block")
	w := newWorld(t, 9, 1)
	producer := w.nodes[0]
	own := producer.publish(100)
	w.spread(own)
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range w.nodes[:4] {
		n.peersLost = true
		n.restart(memfs.New())
	}
	if w.clock.RunUntil(time.Minute, producer.Ready) && !producer.holds(own) {
		t.Error("the producer is ready without its own block")
	}
}
