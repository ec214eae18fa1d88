package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestAKeyGoesOnFromItsCheckpointThoughAnotherBranchHasLostABlock(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			n := w.nodes[0]
			first := n.publish(100)
			second := n.publish(100)
			w.spread(first, second)
			n.kill()
			lost, body := w.sign(0, 2, first.Hash, w.body(100)), w.body(100)
			orphan := w.sign(0, 3, lost.Hash, body)
			w.nodes[1].push(orphan, body)
			w.spread(orphan)
			body = w.body(100)
			last := w.sign(0, 3, second.Hash, body)
			w.nodes[1].push(last, body)
			w.spread(last)
			n.restartAt(memfs.New(), positionOf(last))
			f := stream.Follow(n.Store, stream.Cursor{}.Advance(positionOf(first)))
			for range 200 { // a reader has the node fetch both versions of the checkpoint's number
				events(f)
				w.run(100 * time.Millisecond)
			}
			if !n.holds(orphan) || !n.Ready() {
				t.Fatal("the node is not ready with the other branch's block")
			}
			if lost := n.Lost(n.key); lost != nil {
				t.Fatal(lost)
			}
			if next := n.publish(100); !next.Follows(last) {
				t.Errorf("block %s does not follow the checkpoint", describe(next))
			}
		})
	}
}
