package larkcast_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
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
