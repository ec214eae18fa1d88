package larkcast_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// droppingSigner leaves the calls that it gets while it is silent unanswered until the test ends.
type droppingSigner struct {
	ed25519.PrivateKey
	test    context.Context
	silent  atomic.Bool
	dropped atomic.Int32
}

func (s *droppingSigner) Sign(r io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if s.silent.Load() {
		s.dropped.Add(1)
		<-s.test.Done()
	}
	return s.PrivateKey.Sign(r, message, opts)
}

func (s *droppingSigner) key() larkcast.Key { return larkcast.Key(s.Public().(ed25519.PublicKey)) }

func TestASilentSignerFailsItsOwnVotesOnlyAndOnlyWhileItIsSilent(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.Members[0]
		flaky := &droppingSigner{PrivateKey: ed25519.NewKeyFromSeed(nodetest.Random(32)), test: t.Context()}
		well := &droppingSigner{PrivateKey: ed25519.NewKeyFromSeed(nodetest.Random(32)), test: t.Context()}
		m.Config.Signers = []crypto.Signer{flaky, well}
		net.Network.Voters = append(net.Network.Voters, flaky.key(), well.key())
		net.Write()
		net.StartAll()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		batch := slices.Repeat([][]byte{[]byte("aye")}, 10)

		flaky.silent.Store(true)
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				_, err := m.VoteAs(ctx, flaky.key(), []byte("aye"))
				if !errors.Is(err, larkcast.ErrSigner) && !errors.Is(err, larkcast.ErrBusy) {
					t.Errorf("a silent signer gave %v", err)
				}
			})
		}
		for flaky.dropped.Load() < 64 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if _, err := m.VoteAs(ctx, well.key(), batch...); err != nil {
			t.Errorf("the other key: %v", err)
		}
		callers.Wait()

		before := flaky.dropped.Load()
		_, err := m.VoteAs(ctx, flaky.key(), batch...)
		wantError(t, err, larkcast.ErrSigner)
		if calls := flaky.dropped.Load() - before; calls != 1 {
			t.Errorf("a signer that is known to be silent got %d more calls", calls)
		}

		flaky.silent.Store(false)
		if accepted, err := m.VoteAs(ctx, flaky.key(), batch...); err != nil || accepted != len(batch) {
			t.Errorf("once it is back: %d votes, %v", accepted, err)
		}
	})
}
