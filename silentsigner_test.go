package larkcast_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"io"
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
	net := nodetest.New(t, 2)
	m, key, d := net.Members[0], net.ListProducers(1)[0], mempool{}.draft()
	m.Config.Signers = []crypto.Signer{silentSigner{key, t.Context().Done()}}
	net.StartAll()
	d.Producer = larkcast.Key(key.Public().(ed25519.PublicKey))
	const blocks = 10 // more than the calls that a signer may leave unanswered
	for d.Seq = 1; d.Seq <= blocks; d.Seq++ {
		_, err := m.PublishDraft(nodetest.Context(t), d)
		must(t, err)
	}
	awaitCount(t, m, "drop_list_unsigned", blocks)
}
