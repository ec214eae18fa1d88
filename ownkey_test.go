package larkcast_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestAGuardAroundTheNodesOwnKeyIsAsked(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.Members[0]
		private, err := datadir.Key(m.Config.DataDir)
		must(t, err)
		guard, _ := newGuard(t, private)
		elsewhere := block.Header{Producer: larkcast.Key(private.Public().(ed25519.PublicKey)), Seq: 1, Size: 1, Beta: 1}
		_, err = guard.Sign(nil, elsewhere.Signed(net.Network.Name), crypto.Hash(0))
		must(t, err)

		m.Config.Signers = []crypto.Signer{guard, private}
		twice, err := m.TryStart()
		if err == nil {
			must(t, twice.Close())
		}
		wantError(t, err, larkcast.ErrInvalid)

		m.Config.Signers = []crypto.Signer{guard}
		net.StartAll()
		_, err = m.Publish(nodetest.Context(t), 1, []byte("again"))
		wantError(t, err, larkcast.ErrSigned)
	})
}

func TestRepeatsOfAPendingPublishLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		m, ctx := members[0], nodetest.Context(t)
		must(t, members[1].Close())
		over, cancel := context.WithCancel(ctx)
		cancel()
		var first, last *larkcast.Publication
		for i := range 4200 {
			p, err := m.Submit(ctx, 1, []byte("pending"))
			must(t, err)
			if last = p; i == 0 {
				first = p
			}
		}
		wantError(t, last.Wait(over), larkcast.ErrPending)
		_, err := m.Submit(ctx, 2, []byte("next"))
		must(t, err)
		members[1].Start()
		must(t, first.Wait(ctx))
		must(t, last.Wait(ctx))
	})
}
