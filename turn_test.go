package larkcast_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// heldSigner says that it has been called, and signs once it is let go.
type heldSigner struct {
	ed25519.PrivateKey
	called, release chan struct{}
	once            sync.Once
}

func (s *heldSigner) Sign(r io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	s.once.Do(func() { close(s.called) })
	<-s.release
	return s.PrivateKey.Sign(r, message, opts)
}

// stuckKey returns a node whose first publish by a key waits for its signer, and the call that ends that.
func stuckKey(t *testing.T) (m *nodetest.Member, key larkcast.Key, release func()) {
	net := nodetest.New(t, 1)
	m = net.Members[0]
	s := &heldSigner{PrivateKey: net.ListProducers(1)[0], called: make(chan struct{}), release: make(chan struct{})}
	key, m.Config.Signers = larkcast.Key(s.Public().(ed25519.PublicKey)), []crypto.Signer{s}
	net.StartAll()
	var first sync.WaitGroup
	first.Go(func() { _, _ = m.SubmitDraft(t.Context(), larkcast.Draft{Producer: key, Body: []byte("first")}) })
	<-s.called
	release = sync.OnceFunc(func() {
		close(s.release)
		first.Wait()
	})
	t.Cleanup(release)
	return m, key, release
}

func TestADraftWhoseCallerHasGoneIsNotPublishedLater(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, key, release := stuckKey(t)
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			_, err := m.SubmitDraft(ctx, larkcast.Draft{Producer: key, Body: nodetest.Random(100)})
			cancel()
			wantError(t, err, context.DeadlineExceeded)
		}
		release()
		next, err := m.SubmitDraft(nodetest.Context(t), larkcast.Draft{Producer: key, Body: []byte("next")})
		must(t, err)
		if next.Seq != 2 {
			t.Errorf("the next block is %d", next.Seq)
		}
	})
}

func TestOneKeysFullQueueShutsOutNoOtherKey(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, key, release := stuckKey(t)
		var callers sync.WaitGroup
		defer callers.Wait()
		defer release()
		full := make(chan struct{}, 256)
		for range 256 {
			callers.Go(func() {
				if _, err := m.SubmitDraft(t.Context(), larkcast.Draft{Producer: key, Body: nodetest.Random(100)}); errors.Is(err, larkcast.ErrBusy) {
					full <- struct{}{}
				}
			})
		}
		<-full
		_, err := m.Submit(nodetest.Context(t), 1, []byte("another key"))
		must(t, err)
	})
}

func TestAPublishThatWaitsItsTurnIsRefusedWhenItsWaitIsOver(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, key, _ := stuckKey(t)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/blocks?wait=1s&producer="+key.String(), strings.NewReader("second"))
		answer := httptest.NewRecorder()
		m.Serve().ServeHTTP(answer, request)
		if answer.Code != http.StatusTooManyRequests {
			t.Errorf("got %d: %s", answer.Code, answer.Body)
		}
	})
}
