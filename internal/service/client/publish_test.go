package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// breaking fails its first request, before or after the node has answered it, and then calls meanwhile.
type breaking struct {
	http.RoundTripper
	arrives   bool
	meanwhile func()
}

func (b *breaking) RoundTrip(request *http.Request) (*http.Response, error) {
	if b.meanwhile == nil {
		return b.RoundTripper.RoundTrip(request)
	}
	if b.arrives {
		answer, err := b.RoundTripper.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		answer.Body.Close()
	}
	b.meanwhile()
	b.meanwhile = nil
	return nil, io.ErrUnexpectedEOF
}

func clientOf(t *testing.T, m *nodetest.Member) *Client {
	c := newClient(m.Config.DataDir, func(_ context.Context, dir string) (net.Conn, error) { return nodetest.DialFolder(t, dir) })
	t.Cleanup(c.Close)
	return c
}

func brokenOnce(t *testing.T, m *nodetest.Member, arrives bool, meanwhile func()) *Client {
	transport := clientOf(t, m).http.Transport.(*http.Transport)
	transport.DisableKeepAlives = true // the server of a test outlives its node
	return &Client{http.Client{Transport: &breaking{transport, arrives, meanwhile}}}
}

func TestARetryFindsItsOwnBlockThoughAnotherClientHasTheSameBytes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		arrives, restart bool
		want             uint64
	}{
		"lost request":          {false, false, 2},
		"lost answer":           {true, false, 1},
		"lost request, restart": {false, true, 2},
		"lost answer, restart":  {true, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
				m.Serve()
				id, err := brokenOnce(t, m, c.arrives, func() {
					_, err := clientOf(t, m).Publish(ctx, []byte("pay"), larkcast.NextSeq, time.Minute)
					must(t, err)
					if c.restart {
						must(t, m.Close())
						m.Start().Serve()
					}
				}).Publish(ctx, []byte("pay"), larkcast.NextSeq, time.Minute)
				must(t, err)
				if next := m.MustPublish([]byte("next")); id.Seq != c.want || next.Seq != 3 {
					t.Errorf("it got block %d, and the next is %d", id.Seq, next.Seq)
				}
			})
		})
	}
}

func TestARetryIsRefusedIfTheNodeHasLostWhoMadeTheBlock(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		m.Serve()
		_, err := brokenOnce(t, m, true, func() {
			must(t, m.Close())
			must(t, os.Remove(filepath.Join(m.Config.DataDir, datadir.AnswersFile)))
			m.Start().Serve()
		}).Publish(nodetest.Context(t), []byte("pay"), larkcast.NextSeq, time.Minute)
		doubt, ok := errors.AsType[*larkcast.AmbiguousError](err)
		if !ok || !errors.Is(err, larkcast.ErrAmbiguous) || doubt.Earlier != 1 || doubt.Next != 2 {
			t.Fatal(err)
		}
	})
}

func TestAPublishThatIsGivenUpCanBeTakenUpAgain(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		m.Serve()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := brokenOnce(t, m, true, cancel).Publish(ctx, []byte("pay"), larkcast.NextSeq, time.Minute)
		unknown, ok := errors.AsType[*UnknownError](err)
		if !ok || !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		again := larkcast.Draft{Body: []byte("pay"), RequestID: unknown.RequestID, Retry: true}
		id, err := clientOf(t, m).PublishDraft(nodetest.Context(t), again, time.Minute)
		if err != nil || id.Seq != 1 {
			t.Fatalf("block %d: %v", id.Seq, err)
		}
	})
}

func TestAnUnknownOutcomeIsTriedAgain(t *testing.T) {
	if !interrupted(&httpapi.Problem{Code: "unavailable"}, time.Now()) {
		t.Error("a stalled disk is taken for a refusal")
	}
}

func TestARefusalOfTheKeyDoesNotDenyAnEarlierTry(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
		m.Serve()
		other := larkcast.Key(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey))
		remove := func() { must(t, m.SetMembers(larkcast.Members{Producers: []larkcast.Key{other}})) }
		_, err := brokenOnce(t, m, true, remove).Publish(ctx, []byte("pay"), larkcast.NextSeq, time.Minute)
		unknown, ok := errors.AsType[*UnknownError](err)
		if !ok || errors.Is(err, larkcast.ErrNotListed) {
			t.Fatalf("the retry gives %v", err)
		}
		again := larkcast.Draft{Body: []byte("pay"), RequestID: unknown.RequestID, Retry: true}
		_, err = clientOf(t, m).PublishDraft(ctx, again, time.Minute)
		if _, ok := errors.AsType[*UnknownError](err); !ok {
			t.Errorf("a later retry gives %v", err)
		}
		_, err = clientOf(t, m).Publish(ctx, []byte("new"), larkcast.NextSeq, time.Minute)
		if !errors.Is(err, larkcast.ErrNotListed) {
			t.Errorf("a first try gives %v", err)
		}
	})
}

func TestABusyNodeSaysWhenToComeBackAndIsAskedAgainThen(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.Limits.BlocksPerSecond = 0.25
		net.Write()
		net.StartAll()
		m, ctx := net.Members[0], nodetest.Context(t)
		m.Serve()
		c := clientOf(t, m)
		var (
			last larkcast.BlockID
			busy *larkcast.BusyError
		)
		for busy == nil {
			id, err := c.Publish(ctx, nodetest.Random(100), larkcast.NextSeq, time.Second)
			if err == nil {
				last = id
			} else if !errors.As(err, &busy) || !errors.Is(err, larkcast.ErrBusy) {
				t.Fatal(err)
			}
		}
		began := time.Now()
		id, err := c.Publish(ctx, nodetest.Random(100), larkcast.NextSeq, time.Minute)
		if took := time.Since(began); err != nil || id.Seq != last.Seq+1 || took < busy.RetryAfter-time.Second/10 || took > 2*busy.RetryAfter {
			t.Errorf("told to wait %v after block %d, it got block %d in %v: %v", busy.RetryAfter, last.Seq, id.Seq, took, err)
		}
	})
}
