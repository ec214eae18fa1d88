package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// The only bootstrap node and one other come back empty. The holders call two seconds later.
func TestANodeThatRemembersNobodyGivesOthersTheTimeToCall(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 5)
	h := w.nodes[4].publish(100)
	w.spread(h)
	w.seedListed, w.forgetful = true, true
	empty := w.nodes[:2]
	w.isolate(0, 1)
	for _, n := range empty {
		n.kill()
	}
	w.run(time.Second) // for the datagrams that are under way
	for _, n := range empty {
		n.restart(memfs.New())
	}
	w.clock.After(2*time.Second, func() { w.isolate() })
	w.until(15*time.Second, "one is ready", func() bool { return empty[0].Ready() || empty[1].Ready() })
	if !empty[0].holds(h) || !empty[1].holds(h) {
		t.Error("it was ready without the block")
	}
}

func TestLateFirstAnswersDoNotProlongAStart(t *testing.T) {
	t.Parallel()
	w := withStrangers(t, 5, 12)
	n := w.nodes[4]
	for i, s := range w.nodes[5:] {
		s.start()
		var latest *wire.Heads
		s.alter = func(m wire.Message) wire.Message {
			if heads, ok := m.(*wire.Heads); ok {
				latest = w.headsOf(heads.Nonce, 1, 1000)
			}
			return nil
		}
		w.clock.After(time.Duration(i+1)*4*time.Second, func() { n.receive(s, latest) })
	}
	n.restart(nil)
	began := w.clock.Now()
	w.until(2*time.Minute, "the node is ready", n.Ready)
	if took := w.clock.Now() - began; took > 20*time.Second {
		t.Errorf("with nothing to catch up, the start took %v", took)
	}
}

func TestANetworkOfOneWaitsLongestForCallersOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 1, 1)
	w.seedListed = true
	n := w.nodes[0]
	if took := n.timeToReady(nil); took < 5*time.Second {
		t.Errorf("its first start took %v", took)
	}
	if took := n.timeToReady(nil); took < 3*time.Second || took > 3500*time.Millisecond {
		t.Errorf("its restart took %v", took)
	}
}

func TestANumberThatARestoredNodeSignsBeforeItsPeerCalls(t *testing.T) {
	t.Parallel()
	restore := func(t *testing.T, after time.Duration, emptied bool) (w *world, old, again *block.Header) {
		w = idleWorld(t, 2, 1)
		w.network.Confirmations = 0
		w.seedListed, w.forgetful = true, true
		first, peer := w.nodes[0], w.nodes[1]
		first.timeToReady(nil)
		backup := first.disk.Clone()
		if emptied {
			backup = memfs.New()
		}
		peer.timeToReady(nil)
		old = first.publish(100)
		w.spread(old, first.publish(100))
		w.run(after)
		w.isolate(first.index)
		first.timeToReady(backup)
		again = first.publish(100)
		w.isolate()
		w.run(5 * time.Second)
		return w, old, again
	}
	t.Run("is delivered in both versions", func(t *testing.T) {
		w, old, again := restore(t, 0, false)
		w.wantOnEveryStream(old.Hash, again.Hash, w.nodes[0].publish(100).Hash)
		if stranded := w.nodes[0].Status().Stranded; len(stranded) > 0 {
			t.Errorf("block %d is called stranded", stranded[0].Seq)
		}
	})
	t.Run("also after a lost disk", func(t *testing.T) {
		w, old, again := restore(t, 0, true)
		if again.Seq != old.Seq {
			t.Fatalf("it has signed number %d", again.Seq)
		}
		w.wantOnEveryStream(old.Hash, again.Hash, w.nodes[0].publish(100).Hash)
	})
	t.Run("is named in the status if it has left retention", func(t *testing.T) {
		w, _, again := restore(t, retention+time.Minute, false)
		for range 2 {
			if stranded := w.nodes[0].Status().Stranded; len(stranded) != 1 || !stranded[0].SameBlock(again) {
				t.Errorf("the status names %v", stranded)
			}
			w.spread(w.nodes[0].publish(100))
			w.run(time.Minute)
		}
	})
}

func TestTheOnlyBootstrapNodeNeedsThePeerThatItRemembersWithNoConfirmationsToo(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(n *node){
		"after a restart": func(n *node) { n.pause(false); n.restart(nil) },
		"after a sleep":   func(n *node) { n.pause(false) },
	} {
		t.Run(name, func(t *testing.T) {
			w := idleWorld(t, 2, 2)
			w.network.Confirmations = 0
			w.seedListed = true
			first, peer := w.nodes[0], w.nodes[1]
			first.timeToReady(nil)
			peer.timeToReady(nil)
			w.spread(peer.publish(100))
			w.run(time.Minute)
			w.isolate(first.index)
			first.pause(true)
			missed := peer.publish(100)
			w.run(5 * time.Second)
			comeBack(first)
			w.run(time.Minute)
			if first.Ready() {
				t.Fatal("it is ready behind a cut")
			}
			w.isolate()
			w.redial()
			w.until(15*time.Second, "it is ready", first.Ready)
			if !first.holds(missed) {
				t.Error("it was ready without the block")
			}
		})
	}
}

// Its folder is that of a network of one.
func TestANodeThatIsRestoredFromBeforeItsFirstPeerWaitsForCallers(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{true, false} {
		w := idleWorld(t, 2, 1)
		w.network.Confirmations = 0
		w.seedListed, w.forgetful = listed, true
		first, peer := w.nodes[0], w.nodes[1]
		first.timeToReady(nil)
		backup := first.disk.Clone()
		peer.timeToReady(nil)
		h := first.publish(100)
		w.spread(h)
		w.isolate(first.index)
		w.clock.After(2*time.Second, func() { w.isolate() }) // its peer calls again
		first.timeToReady(backup)
		if !first.holds(h) {
			t.Errorf("it is ready without its block; its own list names it: %v", listed)
		}
	}
}
