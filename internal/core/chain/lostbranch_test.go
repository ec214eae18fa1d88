package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// readAboveACheckpoint restarts a node at a checkpoint, and has a reader resume there. It returns how often each block comes in 20 minutes.
func (n *node) readAboveACheckpoint(at *block.Header, left stream.Cursor) map[ident.Hash]int {
	n.restartAtCheckpoint(at)
	return n.readFor20Minutes(left)
}

func (n *node) restartAtCheckpoint(at *block.Header) {
	n.checkpoint = []store.Position{{Producer: at.Producer, Seq: at.Seq, Hash: at.Hash}}
	n.restart(memfs.New())
}

func (n *node) readFor20Minutes(left stream.Cursor) map[ident.Hash]int {
	w, got := n.world, map[ident.Hash]int{}
	reader := stream.Follow(n.Store, left)
	reader.ShareWaits(stream.NewWaits(n.env.Now, n.Ready))
	for end := w.clock.Now() + 20*time.Minute; w.clock.Now() < end; w.run(20 * time.Millisecond) {
		for _, e := range events(reader) {
			if e.Kind.HasBlock() {
				got[e.Header.Hash]++
			}
		}
	}
	return got
}

// The reader took other blocks 33 to 80, so its nearest anchors are at 32 and 64.
func TestAReaderWhoseBranchIsLostGetsTheOtherFromBelowItsNodesCheckpoint(t *testing.T) {
	t.Parallel()
	for _, checkpoint := range []int{40, 36} {
		t.Run(fmt.Sprint(checkpoint), func(t *testing.T) {
			w := newWorld(t, 5, 1)
			producer := w.nodes[0]
			w.history(1, 32, 100)
			w.isolate(0)
			for seq := uint64(33); seq <= 80; seq++ {
				producer.answer(w.body(100), seq)
			}
			_, left := resume(t, producer, nil)
			producer.restart(memfs.New())
			w.isolate()
			w.ready(w.nodes...)
			other := w.history(1, 8, 100)
			got := w.nodes[4].readAboveACheckpoint(other[checkpoint-33], left)
			for _, h := range other {
				if got[h.Hash] != 1 || len(got) != len(other) {
					t.Errorf("%s came %d times, among %d blocks", describe(h), got[h.Hash], len(got))
				}
			}
		})
	}
}

func TestAReaderFarAboveItsNodesCheckpointGetsNoRepeats(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	blocks := w.history(1, 80, 100)
	_, left := resume(t, w.nodes[0], nil)
	if got := w.nodes[4].readAboveACheckpoint(blocks[39], left); len(got) > 0 {
		t.Errorf("%d blocks came again", len(got))
	}
}

// The reader's anchors are at 64 and 128, and the node has nothing between its old blocks and its checkpoint.
func TestBlocksBelowALaterCheckpointAreNotRepeated(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	w.history(1, 100, 100)
	n.kill()
	var later []*block.Header
	for range 90 {
		later = append(later, w.nodes[0].publish(100))
	}
	_, left := resume(t, w.nodes[0], nil)
	n.restartAt(nil, positionOf(later[84]))
	fetched := false
	n.env.After(time.Minute, func() { fetched = n.holds(later[:28]...) && !n.holds(later[28]) && n.holds(later[85:]...) })
	if got := n.readFor20Minutes(left); len(got) > 0 || !fetched {
		t.Errorf("%d blocks came again; the node has fetched just those up to the anchor: %v", len(got), fetched)
	}
}
