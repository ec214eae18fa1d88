package larkcast_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"io"
	"sync/atomic"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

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
