package larkcast_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestARetryIsKnownByItsLabelToo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		labelled := func(label string) larkcast.Draft { return larkcast.Draft{Label: label, Body: []byte("same")} }
		u.givesUp(labelled("a"))
		u.givesUp(labelled("b"))
		u.isRefused(labelled("a"), 1, 3)
		u.isRefused(labelled("b"), 2, 3)
	})
}

// The first call ends before, during or after its save. Whichever it was, the two calls make one block.
func TestARetryAfterACallThatEndedAtAnyMomentMakesNoSecondBlock(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		for i, after := range []time.Duration{0, 50 * time.Microsecond, 200 * time.Microsecond, time.Millisecond, 20 * time.Millisecond} {
			seq, draft := uint64(i+1), draftOf(fmt.Sprint("given up after ", after))
			u.peer.Muted.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), after)
			_, err := u.producer.PublishDraft(ctx, draft)
			cancel()
			if err == nil {
				t.Fatalf("%q was confirmed by a muted peer", draft.Body)
			}
			u.peer.Muted.Store(false)
			id, err := u.producer.PublishDraft(nodetest.Context(t), draft)
			if errors.Is(err, larkcast.ErrAmbiguous) {
				draft.Seq = seq
				u.gets(draft, seq)
			} else if err != nil || id.Seq != seq {
				t.Fatalf("the retry of %q is block %d, want %d: %v", draft.Body, id.Seq, seq, err)
			}
		}
		u.gets(draftOf("the next"), 6)
	})
}
