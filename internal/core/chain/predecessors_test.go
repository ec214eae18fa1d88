package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestReplicasAtACheckpointDoNotVouchForPredecessors(t *testing.T) {
	knownbug.Expect(t, "copies of its predecessor")
	w := newWorld(t, 5, 1)
	producer := w.nodes[0]
	w.isolate(producer.index)
	pending := producer.answer(w.body(100), 0).Header
	w.isolate(4) // the only node that would keep the whole history
	for _, n := range w.nodes[1:4] {
		n.checkpoint = []store.Position{idOf(pending)}
		n.restart(memfs.New())
	}
	w.ready(w.nodes[:4]...)
	next := producer.answer(w.body(100), 0)
	w.run(10 * time.Second)
	copies := 0
	for _, n := range w.nodes[1:] {
		if n.holds(pending) {
			copies++
		}
	}
	if next.Confirmed && copies < w.network.Confirmations {
		t.Errorf("block %d is confirmed with %d copies of its predecessor", next.Header.Seq, copies)
	}
}
