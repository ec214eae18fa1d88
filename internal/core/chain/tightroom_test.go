package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestAnAgeThatIsNotBelievedStillCountsAsDowntime(t *testing.T) {
	t.Parallel()
	const age = 3 * window
	w := newWorld(t, 4, 1)
	n, body := w.nodes[1], w.body(100)
	h := w.sign(0, 1, ident.Hash{}, body)
	entries := []wire.Entry{{Header: *h, AgeMs: uint32(age.Milliseconds())}}
	n.receive(w.nodes[2], &wire.Headers{Producer: wire.ProducerOf(h.Producer), Entries: entries})
	if err := w.nodes[2].Store.Save(h, body, age, w.clock.Now()); err != nil {
		t.Fatal(err)
	}
	w.until(5*time.Second, "it has the block", func() bool { return n.holds(h) })
	saved, _ := n.Store.Age(h, n.env.Now())
	if down := n.Store.Downtime(h); saved > time.Minute || saved+down < age {
		t.Errorf("it is saved with the age %v and the downtime %v", saved, down)
	}
}

func TestAStandbyThatStartsAfterPeersHavePrunedItsLastBlockGoesOnPruning(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	last := primary.publish(100)
	w.spread(last)
	standby.kill()
	w.run(window + grace + time.Minute)
	standby.restart(nil)
	w.ready(standby)
	w.run(time.Second)
	w.spread(primary.publish(100))
	w.until(window+grace+time.Minute, "the standby prunes the old block", func() bool { return !standby.holds(last) })
}

func TestAReplacementAfterALostDiskStaysWhileItIsPending(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	w.deferBad()
	n.submit(chain.Request{Label: "bad", Body: w.body(100)})
	next := n.submit(chain.Request{Body: w.body(100)})
	w.run(time.Second)
	w.spread(next.Header)
	n.restart(memfs.New())
	w.ready(n)
	w.run(time.Minute)
	replacement := n.submit(chain.Request{Seq: 1, Label: "bad", Body: w.body(100), Replace: true})
	if replacement.Err != nil {
		t.Fatal(replacement.Err)
	}
	w.run(window + grace + time.Minute)
	if !n.holds(replacement.Header) {
		t.Error("the only copy has been pruned")
	}
}
