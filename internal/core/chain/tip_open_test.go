package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

func TestARepeatSucceedsThoughItsBlockWasConfirmedUnheardInAnEarlierRun(t *testing.T) {
	knownbug.Expect(t, "has a rival")
	w, _, standby, failed, confirmed := failedOver(t, "")
	w.isolate()
	w.spread(failed.Header)
	standby.restart(nil)
	w.ready(standby)
	w.confirm(standby.submit(confirmed))
}

func TestALongerBranchThatFailedDoesNotDisplaceAConfirmedBlock(t *testing.T) {
	knownbug.Expect(t, "does not descend from the confirmed one")
	w, primary, standby, failed, confirmed := failedOver(t, "")
	third := primary.answer(w.body(100), 0).Header
	w.isolate()
	w.spread(failed.Header, third)
	h := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	for h.Seq > confirmed.Seq {
		h = standby.Store.Find(primary.key, h.Seq-1, h.Prev)
	}
	if h.Hash != crypto.Sum(confirmed.Body) {
		t.Error("the next block does not descend from the confirmed one")
	}
}

func TestAFifthBranchWithTheSameBytesIsConfirmed(t *testing.T) {
	knownbug.Expect(t, "confirmed")
	w := newWorld(t, 4, 1)
	producer, empty := w.nodes[0], w.body(1)
	w.isolate(producer.index)
	producer.answer(w.body(100), 0)
	producer.answer(empty, 0)
	for branch := range byte(store.MaxVersions) {
		for _, n := range w.nodes[1:] {
			n.push(w.sign(0, 2, ident.Hash{1 + branch}, empty), empty)
		}
	}
	next := producer.answer(w.body(100), 0)
	w.run(time.Second)
	w.isolate()
	w.confirm(next)
}
