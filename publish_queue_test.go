package larkcast_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/store"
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

func TestConcurrentDraftsAndTheirRetriesMakeOneBlockEach(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const drafts, bodies = 80, 30 // so some have the same bytes, under other IDs
		net := nodetest.New(t, 1)
		net.StartAll()
		m := net.Members[0]
		submitAll := func(retry bool) (seqs [drafts]uint64) {
			var all sync.WaitGroup
			for i := range drafts {
				all.Go(func() {
					draft := larkcast.Draft{Body: fmt.Append(nil, i%bodies), RequestID: fmt.Sprint(i), Retry: retry}
					if p, err := m.SubmitDraft(nodetest.Context(t), draft); err != nil {
						t.Errorf("draft %d: %v", i, err)
					} else {
						seqs[i] = p.Seq
					}
				})
			}
			all.Wait()
			return seqs
		}
		first, taken := submitAll(false), map[uint64]bool{}
		for _, seq := range first {
			if seq > drafts || taken[seq] {
				t.Fatalf("the drafts became blocks %v", first)
			}
			taken[seq] = true
		}
		must(t, m.Close())
		net.StartAll()
		if again := submitAll(true); again != first {
			t.Errorf("the retries of blocks %v got %v", first, again)
		}
	})
}

// gated is a disk whose syncs wait for a gate to open, once it is shut.
type gated struct {
	store.FS
	shut *atomic.Bool
	open chan struct{}
}

type gatedFile struct {
	store.File
	disk gated
}

func (g gated) Append(name string) (store.File, error) {
	f, err := g.FS.Append(name)
	return gatedFile{f, g}, err
}

func (f gatedFile) Sync() error {
	if f.disk.shut.Load() {
		<-f.disk.open
	}
	return f.File.Sync()
}

func TestAForceThatFailedDoesNotTakeEffectLater(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 1).Members[0]
		shut, open := new(atomic.Bool), make(chan struct{})
		m.Config.Bootstrap = []string{nodetest.Silent(t)}
		m.WrapFS = func(disk store.FS) store.FS { return gated{disk, shut, open} }
		m.Start()

		shut.Store(true)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		err := m.ForceReady(ended)
		close(open)
		wantError(t, err, context.Canceled)

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := m.WaitReady(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("waiting for it to be ready gave %v", err)
		}
		must(t, m.ForceReady(nodetest.Context(t)))
	})
}

func TestADraftOfTheNodesOwnKeyIsAdmittedByItsZeroProducer(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, d := nodetest.Running(t, 1)[0], larkcast.Draft{Body: []byte("own")}
		nodetest.Must(t, errors.Join(m.MayPublish(d.Producer), m.Admits(d.Producer, len(d.Body))))
	})
}
