package larkcast_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/metrics"
)

// noteOn returns the text of a node's note with a code and some words, or "".
func noteOn(t *testing.T, m *nodetest.Member, code, words string) string {
	t.Helper()
	status, err := m.Status()
	must(t, err)
	for _, note := range status.Notes {
		if note.Code == code && strings.Contains(note.Text, words) {
			return note.Text
		}
	}
	return ""
}

func acceptAfter[T any](delay *atomic.Int64) func(context.Context, []T) ([]larkcast.Verdict, error) {
	return func(_ context.Context, items []T) ([]larkcast.Verdict, error) {
		time.Sleep(time.Duration(delay.Load()))
		return make([]larkcast.Verdict, len(items)), nil
	}
}

type dawdlingSigner struct {
	ed25519.PrivateKey
	delay *atomic.Int64
}

func (s dawdlingSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Duration(s.delay.Load()))
	return s.PrivateKey.Sign(random, message, options)
}

type mortalSigner struct {
	ed25519.PrivateKey
	down *atomic.Bool
}

func (s mortalSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if s.down.Load() {
		return nil, io.ErrClosedPipe
	}
	return s.PrivateKey.Sign(random, message, options)
}

func TestASignerThatFailsIsNamedUntilItSigns(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		var down, sound atomic.Bool
		net := nodetest.New(t, 1)
		keys, m := net.ListProducers(2), net.Members[0]
		m.Config.Signers = []crypto.Signer{mortalSigner{keys[0], &down}, mortalSigner{keys[1], &sound}}
		net.StartAll()
		for _, failing := range []bool{true, false} {
			down.Store(failing)
			for range 6 {
				for _, key := range keys {
					_, _ = m.SubmitDraft(t.Context(), larkcast.Draft{Producer: larkcast.Key(key[32:]), Body: nodetest.Random(100)}) // the note tells
				}
				time.Sleep(2 * time.Second)
			}
			for i, key := range keys {
				if text := noteOn(t, m, "signer_failing", larkcast.Key(key[32:]).String()); (text != "") != (failing && i == 0) {
					t.Errorf("with the first signer down: %v, the note on signer %d is %q", failing, i, text)
				}
			}
		}
	})
}

// mistakenSigner gives one key's name and another's signatures.
type mistakenSigner struct {
	ed25519.PrivateKey
	named ed25519.PrivateKey
}

func (s mistakenSigner) Public() crypto.PublicKey { return s.named.Public() }

func TestASignerWithTheWrongKeyIsNamedWhileItIsAsked(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		keys, m := net.ListProducers(2), net.Members[0]
		m.Config.Signers = []crypto.Signer{mistakenSigner{keys[1], keys[0]}}
		net.StartAll()
		fail := func(times int) {
			for range times {
				_, err := m.SubmitDraft(t.Context(), larkcast.Draft{Producer: larkcast.Key(keys[0][32:]), Body: nodetest.Random(100)})
				wantError(t, err, larkcast.ErrSigner)
				time.Sleep(2 * time.Second)
			}
		}
		fail(6)
		wantNote(t, net.Members, "signer_failing", true)
		time.Sleep(2 * time.Minute)
		wantNote(t, net.Members, "signer_failing", false)
		fail(1)
		wantNote(t, net.Members, "signer_failing", false)
	})
}

func TestASlowApplicationIsNamedWhileItIsSlow(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		var (
			delay atomic.Int64
			log   bytes.Buffer
		)
		net := nodetest.New(t, 2)
		key := net.ListProducers(1)[0]
		slow, other := net.Members[0], net.Members[1]
		slow.Config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		slow.Config.Signers = []crypto.Signer{dawdlingSigner{key, &delay}}
		slow.Config.Judges = larkcast.Judges{Blocks: acceptAfter[larkcast.Block](&delay), Votes: acceptAfter[larkcast.Vote](&delay)}
		net.StartAll()
		defer slow.Votes().Close()
		_, err := slow.Subscribe("txs", larkcast.TopicConfig{Judge: acceptAfter[larkcast.Message](&delay)})
		must(t, err)

		run := func(calls, lasting time.Duration, named bool) {
			t.Helper()
			delay.Store(int64(calls))
			for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(2 * time.Second) {
				other.MustPublish(nodetest.Random(100))
				must(t, other.Vote(nodetest.Random(10)))
				must(t, other.Post(t.Context(), "txs", nodetest.Random(10)))
				_, err := slow.SubmitDraft(t.Context(), larkcast.Draft{Producer: larkcast.Key(key[32:]), Body: nodetest.Random(100)})
				must(t, err)
			}
			for callee, code := range map[string]string{"judge of blocks": "slow_judge", "judge of votes": "slow_judge", "judge of topics": "slow_judge", "signer": "slow_signer"} {
				if text := noteOn(t, slow, code, callee); named && !strings.Contains(text, "1.10 s") || !named && text != "" {
					t.Errorf("with calls of %v, the note on the %s is %q", calls, callee, text)
				}
			}
		}
		run(5*time.Millisecond, 10*time.Second, false)
		run(1100*time.Millisecond, 30*time.Second, true)
		page := httptest.NewRecorder()
		metrics.Handler(slow.Node).ServeHTTP(page, nil)
		for _, callee := range []string{"judge_blocks", "judge_votes", "judge_topics", "signer"} {
			if _, count, found := strings.Cut(page.Body.String(), `larkcast_slow_calls_total{callee="`+callee+`"} `); !found || count[0] == '0' {
				t.Errorf("the metrics count no slow call to %s", callee)
			}
		}
		run(5*time.Millisecond, 80*time.Second, false)
		must(t, slow.Close())
		if text := log.String(); !strings.Contains(text, "note=slow_judge") || !strings.Contains(text, "note=slow_signer") {
			t.Errorf("the log does not name both:\n%s", text)
		}
	})
}

func TestEventsSayWhenABlockCameAndHowLongItTook(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		var delay atomic.Int64
		net := nodetest.New(t, 3)
		producer, reader := net.Members[0], net.Members[1]
		reader.Config.Judges.Blocks = acceptAfter[larkcast.Block](&delay)
		net.StartAll()
		open := func(m *nodetest.Member) func() larkcast.Arrival {
			stream, err := m.ResumeFrom(nil)
			must(t, err)
			return func() larkcast.Arrival {
				_, err := stream.Next(nodetest.Context(t))
				must(t, err)
				return stream.Arrival()
			}
		}
		publish := func() time.Time {
			began := time.Now()
			_, err := producer.SubmitDraft(t.Context(), larkcast.Draft{Body: nodetest.Random(5000)})
			must(t, err)
			return began
		}

		// A waiting reader finds a block as soon as the event loop does.
		live := open(reader)
		var first larkcast.Arrival
		for i := range 20 {
			judging := time.Duration(1-i%2) * 1100 * time.Millisecond
			delay.Store(int64(judging))
			began, e := publish(), live()
			if took := e.ReceivedAt.Sub(began); took < judging || e.ReceivedAt.After(time.Now()) || e.Latency == 0 || (e.Latency-took).Abs() > 20*time.Millisecond {
				t.Fatalf("block %d came after %v, and its latency is %v", i+1, took, e.Latency)
			}
			if i == 0 {
				first = e
			}
		}
		if later := open(reader)(); later != first {
			t.Fatalf("a later reader is told %v, not %v", later, first)
		}
		if own := open(producer)(); !own.ReceivedAt.IsZero() || own.Latency != 0 {
			t.Fatalf("the node's own block came at %v, after %v", own.ReceivedAt, own.Latency)
		}

		must(t, reader.Close())
		publish()
		time.Sleep(5 * time.Second)
		restarted := time.Now()
		again := open(reader.Start())
		for range 20 {
			if e := again(); !e.ReceivedAt.IsZero() || e.Latency != 0 {
				t.Fatalf("a block of the last run came at %v, after %v", e.ReceivedAt, e.Latency)
			}
		}
		if e := again(); e.ReceivedAt.Before(restarted) || e.Latency != 0 {
			t.Fatalf("a block that was caught up came at %v, after %v", e.ReceivedAt, e.Latency)
		}
	})
}

func TestANodeWhoseJudgeIsDownFailsItsProbeAndTellsReadersButPublishes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		voter, m := net.Members[0], net.Members[1]
		m.Config.Judges.Votes = func(context.Context, []larkcast.Vote) ([]larkcast.Verdict, error) { return nil, errors.New("away") }
		net.StartAll()
		api, stream := m.Serve(), m.Votes()
		nodetest.Until(t, "the probe fails for the judge", func() bool {
			_ = voter.Vote([]byte("vote")) // one that is refused is followed by another
			time.Sleep(100 * time.Millisecond)
			answer := httptest.NewRecorder()
			api.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", nil))
			return answer.Code == http.StatusServiceUnavailable && strings.Contains(answer.Body.String(), "judge of votes")
		})
		if _, missed, err := stream.Next(nodetest.Context(t)); missed == 0 {
			t.Errorf("the reader was told of no loss: %v", err)
		}
		m.MustPublish([]byte("block"))
	})
}

func TestATwinThatNoPeerAnswersIsNotHealthy(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.New(t, 3).Members
		key, err := os.ReadFile(filepath.Join(members[0].Config.DataDir, "node.key"))
		nodetest.Must(t, err)
		twin := members[2]
		nodetest.Must(t, os.WriteFile(filepath.Join(twin.Config.DataDir, "node.key"), key, 0o600))
		for _, m := range members {
			m.Start()
		}
		nodetest.Until(t, "the twin has the note", func() bool {
			s, err := twin.Status()
			return err == nil && slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool { return n.Code == "duplicate_key" })
		})
		twin.Deaf.Store(true)
		nodetest.Until(t, "it is unhealthy for that", func() bool {
			err := twin.Healthy()
			return errors.Is(err, larkcast.ErrNotReady) && strings.Contains(err.Error(), "its key")
		})
	})
}
