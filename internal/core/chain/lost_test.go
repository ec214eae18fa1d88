package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// unservedHole returns a ready producer that lacks its confirmed block 1, which its peers hold and do not send.
func unservedHole(t *testing.T) (*world, *node) {
	w := newWorld(t, 5, 1)
	n := w.nodes[0]
	first := n.publish(5000)
	w.spread(first, n.publish(100))
	for _, holder := range w.nodes[1:] {
		holder.alter = mute
	}
	n.disk.Flip("0000000000000001.seg", 1000)
	n.restart(nil)
	w.ready(n)
	if _, err := n.Store.Read(first); err == nil {
		t.Fatal("the damage was not found")
	}
	return w, n
}

func TestABlockThatPeersClaimIsNotLostHoweverSlowlyTheyServe(t *testing.T) {
	t.Parallel()
	w, n := unservedHole(t)
	if w.clock.RunUntil(2*time.Minute, func() bool { return n.Lost(n.key) != nil }) {
		t.Fatal(n.Lost(n.key))
	}
	if err := n.submit(chain.Request{Seq: 1, Body: w.body(100)}).Err; !errors.Is(err, chain.ErrNotReady) {
		t.Fatalf("publishing its number gave %v", err)
	}
	for _, holder := range w.nodes[1:] {
		holder.alter = nil
	}
	w.until(time.Minute, "it comes back", func() bool { return n.Store.Head(n.key) == 2 })
}

func TestAKeyThatIsListedDuringAStartFindsItsBlocks(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 5*time.Second; wait += 330 * time.Millisecond {
		w := newWorld(t, 6, 1)
		n, all := w.nodes[0], *w.network
		w.history(1, 2, 100)
		// More keys than a node keeps reports of are unlisted at first, and its own comes last in each answer.
		for i := 100; len(all.Producers) < 24; i++ {
			if key := ident.KeyOf(keyOf(i)); key.Compare(n.key) < 0 {
				all = *network.New(all.Name, all.Beta, append(all.Producers, key), nil)
				w.setNetwork(w.nodes, func(to *network.Network) { *to = all })
				body := w.body(100)
				w.nodes[1].push(w.sign(i, 1, ident.Hash{}, body), body)
			}
		}
		w.run(10 * time.Second)
		w.nodes[5].kill() // so that the start takes 5 s
		w.setNetwork(nil, func(to *network.Network) { to.Producers = nil })
		n.restart(memfs.New())
		w.run(wait)
		w.setNetwork(w.nodes[:1], func(to *network.Network) { *to = all })
		w.ready(n)
		if p := n.submit(chain.Request{Body: w.body(100)}); p.Err != nil || p.Header.Seq != 3 {
			t.Fatalf("listed after %v, the publish gave %+v", wait, p)
		}
	}
}

// No rule without a fixed majority can close this: see journal/bugs/lost-disk-reuses-number.md.
func TestBothBlocksOfANumberThatALostDiskReusesAreDelivered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 1)
	n := w.nodes[0]
	w.isolate(0, 1, 2, 3)
	first := n.publish(100)
	w.isolate(1, 2, 3)
	n.restart(memfs.New())
	w.ready(n)
	second := n.publish(100)
	if second.Seq != first.Seq {
		t.Fatal("the number is not used again")
	}
	w.isolate()
	w.redial()
	w.wantOnEveryStream(first.Hash, second.Hash, n.publish(100).Hash)
}

func TestABlockThatPeersHoldIsNotSignedAgainWithAnotherLabel(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, body := w.nodes[0], w.body(5000)
	first := w.confirm(n.submit(chain.Request{Label: "first", Body: body}))
	w.spread(first, n.publish(100))
	w.isolate(n.index)
	n.disk.Flip("0000000000000001.seg", 1000)
	if _, err := n.Store.Read(first); err == nil {
		t.Fatal("the damage was not found")
	}
	if p := n.submit(chain.Request{Seq: 1, Label: "second", Body: body}); p.Err == nil {
		t.Errorf("it signed a second header for a confirmed number: %+v", p.Header)
	}
}

func TestABlockBetweenTwoLostOnesIsConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[0]
	w.isolate(0)
	first, between, last := n.answer(w.body(5000), 1), n.answer(w.body(100), 2), n.answer(w.body(5000), 3)
	for at, lost := range map[int64]*chain.Progress{1000: first, 9000: last} {
		n.disk.Flip("0000000000000001.seg", at)
		if _, err := n.Store.Read(lost.Header); err == nil {
			t.Fatal("the damage was not found")
		}
	}
	var prev ident.Hash
	for seq := range uint64(3) { // as a standby would
		body := w.body(100)
		h := w.sign(0, seq+1, prev, body)
		w.nodes[1].push(h, body)
		prev = h.Hash
	}
	w.run(time.Second)
	w.isolate()
	n.wantLostBelow(between, 1)
	n.replace(1)
	w.confirm(between)
}

// The sibling leaves no hole, so nothing else would tell the caller.
func TestAPendingBlockThatIsLostBesideASiblingEndsItsWait(t *testing.T) {
	t.Parallel()
	for _, peersHaveIt := range []bool{false, true} {
		w, primary, standby := sharedKey(t)
		w.isolate(primary.index)
		body := w.body(5000)
		p := primary.answer(body, 0)
		lost, sibling := p.Header, w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
		if peersHaveIt {
			w.alterAll(withoutReceipts)
			w.isolate()
			w.spread(lost, sibling)
		}
		primary.disk.Flip("0000000000000001.seg", 3000)
		if _, err := primary.Store.Read(lost); err == nil {
			t.Fatal("the damage was not found")
		}
		w.isolate()
		w.run(10 * time.Second)
		if _, named := errors.AsType[*chain.LostError](p.Err); named == peersHaveIt {
			t.Fatalf("peers have it: %v, and its wait ended with %v", peersHaveIt, p.Err)
		}
		if w.alterAll(nil); !peersHaveIt {
			p = primary.offer(body, lost.Seq)
		}
		if w.spread(lost, sibling); w.confirm(p).Ref() != lost.Ref() {
			t.Error("the block was signed again")
		}
	}
}

func TestAPollThatAsksASentryNothingMakesNoBlockLost(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < time.Second; wait += 50 * time.Millisecond {
		w, validator, sentry := sentryWorld(t)
		sentry.Validate = func(*block.Header) judge.Verdict { return judge.Reject }
		validator.late = 20 * time.Millisecond // so that no review falls on the end of the wait
		w.run(wait)
		held, next := w.body(100), w.body(100)
		first := w.sign(0, 1, ident.Hash{}, held)
		w.nodes[2].push(first, held)
		validator.push(w.sign(0, 2, first.Hash, next), next)
		for range 1000 {
			validator.receive(sentry, &wire.Hint{}) // so that it polls between its reviews too
			w.run(10 * time.Millisecond)
		}
		if validator.Lost(validator.key) != nil {
			t.Fatalf("after a wait of %v it calls a block lost that peers hold", wait)
		}
	}
}
