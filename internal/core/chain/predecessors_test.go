package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestReplicasAtACheckpointFetchPendingPredecessors(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) { wantPredecessorsSaved(t, newWorld(t, 5, 1), restart) })
		t.Run(name+" behind a sentry", func(t *testing.T) {
			w := sharedSentryWorld(t, 1, 0)
			wantPredecessorsSaved(t, w, restart)
		})
	}
}

// wantPredecessorsSaved has every replica begin at a checkpoint that names a pending block, and publishes the next.
func wantPredecessorsSaved(t *testing.T, w *world, restart bool) {
	producer, replicas := w.nodes[0], w.nodes[1:4]
	for _, n := range w.nodes[1:] {
		n.kill()
	}
	var pending []*block.Header
	for range 3 {
		pending = append(pending, producer.answer(w.body(100), 0).Header)
	}
	for _, n := range replicas {
		n.checkpoint = []store.Position{idOf(pending[2])}
		n.restart(memfs.New())
	}
	w.ready(w.nodes[:4]...)
	for _, n := range replicas {
		if n.holds(pending[0]) {
			t.Fatalf("node %d has not begun at its checkpoint", n.index)
		}
	}
	if restart {
		producer.restart(nil)
		w.ready(producer)
	}
	next := producer.answer(w.body(100), 0)
	w.until(10*time.Second, "the next block is confirmed", func() bool { return next.Confirmed })
	for _, n := range replicas {
		for _, h := range pending {
			if !n.holds(h) {
				t.Errorf("node %d has confirmed block %d without block %d", n.index, next.Header.Seq, h.Seq)
			}
		}
	}
}

// The replicas hold another version of the predecessor, so they have no hole to keep them from vouching.
func TestAReplacementExcusesNoPredecessorBelowIt(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			n, body := w.nodes[0], w.body(100)
			w.deferBad()
			n.alter = mute
			first, replaced, last := n.publishBad(), n.publishBad(), n.answer(w.body(100), 3)
			n.replace(2)
			sibling := w.sign(0, 1, ident.Hash{}, body)
			w.nodes[1].push(sibling, body)
			n.alter = nil
			w.spread(sibling, last.Header)
			if w.run(5 * time.Second); last.Confirmed {
				t.Fatal("block 3 is confirmed with no copy of block 1")
			}
			for _, replica := range w.nodes[1:] {
				replica.Validate = func(h *block.Header) judge.Verdict {
					if h.SameBlock(first.Header) {
						return judge.Accept
					}
					return deferLabel("bad")(h)
				}
			}
			if w.confirm(last); replaced.Confirmed {
				t.Error("the replaced block is confirmed with no copy")
			}
		})
	}
}
