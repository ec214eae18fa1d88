package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/stream"
)

// A position that has settled a record is not told of it again, so a record must not be spent on a block that can still come.

func TestAHeaderThatASentryRefusesIsNotRecordedAsExpired(t *testing.T) {
	t.Parallel()
	w, n := judgedWorld(t, 5)
	sentry, body := w.nodes[1], w.body(100)
	n.sentry, n.nat = sentry, true
	n.restart(nil)
	w.ready(n)
	own := n.publishBad()
	w.run(time.Second)
	other := w.sign(0, own.Header.Seq, own.Header.Prev, body)
	other.Label = "bad"
	other.Sig = crypto.Sign(n.private, other.Signed(w.network.Name))
	sentry.push(other, body)
	w.run(30 * time.Second)
	for _, n := range w.nodes {
		if ends, _ := n.Store.ExpiredEnds(other.Producer); len(ends) > 0 {
			t.Errorf("node %d calls the new block %s expired", n.index, describe(ends[0].Header))
		}
	}
}

func TestAReaderThatLeavesBeforeASiblingWhichOnlyItsNodeKeptIsToldElsewhere(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer, keeper := w.nodes[0], w.nodes[4]
	w.history(1, 10, 100)
	_, cursor := resume(t, keeper, nil)
	if err := keeper.Store.Consumers.Create(consumerName, cursor); err != nil {
		t.Fatal(err)
	}
	taken, missed := w.confirm(producer.replace(3)), w.confirm(producer.replace(6))
	w.run(untilPruned)
	got, _ := resume(t, keeper, cursor)
	first := slices.IndexFunc(got, func(e stream.Event) bool { return e.Kind.HasBlock() })
	if first < 0 || !got[first].Header.SameBlock(taken) {
		t.Fatalf("from the node that keeps them it gets %+v", got)
	}
	if got, _ = resume(t, w.nodes[1], cursor.After(&got[first])); !slices.ContainsFunc(got, isConflictOver(missed)) {
		t.Errorf("%s is passed with %+v", describe(missed), got)
	}
}
