package larkcast_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// begun returns an open draft to which the pieces have been written.
func begun(t testing.TB, m *nodetest.Member, d larkcast.Draft, pieces ...[]byte) *larkcast.DraftWriter {
	t.Helper()
	w, err := m.Begin(nodetest.Context(t), d)
	nodetest.Must(t, err)
	for _, piece := range pieces {
		piece = bytes.Clone(piece)
		_, err := w.Write(piece)
		nodetest.Must(t, err)
		clear(piece)
	}
	return w
}

func sealed(t testing.TB, w *larkcast.DraftWriter) larkcast.BlockID {
	t.Helper()
	p, err := w.Seal(nodetest.Context(t))
	nodetest.Must(t, err)
	nodetest.Must(t, p.Wait(nodetest.Context(t)))
	return p.BlockID
}

func TestAStreamedBlockGetsItsNumberAtTheSeal(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		nodes := nodetest.Running(t, 2)
		w := begun(t, nodes[0], larkcast.Draft{Label: "7", Body: []byte("one ")}, []byte("two "), nil, []byte("three"))
		nodes[0].MustPublish([]byte("meanwhile"))
		id := sealed(t, w)
		w.Abandon()
		b, err := nodes[1].Fetch(id)
		if must(t, err); id.Seq != 2 || string(b.Body) != "one two three" || id.Hash != sha256.Sum256(b.Body) || b.Label != "7" {
			t.Errorf("got %+v", b)
		}
		_, err = w.Write([]byte("more"))
		wantError(t, err, larkcast.ErrInvalid)
		_, err = w.Seal(t.Context())
		wantError(t, err, larkcast.ErrInvalid)
	})
}

func TestADraftThatIsNotSealedUsesNoNumber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		for want, end := range map[error]func(*larkcast.DraftWriter, context.CancelFunc){
			larkcast.ErrInvalid: func(w *larkcast.DraftWriter, _ context.CancelFunc) { w.Abandon() },
			context.Canceled:    func(_ *larkcast.DraftWriter, cancel context.CancelFunc) { cancel() },
			larkcast.ErrTooLarge: func(w *larkcast.DraftWriter, _ context.CancelFunc) {
				_, _ = w.Write(make([]byte, larkcast.MaxBlockSize))
			},
			larkcast.ErrClosed: func(*larkcast.DraftWriter, context.CancelFunc) {
				must(t, m.Close())
				must(t, m.Start().WaitReady(nodetest.Context(t)))
			},
		} {
			ctx, cancel := context.WithCancel(t.Context())
			w, err := m.Begin(ctx, larkcast.Draft{Body: []byte("a part")})
			must(t, err)
			end(w, cancel)
			_, err = w.Seal(t.Context())
			wantError(t, err, want)
		}
		if id := m.MustPublish([]byte("whole")); id.Seq != 1 {
			t.Errorf("the first block is number %d", id.Seq)
		}
	})
}

func TestASealIsRetriedAndRefusedAsAPlainPublishIs(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, ctx, body := nodetest.Running(t, 1)[0], nodetest.Context(t), []byte("body")
		first := sealed(t, begun(t, m, larkcast.Draft{RequestID: "a"}, body))
		plain, err := m.PublishDraft(ctx, larkcast.Draft{RequestID: "a", Retry: true, Body: body})
		must(t, err)
		byID, bySeq := sealed(t, begun(t, m, larkcast.Draft{RequestID: "a", Retry: true}, body)), sealed(t, begun(t, m, larkcast.Draft{Seq: 1}, body))
		if plain != first || byID != first || bySeq != first {
			t.Errorf("the retries of %v gave %v, %v and %v", first, plain, byID, bySeq)
		}
		_, err = begun(t, m, larkcast.Draft{Seq: 3}, body).Seal(ctx)
		wantError(t, err, larkcast.ErrSequence)
		_, err = begun(t, m, larkcast.Draft{Retry: true}, body).Seal(ctx)
		wantError(t, err, larkcast.ErrAmbiguous)
		_, err = begun(t, m, larkcast.Draft{}).Seal(ctx)
		wantError(t, err, larkcast.ErrInvalid)
	})
}

func TestBeginRefusesAtOnceWhatCannotBePublished(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, ctx := nodetest.Running(t, 1)[0], nodetest.Context(t)
		_, err := m.Begin(ctx, larkcast.Draft{Producer: larkcast.Key{1}})
		wantError(t, err, larkcast.ErrNotListed)
		_, err = m.Begin(ctx, larkcast.Draft{Label: strings.Repeat("x", larkcast.MaxLabelSize+1)})
		wantError(t, err, larkcast.ErrTooLarge)
		var last *larkcast.DraftWriter
		for range 16 {
			last = begun(t, m, larkcast.Draft{})
		}
		_, err = m.Begin(ctx, larkcast.Draft{})
		wantError(t, err, larkcast.ErrBusy)
		last.Abandon()
		_, err = begun(t, m, larkcast.Draft{}).Seal(ctx) // a refused seal frees its place too
		wantError(t, err, larkcast.ErrInvalid)
		sealed(t, begun(t, m, larkcast.Draft{}, []byte("body")))
	})
}

func TestBeginKeepsItsOwnCopyOfTheSpans(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		known := []larkcast.Span{{Offset: 0, Length: 3, ID: larkcast.Hash{1}}}
		w := begun(t, nodetest.Running(t, 1)[0], larkcast.Draft{Body: []byte("one"), Known: known}, []byte("two"))
		clear(known)
		if id := sealed(t, w); id.Seq != 1 {
			t.Errorf("the block is number %d", id.Seq)
		}
	})
}

func countOf(m *nodetest.Member, name env.Counter) uint64 {
	status, _ := m.Status()
	return record.Counters(status.Events, status.Drops)[name]
}

func awaitCount(t *testing.T, m *nodetest.Member, name env.Counter, least uint64) {
	t.Helper()
	nodetest.Until(t, string(name), func() bool { return countOf(m, name) >= least })
}

func wantBody(t *testing.T, m *nodetest.Member, id larkcast.BlockID, body []byte) {
	t.Helper()
	if b, err := m.Fetch(id); err != nil || !bytes.Equal(b.Body, body) {
		t.Fatalf("block %d has other bytes: %v", id.Seq, err)
	}
}

// choosySigner signs only headers.
type choosySigner struct{ ed25519.PrivateKey }

func (s choosySigner) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if !bytes.HasPrefix(message, []byte("larkcast block")) {
		return nil, errors.New("that is no header")
	}
	return s.PrivateKey.Sign(random, message, opts)
}

func TestHintsPassAGuardAndOutliveNoAbandonedDraft(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := homeLinks(nodetest.New(t, 3))
		producer, reader, keys := net.Members[0], net.Members[1], net.ListProducers(2)
		guard, err := larkcast.CreateGuard(filepath.Join(t.TempDir(), "guard"), keys[0])
		must(t, err)
		producer.Config.SignHints = true
		producer.Config.Signers = []crypto.Signer{guard, choosySigner{keys[1]}}
		net.StartAll()
		guarded, body := larkcast.Draft{Producer: larkcast.Key(keys[0][32:])}, nodetest.Random(500_000)

		w := begun(t, producer, guarded, body[:400_000])
		awaitCount(t, reader, "hints_received", 1)
		if _, err := reader.Fetch(larkcast.BlockID{Producer: guarded.Producer, Seq: 1}); err == nil {
			t.Error("a hint was taken for a block")
		}
		_, err = w.Write(body[400_000:])
		must(t, err)
		wantBody(t, reader, sealed(t, w), body)
		if countOf(reader, "known_bytes") != 400_000 {
			t.Errorf("%d bytes came from hints", countOf(reader, "known_bytes"))
		}

		w = begun(t, producer, guarded, nodetest.Random(len(body)-1))
		awaitCount(t, reader, "hints_received", 2)
		w.Abandon()
		id := sealed(t, begun(t, producer, guarded, body[1:]))
		if wantBody(t, reader, id, body[1:]); id.Seq != 2 {
			t.Errorf("the block after 1 is number %d", id.Seq)
		}

		w = begun(t, producer, larkcast.Draft{Producer: larkcast.Key(keys[1][32:])}, body)
		awaitCount(t, producer, "drop_hint_unsigned", 1)
		wantBody(t, reader, sealed(t, w), body)
	})
}

func TestAJudgeSeesUnsealedBlocksOnlyIfItAsks(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 4)
		producer, unaware, accepting, rejecting := net.Members[0], net.Members[1], net.Members[2], net.Members[3]
		unaware.Config.JudgeBlock = func(b larkcast.Block) larkcast.Verdict {
			if b.Size == 0 {
				t.Error("a judge was shown an unsealed block")
			}
			return larkcast.Accept
		}
		for m, label := range map[*nodetest.Member]string{accepting: "7", rejecting: "8"} {
			m.Config.Judges = larkcast.Judges{Unsealed: true, Blocks: func(_ context.Context, blocks []larkcast.Block) ([]larkcast.Verdict, error) {
				verdicts := make([]larkcast.Verdict, len(blocks))
				for i, b := range blocks {
					if b.Size == 0 && b.Label != label {
						verdicts[i] = larkcast.Reject
					}
				}
				return verdicts, nil
			}}
		}
		// A node of unknown reach is served by relays alone, and those here may all refuse.
		for _, m := range net.Members {
			m.Config.Advertise = m.Config.Listen
		}
		net.StartAll()
		var body []byte
		w := begun(t, producer, larkcast.Draft{Label: "7"})
		// A hint is not repaired, so the block grows until one has reached each node.
		nodetest.Until(t, "each node has judged a hint", func() bool {
			piece := nodetest.Random(300_000)
			_, err := w.Write(piece)
			must(t, err)
			body = append(body, piece...)
			time.Sleep(time.Second)
			return countOf(accepting, "hints_received") > 0 && countOf(unaware, "drop_hint_not_accepted") > 0 && countOf(rejecting, "drop_hint_not_accepted") > 0
		})
		id := sealed(t, w)
		for _, m := range []*nodetest.Member{unaware, rejecting} {
			if wantBody(t, m, id, body); countOf(m, "hints_received") > 0 {
				t.Error("a node did not refuse a hint that its judge had not accepted")
			}
		}
	})
}

func TestOnlyUnsealedHintsCostTheirKeyRate(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Network.Limits.BlockBytesPerSecond = 1000 // so the burst is one largest block
		net.Write()
		nodes, body := net.StartAll(), nodetest.Random(larkcast.DefaultMaxBlockSize)
		const part = 1 << 20
		w := begun(t, nodes[0], larkcast.Draft{}, body[:part])
		awaitCount(t, nodes[1], "hints_received", 1)
		sealed(t, w)
		w = begun(t, nodes[0], larkcast.Draft{}, body[:part])
		awaitCount(t, nodes[1], "hints_received", 2)
		w.Abandon()
		_, err := nodes[0].Publish(t.Context(), larkcast.NextSeq, body[3*part/2:])
		wantError(t, err, larkcast.ErrBusy)
		nodes[0].MustPublish(body[2*part:])
	})
}

func TestASentryUsesItsPrivatePeersHints(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		sentry, producer := net.Members[0], net.Members[2]
		net.Network.Confirmations = 1
		net.Write()
		key, err := larkcast.Init(producer.Config.DataDir)
		must(t, err)
		sentry.Config.PrivatePeers = []larkcast.Key{key}
		producer.Config.Sentries, producer.Config.Bootstrap = []string{sentry.Config.Listen}, []string{}
		net.StartAll()
		w := begun(t, producer, larkcast.Draft{}, nodetest.Random(500_000))
		awaitCount(t, sentry, "hints_received", 1)
		sealed(t, w)
		if awaitCount(t, sentry, "saved_blocks", 1); countOf(sentry, "blocks_with_head_start") != 1 || countOf(sentry, "needs_raised") != 0 {
			t.Error("the sentry asked for bytes that it held")
		}
	})
}
