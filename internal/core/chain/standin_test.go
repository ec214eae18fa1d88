package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Every receipt that the replica gave under its old key comes again and again, through each relay.
func TestNoDelayOfReceiptsMakesAStandInCountTwice(t *testing.T) {
	t.Parallel()
	for _, varied := range []int{0, 1, 100} { // with few different bytes, salts share their samples
		for after := 2 * time.Second; after < 8*time.Second; after += 700 * time.Millisecond {
			w := besideFullDisks(t)
			producer, wiped := w.nodes[0], w.nodes[4]
			w.nodes[5].alter = fetchNothing
			var late []wire.Message
			wiped.alter = func(m wire.Message) wire.Message {
				if m.Type() == wire.TypeReceipt {
					late = append(late, m)
				}
				return m
			}
			p := producer.answer(append(w.body(varied), make([]byte, 100-varied)...), 0)
			w.run(after)
			wiped.alter = nil
			wiped.restartWithNewKey()
			for range 150 {
				for _, m := range late {
					producer.receive(w.nodes[2], m)
					producer.receive(w.nodes[3], m)
				}
				w.run(100 * time.Millisecond)
			}
			if p.Confirmed || !wiped.holds(p.Header) {
				t.Errorf("with %d varied bytes and a new key after %v, the block is confirmed: %v", varied, after, p.Confirmed)
			}
		}
	}
}

func TestStandInsKeepUpWithASteadyProducer(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	var all []*chain.Progress
	for range 120 {
		all = append(all, w.nodes[0].answer(w.body(100), 0))
		w.run(250 * time.Millisecond)
	}
	w.run(5 * time.Second)
	for _, p := range all {
		if !p.Confirmed {
			t.Fatalf("block %d is pending", p.Header.Seq)
		}
	}
}

func TestAContactThatFindsRoomCountsDuringARoundOfStandIns(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	w.nodes[4].kill()
	w.nodes[5].kill()
	p := w.nodes[0].answer(w.body(100), 0)
	if w.run(10 * time.Second); p.Confirmed {
		t.Fatal("the block is confirmed with one copy")
	}
	w.nodes[2].alter = nil
	if w.run(20 * time.Second); p.Confirmed {
		t.Fatal("the block is confirmed with two copies")
	}
	w.nodes[3].alter = nil
	w.wantCopiesWhenConfirmed(p, p.Header)
}

// oneReplicaShort has node 0 publish behind a sentry. Node 2 is the only other that runs, and may alter what it sends.
func oneReplicaShort(t *testing.T, alter func(wire.Message) wire.Message) (*world, *chain.Progress) {
	w := sharedSentryWorld(t, 1, 0)
	w.nodes[3].kill()
	w.nodes[4].kill()
	w.nodes[2].alter = alter
	return w, w.nodes[0].answer(w.body(100), 0)
}

func TestAReplicaBeyondASentryThatGetsANewKeyCountsOnce(t *testing.T) {
	t.Parallel()
	for after := time.Second; after < 5*time.Second; after += 300 * time.Millisecond {
		w, p := oneReplicaShort(t, nil)
		w.run(after)
		w.nodes[2].restartWithNewKey()
		if w.run(20 * time.Second); p.Confirmed || !w.nodes[2].holds(p.Header) {
			t.Fatalf("with a new key after %v the block is confirmed: %v", after, p.Confirmed)
		}
		w.nodes[3].restart(nil)
		w.wantCopiesWhenConfirmed(p, p.Header)
	}
}

// A caller by TCP has a new port with each connection, and so may a node behind NAT.
func TestReceipts_NewKeyAtNewAddressCountsOnce(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func() (*world, *chain.Progress){
		"beyond a sentry": func() (*world, *chain.Progress) { return oneReplicaShort(t, nil) },
		"a contact": func() (*world, *chain.Progress) {
			w := newWorld(t, 4, 1)
			w.nodes[3].kill()
			return w, w.nodes[0].answer(w.body(100), 0)
		},
	} {
		w, p := begin()
		w.run(4 * time.Second)
		w.nodes[2].ip = netip.MustParseAddr("127.0.0.9")
		w.nodes[2].restartWithNewKey()
		if w.run(20 * time.Second); p.Confirmed || !w.nodes[2].holds(p.Header) {
			t.Errorf("%s: with two copies the block is confirmed: %v", name, p.Confirmed)
		}
		w.nodes[3].restart(nil)
		w.wantCopiesWhenConfirmed(p, p.Header)
	}
}

func TestAReceiptThatASentryHoldsUpDoesNotCountAMachineTwice(t *testing.T) {
	t.Parallel()
	var late wire.Message
	w, p := oneReplicaShort(t, func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeReceipt {
			late = m
		}
		return m
	})
	w.run(4 * time.Second)
	w.nodes[2].alter = nil
	w.nodes[2].restartWithNewKey()
	w.run(10 * time.Second)
	if w.nodes[0].receive(w.nodes[1], late); p.Confirmed {
		t.Error("the block is confirmed with two copies")
	}
}

func TestStandInsConfirmABlockWhoseBytesAreAllAlike(t *testing.T) {
	t.Parallel()
	w := besideFullDisks(t)
	p := w.nodes[0].answer(make([]byte, 100), 0)
	w.wantCopiesWhenConfirmed(p, p.Header)
}

// A relay asks other contacts for each request, so each replica may answer only one.
func TestRelayedReceiptsAddUpAcrossRequests(t *testing.T) {
	t.Parallel()
	w, p := oneReplicaShort(t, nil)
	w.run(4 * time.Second)
	w.nodes[2].alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeReceipt {
			return nil
		}
		return m
	}
	w.run(4 * time.Second)
	w.nodes[3].restart(nil)
	w.wantCopiesWhenConfirmed(p, p.Header)
}

// The machine answers through one sentry under its old key, and through the other under its new one.
func TestAMachineThatTwoSentriesKnowByDifferentKeysCountsOnce(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 5, 1)
	validator, wiped, spare := w.nodes[0], w.nodes[3], w.nodes[4]
	validator.sentry, validator.secondSentry, validator.nat = w.nodes[1], w.nodes[2], true
	w.walled, w.network.Confirmations = func(a, b int) bool { return min(a, b) == 0 && max(a, b) > 2 }, 4
	w.isolate()
	for _, n := range append(w.nodes[1:5:5], validator) {
		n.start()
	}
	w.ready(w.nodes...)
	spare.kill()
	apartFrom := func(sentry int) {
		w.parted = func(a, b int) bool { return w.walled(a, b) || min(a, b) == sentry && max(a, b) == wiped.index }
	}
	apartFrom(2)
	p := validator.answer(w.body(100), 0)
	w.run(4 * time.Second)
	apartFrom(1)
	wiped.restartWithNewKey()
	if w.run(20 * time.Second); p.Confirmed || !wiped.holds(p.Header) {
		t.Fatalf("with three copies of four the block is confirmed: %v", p.Confirmed)
	}
	spare.restart(nil)
	w.confirm(p)
}

// A relay of dfdd41a6 drops the fields that it does not know.
func TestReceipts_NewKeyBeyondAReleasedRelayCountsOnce(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "confirmed with two copies")
	w := sharedSentryWorld(t, 1, 0)
	w.nodes[3].kill()
	w.nodes[4].kill()
	w.nodes[1].alter = func(m wire.Message) wire.Message {
		if r, ok := m.(*wire.Receipt); ok {
			return &wire.Receipt{Block: r.Block, Replica: r.Replica, Sample: r.Sample, Base: r.Base, Lost: r.Lost, Place: r.Place}
		}
		return m
	}
	p := w.nodes[0].answer(w.body(100), 0)
	if w.run(4 * time.Second); p.Confirmed {
		t.Fatal("the first key was enough")
	}
	w.nodes[2].ip = netip.MustParseAddr("127.0.0.9")
	w.nodes[2].restartWithNewKey()
	if w.run(20 * time.Second); p.Confirmed {
		t.Error("the block is confirmed with two copies")
	}
}
