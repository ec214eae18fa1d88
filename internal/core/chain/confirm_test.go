package chain_test

import (
	"testing"
	"time"
)

func TestAReplicaThatSkippedABlockDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"running": false, "down meanwhile": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 1)
			producer, replica, body := w.nodes[0], w.nodes[3], w.body(100)
			replica.kill()
			old := producer.answer(body, 1)
			if w.spread(old.Header); restart {
				producer.kill()
			}
			if w.run(window + grace + time.Minute); restart {
				producer.restart(nil)
				w.ready(producer)
				old = producer.answer(body, 1)
			}
			w.isolate(0)
			replica.restart(nil)
			w.ready(replica)
			w.isolate()
			producer.meet(replica)
			w.ready(producer)
			producer.publish(100)
			if replica.holds(old.Header) {
				t.Fatal("the replica has not skipped it")
			}
			if w.run(window + grace + time.Minute); old.Confirmed {
				t.Error("it was confirmed, though only two others ever saved it")
			}
			if n := producer.Status().Unconfirmed; n > 0 {
				t.Errorf("%d blocks are awaited past their retention", n)
			}
		})
	}
}

func TestBlocksThatWerePendingBeyondTheWindowAreConfirmedByThoseWhoSaveThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	w.isolate(0)
	first, middle := w.nodes[0].answer(w.body(100), 1), w.nodes[0].answer(w.body(100), 2)
	last := w.nodes[0].answer(w.body(100), 3)
	w.run(window + time.Minute)
	w.isolate()
	w.until(10*time.Second, "all are confirmed", func() bool { return first.Confirmed && middle.Confirmed && last.Confirmed })
}

func TestTheRepeatOfAConfirmedBlockThatPeersHavePrunedSucceeds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	if err := n.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	first := w.confirm(n.answer(body, 1))
	w.until(window+grace+2*time.Minute, "peers prune it", func() bool { return !w.nodes[1].holds(first) && !w.nodes[2].holds(first) })
	w.confirm(n.answer(body, 1))
}

func TestPendingBlocksAreCountedAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	producer := w.nodes[0]
	w.nodes[3].kill()
	for range 10 {
		producer.answer(w.body(100), 0)
	}
	producer.restart(nil)
	w.ready(producer)
	w.run(time.Second)
	if count := producer.Status().Unconfirmed; count != 10 {
		t.Errorf("%d blocks count as unconfirmed", count)
	}
}
