package chain_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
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
