package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
)

func TestALaterConfirmationDoesNotCoverOldBlocksBelowThePeersBases(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	w.deferBad()
	rejected := n.submit(chain.Request{Label: "bad", Body: body})
	n.submit(chain.Request{Body: w.body(100)})
	w.run(window + grace + time.Minute)
	n.restart(nil)
	w.ready(n)
	n.publish(100)
	repeat := n.submit(chain.Request{Seq: 1, Label: "bad", Body: body})
	w.run(10 * time.Second)
	if repeat.Err != nil || w.holders(rejected.Header) > 0 {
		t.Fatalf("the repeat gets %v, and %d peers have the block", repeat.Err, w.holders(rejected.Header))
	}
	if repeat.Confirmed {
		t.Error("a block that no other node has is confirmed")
	}
}

func TestTheRepeatOfAnOldBlockThatACallerHeardConfirmedSucceedsAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	if err := n.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	w.confirm(n.answer(body, 1))
	n.publish(100)
	w.run(window + grace + 2*time.Minute)
	n.restart(nil)
	w.ready(n)
	w.confirm(n.submit(chain.Request{Seq: 1, Body: body, Confirmed: func() bool { return true }}))
}
