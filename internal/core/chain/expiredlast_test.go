package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestTheRepeatOfAnExpiredLastBlockIsNotCalledWrong(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	h := w.confirm(n.offer(body, 1))
	if w.run(window + grace + 2*time.Minute); n.holds(h) {
		t.Fatal("the block has not expired")
	}
	w.confirm(n.offer(body, 1))
	n.restart(nil) // it has no record of the confirmation then
	w.ready(n)
	if err := n.answer(body, 1).Err; !errors.Is(err, chain.ErrExpired) {
		t.Errorf("the repeat got %v", err)
	}
	if err := n.answer(w.body(100), 1).Err; !errors.Is(err, chain.ErrSeq) {
		t.Errorf("other bytes got %v", err)
	}
}

func TestALastBlockThatHasExpiredAtThePeersEndsItsWait(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	n.alter = dropping(wire.TypeConfirm)
	w.spread(n.answer(body, 1).Header)
	n.kill()
	w.run(retention + 2*time.Minute)
	n.alter = nil
	n.start()
	w.ready(n)
	repeat := n.answer(body, 1)
	w.until(20*time.Second, "the repeat has expired", func() bool { return errors.Is(repeat.Err, chain.ErrExpired) })
	if len(n.Status().Stranded) != 1 {
		t.Error("the status does not name the block")
	}
}

func TestABlockOnRecordAsConfirmedIsNotPendingAfterALongStop(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	n.confirmed = map[ident.Key]store.Position{n.key: idOf(n.publish(100))}
	n.kill()
	w.run(retention + 2*time.Minute)
	n.start()
	w.ready(n)
	w.run(time.Minute)
	if s := n.Status(); s.Unconfirmed > 0 || len(s.Stranded) > 0 {
		t.Errorf("%d blocks are unconfirmed, and %d stranded", s.Unconfirmed, len(s.Stranded))
	}
}

func TestTheRepeatOfAConfirmedBlockBelowThePeersCheckpointsSucceeds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	n, body := w.nodes[0], w.body(100)
	w.confirm(n.offer(body, 1))
	last := n.publish(100)
	for _, peer := range w.nodes[1:] {
		peer.restartAt(memfs.New(), idOf(last))
		w.ready(peer)
	}
	repeat := n.submit(chain.Request{Seq: 1, Body: body, Confirmed: func() bool { return true }})
	w.until(20*time.Second, "the repeat is decided", func() bool { return repeat.Confirmed || repeat.Err != nil })
	if pending := n.Status().Unconfirmed; !repeat.Confirmed || pending > 0 {
		t.Errorf("it got %v, and %d blocks are unconfirmed", repeat.Err, pending)
	}
}

func TestANewLabelIsNotConfirmedByTheReceiptsOfTheOld(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		w := newWorld(t, 5, 1)
		n, body := w.nodes[0], w.body(100)
		n.confirmed = map[ident.Key]store.Position{n.key: idOf(w.confirm(n.offer(body, 1)))}
		for _, peer := range w.nodes[1:] {
			peer.Validate = rejectBad
		}
		relabel := chain.Request{Seq: 1, Body: body, Label: "bad", Replace: true}
		n.submit(relabel)
		if restart {
			n.kill()
			n.start()
			w.ready(n)
		} else {
			n.submit(relabel)
		}
		w.run(time.Minute)
		if pending := n.Status().Unconfirmed; pending != 1 {
			t.Errorf("with restart %v, %d blocks are unconfirmed", restart, pending)
		}
	}
}
