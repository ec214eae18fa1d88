package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestOnlyANewBlockWaitsForTheUplink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(2<<20)
	n.up = 100_000
	w.isolate(0)
	n.answer(body, 1)
	n.turn(func() {
		push := uplink.Run{To: n.peers[1], Class: wire.Live}
		for range 2000 {
			push.Messages = append(push.Messages, &wire.Shred{Data: body[:1000]})
		}
		n.uplink.Queue(push)
	})
	if err := n.submit(chain.Request{Body: w.body(100), Patience: time.Second}).Err; !errors.Is(err, chain.ErrWithdrawn) {
		t.Errorf("a new block gave %v", err)
	}
	if err := n.submit(chain.Request{Seq: 1, Body: body, Patience: time.Second}).Err; err != nil {
		t.Errorf("the repeat gave %v", err)
	}
}

func nextNumber(_ ident.Hash, next uint64, _ *block.Header, _ bool) (uint64, error) { return next, nil }

func TestADraftsOwnSlownessDoesNotUseUpItsPatience(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	n.signing = 2 * time.Second // which numbering takes too
	w.confirm(n.submit(chain.Request{Body: w.body(100), Patience: time.Second, Number: nextNumber}))
}

func TestADraftWhosePatienceEndsInAPauseIsToldThatTheNodeIsNotReady(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	n.signing = 8 * time.Second
	var queued chain.Progress
	n.turn(func() {
		n.Publish(chain.Request{Body: w.body(100), Number: nextNumber}, func(chain.Progress) {})
		n.Publish(chain.Request{Body: w.body(100), Patience: time.Second}, func(p chain.Progress) { queued = p })
	})
	w.run(100 * time.Millisecond)
	n.pause(true)
	w.run(5 * time.Second)
	n.pause(false)
	w.run(time.Second)
	if !errors.Is(queued.Err, chain.ErrNotReady) {
		t.Errorf("it got %v", queued.Err)
	}
}
