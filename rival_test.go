package larkcast_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// split returns two nodes that share a key. The first is cut off, and the second has confirmed blocks 2 and 3 meanwhile.
func split(t *testing.T, members []*nodetest.Member) (a, b *nodetest.Member) {
	a, b = members[2], members[3]
	first := mustPublish(t, a, shared(larkcast.NextSeq, "one"))
	expect(t, follow(t, b, ""), first.Seq, []byte("one"))
	cutOff(a, true)
	mustPublish(t, b, shared(2, "two"))
	mustPublish(t, b, shared(3, "three"))
	return a, b
}

func cutOff(m *nodetest.Member, cut bool) {
	m.Muted.Store(cut)
	m.Deaf.Store(cut)
}

func TestOfTwoNodesThatShareASignerOneIsToldOfItsRival(t *testing.T) {
	t.Parallel()
	a, _ := split(t, sharing(t, sharedPrivate, sharedPrivate))
	ctx := nodetest.Context(t)
	p, err := a.SubmitDraft(ctx, shared(larkcast.NextSeq, "another two"))
	must(t, err)
	cutOff(a, false)

	want := larkcast.RivalError{Producer: sharedKey, Seq: 2, Hash: p.Hash, Rival: sha256.Sum256([]byte("two"))}
	waited, waitedAgain := p.Wait(ctx), p.Wait(ctx)
	_, repeated := a.PublishDraft(ctx, shared(2, "another two"))
	for _, err := range []error{waited, waitedAgain, repeated} {
		rival, ok := errors.AsType[*larkcast.RivalError](err)
		if !ok || *rival != want || !errors.Is(err, larkcast.ErrRival) {
			t.Fatalf("got %v, want %v", err, &want)
		}
	}
	stream := follow(t, a, "")
	for event := (larkcast.Event{}); event.Kind != larkcast.EventBlock || event.Block.Seq < 3; {
		event, err = stream.Next(ctx)
		must(t, err)
	}
	if id := mustPublish(t, a, shared(larkcast.NextSeq, "another two")); id.Seq != 4 {
		t.Errorf("the key went on with block %d", id.Seq)
	}
}

func TestOfTwoNodesThatShareAGuardOneSigns(t *testing.T) {
	t.Parallel()
	one, path := newGuard(t, sharedPrivate)
	other, err := larkcast.OpenGuard(path, sharedPrivate)
	must(t, err)
	a, _ := split(t, sharing(t, one, other))
	_, err = a.SubmitDraft(nodetest.Context(t), shared(larkcast.NextSeq, "four"))
	signed, ok := errors.AsType[*larkcast.SignedError](err)
	if !ok || *signed != (larkcast.SignedError{Producer: sharedKey, Seq: 2, Highest: 3}) {
		t.Fatal(err)
	}
	cutOff(a, false)
	stream := follow(t, a, "")
	for i, body := range []string{"one", "two", "three"} {
		expect(t, stream, uint64(i+1), []byte(body))
	}
	mustPublish(t, a, shared(4, "four"))
}
