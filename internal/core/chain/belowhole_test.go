package chain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// besideALostBranch returns the place of a reader that took blocks 33 to 80 of a lost branch.
// It also returns the other branch's blocks from 33 up to a number, but for some that are lost too.
func besideALostBranch(t *testing.T, top uint64, lost ...uint64) (w *world, left stream.Cursor, other []*block.Header) {
	w = newWorld(t, 5, 1)
	producer, last := w.nodes[0], w.history(1, 32, 100)[31]
	w.isolate(0)
	for seq := uint64(33); seq <= 80; seq++ {
		producer.answer(w.body(100), seq)
	}
	_, left = resume(t, producer, nil)
	producer.kill()
	w.seed = w.nodes[1]
	for last.Seq < top {
		body := w.body(100)
		if last = w.sign(0, last.Seq+1, last.Hash, body); slices.Contains(lost, last.Seq) {
			continue
		}
		for _, n := range w.nodes[1:] {
			n.push(last, body)
		}
		other = append(other, last)
	}
	w.run(time.Minute)
	return w, left, other
}

// readToAGap has a stream read from a block on, until it meets a gap.
func (n *node) readToAGap(from *block.Header) {
	f := stream.Follow(n.Store, stream.Cursor{}.Advance(positionOf(from)))
	n.world.until(time.Minute, "it has come to the gap", func() bool { return slices.ContainsFunc(events(f), isGap) })
}

func TestAForkBelowACheckpointAndALostBlockComesToAReaderWhoseBranchIsLost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct {
		top     uint64
		lost    []uint64
		fetched bool // for another stream, beforehand
	}{
		{top: 44, lost: []uint64{35}}, {top: 44, lost: []uint64{36, 37, 38, 39}}, {top: 44, lost: []uint64{33, 36, 40}},
		{top: 44, lost: []uint64{38}, fetched: true}, {top: 90, lost: []uint64{35}}, {top: 90, lost: []uint64{50, 70}},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w, left, other := besideALostBranch(t, c.top, c.lost...)
			n := w.nodes[4]
			if n.restartAtCheckpoint(other[min(len(other)-1, 40)]); c.fetched {
				n.readToAGap(other[0])
			}
			got := n.readFor20Minutes(left)
			for _, h := range other {
				if got[h.Hash] != 1 {
					t.Errorf("%s came %d times", describe(h), got[h.Hash])
				}
			}
			if len(got) > len(other) {
				t.Errorf("%d blocks came, and the other branch has %d", len(got), len(other))
			}
		})
	}
}

func TestALostBlockBelowACheckpointRepeatsNothingOfAKeyThatNeverForked(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 5, 1)
	w.seed = w.nodes[1]
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.ready(w.nodes[1:]...)
	w.isolate(1)
	var blocks []*block.Header
	for last := new(block.Header); last.Seq < 80; blocks = append(blocks, last) {
		body := w.body(100)
		last = w.sign(0, last.Seq+1, last.Hash, body)
		for _, n := range w.nodes[1:] {
			if n.index == 1 || last.Seq != 40 {
				n.push(last, body)
			}
		}
	}
	w.run(time.Second)
	_, left := resume(t, w.nodes[1], nil)
	w.nodes[1].kill()
	w.seed = w.nodes[2]
	n := w.nodes[4]
	n.restartAtCheckpoint(blocks[59])
	n.readToAGap(blocks[33])
	if got := n.readFor20Minutes(left); len(got) > 0 {
		t.Errorf("%d blocks came again", len(got))
	}
}
