package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestAStandbyThatRestartsBehindASentryBuildsOnTheConfirmedBlock(t *testing.T) {
	knownbug.Expect(t, "does not name the confirmed one")
	w, primary, _, failed, confirmed := failedOver(t, "")
	third := w.nodes[2]
	w.isolate()
	w.spread(failed.Header)
	third.sentry, third.nat = w.nodes[3], true
	third.restart(nil)
	w.ready(third)
	if next := w.confirm(third.submit(chain.Request{Producer: primary.key, Body: w.body(100)})); next.Prev != crypto.Sum(confirmed.Body) {
		t.Error("the next block does not name the confirmed one")
	}
}

func TestAKeyNamesItsSecondReplacementAfterALostDisk(t *testing.T) {
	knownbug.Expect(t, "does not name the last replacement")
	w, producer := judgedWorld(t, 5)
	seq := producer.publishBad().Header.Seq
	for _, n := range w.nodes {
		n.alter = withoutReceipts
	}
	w.spread(producer.replace(seq).Header)
	w.run(time.Second)
	// Only a lost or rejected replacement can be replaced, so the second is signed by hand.
	body := w.body(100)
	second := w.sign(0, seq, producer.Store.Latest(producer.key).Prev, body)
	second.Replaces = true
	second.Sig = crypto.Sign(producer.private, second.Signed(w.network.Name))
	for _, n := range w.nodes {
		n.alter = nil
		n.push(second, body)
	}
	w.run(retention + time.Minute)
	w.seed = w.nodes[1]
	producer.restart(memfs.New())
	w.ready(producer)
	if next := producer.publish(100); next.Prev != second.Hash {
		t.Error("the next block does not name the last replacement")
	}
}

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

func TestReplacingTheFirstBlockAfterAHoleAtTheBaseGivesNoFalseConflict(t *testing.T) {
	knownbug.Expect(t, "was signed once")
	w, producer := judgedWorld(t, 5)
	expired := producer.publish(100)
	f := stream.Follow(w.nodes[1].Store, nil)
	w.spread(expired)
	events(f)
	w.run(retention + time.Minute)
	producer.publishBad()
	w.spread(producer.answer(w.body(100), 0).Header)
	w.seed = w.nodes[1]
	producer.restart(memfs.New())
	w.ready(producer)
	producer.wantLost(expired.Seq + 1)
	w.spread(w.confirm(producer.replace(expired.Seq + 1)))
	for _, e := range events(f) {
		if e.Kind == stream.Conflict && e.Seq == expired.Seq {
			t.Errorf("a conflict names block %d, which was signed once", e.Seq)
		}
	}
}
