package larkcast_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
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
