package larkcast_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// paritySpy counts the requests to sign parity.
type paritySpy struct {
	crypto.Signer
	asked atomic.Int32
	old   bool // it knows no header of version 3
}

func (s *paritySpy) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if bytes.HasPrefix(message, []byte("larkcast parity 1")) {
		s.asked.Add(1)
	}
	if s.old && bytes.HasPrefix(message, []byte("larkcast block 3")) {
		return nil, errors.New("an unknown version")
	}
	return s.Signer.Sign(random, message, opts)
}

func TestAnOutsideSignerIsAskedForParityOnlyWithSignHintsAndUntilItRefuses(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		signHints, refuses, old bool
		askedFor                [2]bool // the first block, and the second
	}{
		"without sign_hints":      {},
		"it signs only version 2": {signHints: true, old: true},
		"with it":                 {signHints: true, askedFor: [2]bool{true, true}},
		"it refuses":              {signHints: true, refuses: true, askedFor: [2]bool{true, false}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				net := nodetest.New(t, 3)
				net.Network.HeaderVersion = block.V3
				producer, reader, key := net.Members[0], net.Members[1], net.ListProducers(1)[0]
				net.Write()
				spy := &paritySpy{Signer: key, old: c.old}
				if c.refuses {
					spy.Signer = choosySigner{key}
				}
				guard, err := larkcast.CreateGuard(filepath.Join(t.TempDir(), "guard"), spy)
				must(t, err)
				producer.Config.SignHints, producer.Config.Signers = c.signHints, []crypto.Signer{guard}
				net.StartAll()
				for i, want := range c.askedFor {
					body := nodetest.Random(1<<20 + i)
					id, err := producer.PublishDraft(nodetest.Context(t), larkcast.Draft{Producer: larkcast.Key(key.Public().(ed25519.PublicKey)), Body: body})
					must(t, err)
					time.Sleep(time.Second)
					wantBody(t, reader, id, body)
					if n := countOf(reader, "drop_bad_manifest"); n > 0 {
						t.Errorf("%d proofs did not fit their header", n)
					}
					if asked := spy.asked.Swap(0); asked > 0 != want {
						t.Errorf("the signer was asked %d times for the parity of block %d", asked, id.Seq)
					}
				}
			})
		})
	}
}

// silentSigner leaves all but headers unanswered.
type silentSigner struct {
	crypto.Signer
	until <-chan struct{}
}

func (s silentSigner) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if !bytes.HasPrefix(message, []byte("larkcast block")) {
		<-s.until
	}
	return s.Signer.Sign(random, message, opts)
}

func TestASignerThatIgnoresAListStillPublishes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		m, key, d := net.Members[0], net.ListProducers(1)[0], mempool{}.draft()
		m.Config.Signers = []crypto.Signer{silentSigner{key, t.Context().Done()}}
		m.Config.SignHints = true
		net.StartAll()
		d.Producer = larkcast.Key(key.Public().(ed25519.PublicKey))
		const blocks = 10 // more than the calls that a signer may leave unanswered
		for d.Seq = 1; d.Seq <= blocks; d.Seq++ {
			_, err := m.PublishDraft(nodetest.Context(t), d)
			must(t, err)
		}
		awaitCount(t, m, "drop_list_unsigned", blocks)
	})
}

// countingSigner counts the messages that it signs.
type countingSigner struct {
	crypto.Signer
	calls *atomic.Int64
}

func (s countingSigner) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	s.calls.Add(1)
	return s.Signer.Sign(random, message, opts)
}

func TestAnOutsideSignerGetsNothingThatAHeaderCouldWaitBehind(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		m, key, d := net.Members[0], net.ListProducers(1)[0], mempool{}.draft()
		outside := countingSigner{key, new(atomic.Int64)}
		m.Config.Signers = []crypto.Signer{outside}
		net.StartAll()
		d.Producer = larkcast.Key(key.Public().(ed25519.PublicKey))
		_, err := m.PublishDraft(nodetest.Context(t), d)
		if calls := outside.calls.Load(); err != nil || calls != 1 {
			t.Errorf("it got %d messages for one block: %v", calls, err)
		}
	})
}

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
