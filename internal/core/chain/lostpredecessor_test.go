package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

// wantLostBelow waits until a node calls a block of node 0's key lost, and checks that a later one is not confirmed.
func (n *node) wantLostBelow(later *chain.Progress, seq uint64) {
	w := n.world
	w.t.Helper()
	key := w.nodes[0].key
	w.until(30*time.Second, "the publish is decided", func() bool { return later.Confirmed || n.Lost(key) != nil })
	if w.run(15 * time.Second); later.Confirmed {
		w.t.Fatalf("block %d is confirmed with no copy of block %d", later.Header.Seq, seq)
	}
	if lost := n.Lost(key); lost == nil || lost.Seq != seq {
		w.t.Fatalf("want block %d lost, got %v", seq, lost)
	}
}

func TestNoBlockIsConfirmedAboveLostOnesThatAllHaveSkipped(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"their holder returns": true, "the operator does without": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6, 1)
			holder, standby := w.nodes[0], w.nodes[1]
			standby.signers = []signer.Signer{signer.Of(holder.private)}
			for _, n := range w.nodes[1:] {
				n.kill()
			}
			first, last := holder.answer(w.body(100), 1).Header, holder.answer(w.body(100), 2).Header
			holder.alter = mute
			for _, n := range w.nodes[1:] {
				n.restartAt(memfs.New(), idOf(last))
			}
			w.ready(w.nodes...)
			holder.kill()
			next := standby.submit(chain.Request{Producer: holder.key, Seq: 3, Body: w.body(100)})
			standby.wantLostBelow(next, 2)
			if returns {
				holder.alter = nil
				holder.restart(nil)
				w.until(20*time.Second, "block 3 is confirmed", func() bool { return next.Confirmed })
				w.wantCopiesWhenConfirmed(next, first)
			} else {
				standby.turn(standby.ForceReady)
				w.confirm(next)
			}
			w.confirm(standby.submit(chain.Request{Producer: holder.key, Body: w.body(100)}))
		})
	}
}

func TestNoBlockIsConfirmedAboveALostVersion(t *testing.T) {
	t.Parallel()
	for name, begin := range openOrBehindASentry {
		t.Run(name, func(t *testing.T) {
			w := begin(t)
			var body []byte
			_, lost, last := loseBesideSiblings(w, func(_ *block.Header, kept []byte) { body = kept })
			w.isolate()
			w.nodes[0].wantLostBelow(last, lost.Seq)
			w.nodes[0].answer(body, lost.Seq)
			w.wantCopiesWhenConfirmed(last, lost)
		})
	}
}

func TestALostBlockOfAnOvertakenBranchDoesNotStopItsKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, standby := w.nodes[0], w.nodes[1]
	standby.signers = []signer.Signer{signer.Of(n.private)}
	standby.restart(nil)
	w.ready(standby)
	_, lost, last := loseBesideSiblings(w, func(*block.Header, []byte) {})
	for range 3 {
		w.confirm(standby.submit(chain.Request{Producer: n.key, Body: w.body(100)}))
	}
	w.isolate()
	w.run(20 * time.Second)
	if told, ok := errors.AsType[*chain.LostError](last.Err); !ok || told.Seq != lost.Seq {
		t.Errorf("the overtaken publish stands at %+v", last)
	}
	for range 5 {
		w.confirm(n.submit(chain.Request{Body: w.body(100)}))
		w.run(5 * time.Second)
	}
}

func TestSilenceMakesNoPredecessorLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[0]
	_, lost, last := loseBesideSiblings(w, func(*block.Header, []byte) {})
	n.alter = func(m wire.Message) wire.Message {
		if list, ok := m.(*wire.List); ok && list.Hash == lost.Hash {
			return nil
		}
		return m
	}
	w.isolate()
	if w.run(time.Minute); last.Confirmed || n.Lost(n.key) != nil {
		t.Fatalf("no peer was asked, and the publish is at %+v with the loss %v", last, n.Lost(n.key))
	}
	n.alter = nil
	n.wantLostBelow(last, lost.Seq)
}

func TestManyReplacementsNeitherStopAKeyNorExcuseAPredecessor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[0]
	deferAll := func(labels ...string) {
		for _, peer := range w.nodes[1:] {
			peer.Validate = func(h *block.Header) judge.Verdict {
				return map[bool]judge.Verdict{true: judge.NotYet, false: judge.Accept}[slices.Contains(labels, h.Label)]
			}
		}
	}
	deferAll("bad", "slow")
	slow := n.submit(chain.Request{Label: "slow", Body: w.body(100)}).Header
	w.spread(w.nodes[1].branch(nil, 1)...) // so that the peers have no hole
	var last *chain.Progress
	for range 2*wire.MaxStretches + 2 {
		bad := n.publishBad().Header
		last = n.answer(w.body(100), 0)
		n.replace(bad.Seq)
	}
	if w.run(15 * time.Second); last.Confirmed {
		t.Fatal("the last block is confirmed with no copy of the first")
	}
	deferAll("bad")
	w.wantCopiesWhenConfirmed(last, slow)
	n.publish(100)
	salts := map[uint64]bool{}
	n.alter = func(m wire.Message) wire.Message {
		if confirm, ok := m.(*wire.Confirm); ok && confirm.Block == n.Store.Latest(n.key).Ref() {
			salts[confirm.Salt] = true
		}
		return m
	}
	if n.publish(100); len(salts) != 1 {
		t.Errorf("a further block took %d rounds of receipts", len(salts))
	}
}

func TestANumberThatOnlyOneAnswerHasNamedIsNotSignedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n, holder := w.nodes[0], w.nodes[1]
	w.isolate(0, 1)
	first := n.answer(w.body(100), 0).Header
	w.until(time.Second, "one peer has the block", func() bool { return holder.holds(first) })
	n.kill()
	w.run(time.Second)
	w.parted = func(a, b int) bool { return min(a, b) == holder.index }
	answered := false
	holder.alter = func(m wire.Message) wire.Message {
		if answered || m.Type() != wire.TypeHeads {
			return nil
		}
		answered = true
		return m
	}
	n.restart(memfs.New())
	w.ready(n)
	if p := n.submit(chain.Request{Body: w.body(100)}); !answered || p.Err == nil && p.Header.Seq == first.Seq {
		t.Errorf("the holder has answered: %v, and the publish got %+v", answered, p)
	}
}
