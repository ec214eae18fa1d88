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

func TestTwoNodesThatShareASignerBothHaveTheirBlocksConfirmed(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := sharing(t, sharedPrivate, sharedPrivate)
		a, _ := split(t, members)
		ctx := nodetest.Context(t)
		p, err := a.SubmitDraft(ctx, shared(2, "another two"))
		must(t, err)
		cutOff(a, false)
		must(t, p.Wait(ctx))
		other := larkcast.Hash(sha256.Sum256([]byte("two")))
		for _, m := range members {
			stream := follow(t, m, "")
			for owed := map[larkcast.Hash]bool{p.Hash: true, other: true}; len(owed) > 0; {
				event, err := stream.Next(ctx)
				must(t, err)
				delete(owed, event.Block.Hash)
			}
		}
		a.AwaitBlock("three")
		must(t, a.WaitReady(ctx))
		repeat, err := a.SubmitDraft(ctx, shared(2, "another two"))
		must(t, err)
		must(t, repeat.Wait(ctx))
		if siblings := repeat.Siblings(); len(siblings) != 1 || siblings[0] != other {
			t.Errorf("the repeat names the siblings %v", siblings)
		}
		mustPublish(t, a, shared(4, "four"))
	})
}

func TestOfTwoNodesThatShareAGuardOneSigns(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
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
		must(t, a.WaitReady(nodetest.Context(t)))
		mustPublish(t, a, shared(4, "four"))
	})
}

func TestAProducersStatusNamesItsConfirmedBlockThatAPeerRejects(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		_, producer := nodetest.NewRejection(t)
		awaitNote(t, producer, "own_block_rejected", true)
	})
}
