package larkcast_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// unnumbered publishes without numbers through one of two nodes.
type unnumbered struct {
	*testing.T
	producer, peer *nodetest.Member
}

func newUnnumbered(t *testing.T) unnumbered {
	members := nodetest.Running(t, 2)
	return unnumbered{t, members[1], members[0]}
}

func draftOf(body string) larkcast.Draft { return larkcast.Draft{Body: []byte(body)} }

func (u unnumbered) gets(d larkcast.Draft, seq uint64) {
	u.Helper()
	id, err := u.producer.PublishDraft(nodetest.Context(u), d)
	if err != nil || id.Seq != seq {
		u.Fatalf("%q is block %d, want %d: %v", d.Body, id.Seq, seq, err)
	}
}

func (u unnumbered) isRefused(d larkcast.Draft, earlier, next uint64) {
	u.Helper()
	id, err := u.producer.PublishDraft(nodetest.Context(u), d)
	doubt, ok := errors.AsType[*larkcast.AmbiguousError](err)
	if !ok || !errors.Is(err, larkcast.ErrAmbiguous) || doubt.Earlier != earlier || doubt.Next != next {
		u.Fatalf("%q got block %d and %v, want a refusal that names %d and %d", d.Body, id.Seq, err, earlier, next)
	}
}

// givesUp saves a block, and stops waiting for it.
func (u unnumbered) givesUp(d larkcast.Draft) {
	u.Helper()
	u.peer.Muted.Store(true)
	defer u.peer.Muted.Store(false)
	p, err := u.producer.SubmitDraft(nodetest.Context(u), d)
	must(u.T, err)
	ended, cancel := context.WithCancel(u.Context())
	cancel()
	wantError(u.T, p.Wait(ended), larkcast.ErrPending)
}

// restart changes a file of the data folder, if it is given one, while the producer is down.
func (u unnumbered) restart(change func(path string) error, names ...string) {
	u.Helper()
	must(u.T, u.producer.Close())
	for _, name := range names {
		must(u.T, change(filepath.Join(u.producer.Config.DataDir, name)))
	}
	must(u.T, u.producer.Start().WaitReady(nodetest.Context(u)))
}

func TestOnlyASuccessFromThisProcessFreesTheSameBytes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		u.gets(draftOf("empty"), 1)
		u.gets(draftOf("empty"), 2)
		for seq := uint64(3); seq <= 4; seq++ {
			p, err := u.producer.Submit(t.Context(), larkcast.NextSeq, []byte("empty"))
			if must(t, err); p.Seq != seq {
				t.Fatalf("a submitted block is %d, want %d", p.Seq, seq)
			}
		}
		u.restart(nil)
		u.isRefused(draftOf("empty"), 4, 5)
		u.gets(draftOf("later"), 5)
		u.isRefused(draftOf("empty"), 4, 6)
		u.gets(larkcast.Draft{Body: []byte("empty"), RequestID: "new"}, 6)
	})
}

func TestASuccessThatMayGoUnheardFreesNoBytes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		forwarded := func(body string) larkcast.Draft { return larkcast.Draft{Body: []byte(body), Retry: true} }
		u.gets(forwarded("a client's"), 1)
		u.isRefused(forwarded("a client's"), 1, 2)
		u.isRefused(draftOf("a client's"), 1, 2)
		u.gets(draftOf("its own"), 2)
		u.isRefused(forwarded("its own"), 2, 3)
	})
}

func TestWhatMayBeARetryIsRefusedUntilItHasANumber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		u.givesUp(draftOf("pay"))
		u.givesUp(draftOf("tip"))
		u.isRefused(draftOf("pay"), 1, 3)
		u.gets(larkcast.Draft{Label: "another label", Body: []byte("pay")}, 3) // as if from another client
		u.isRefused(draftOf("pay"), 1, 4)
		u.restart(nil)
		u.isRefused(draftOf("pay"), 1, 4)

		u.gets(larkcast.Draft{Seq: 1, Body: []byte("pay")}, 1)
		u.gets(draftOf("pay"), 4)
		u.isRefused(draftOf("tip"), 2, 5)
		u.gets(larkcast.Draft{Seq: 5, Body: []byte("tip")}, 5)
		u.isRefused(draftOf("tip"), 2, 6) // the caller of block 2 has still had no success
	})
}

func TestOfConcurrentCallsWithTheSameBytesOneMakesABlock(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		u.peer.Muted.Store(true)
		const calls = 8
		var refused atomic.Int32
		var all sync.WaitGroup
		for range calls {
			all.Go(func() {
				id, err := u.producer.PublishDraft(nodetest.Context(t), draftOf("pay"))
				if errors.Is(err, larkcast.ErrAmbiguous) {
					if refused.Add(1) == calls-1 {
						u.peer.Muted.Store(false)
					}
				} else if err != nil || id.Seq != 1 {
					t.Errorf("block %d: %v", id.Seq, err)
				}
			})
		}
		all.Wait()
		u.peer.Muted.Store(false)
		u.gets(draftOf("pay"), 2)
	})
}

func TestARequestIDStandsForOneBlock(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		mine := larkcast.Draft{Body: []byte("pay"), RequestID: "mine"}
		other := larkcast.Draft{Body: []byte("pay"), RequestID: "other", Retry: true}
		u.givesUp(mine)
		u.gets(other, 2)
		u.gets(mine, 1)
		u.restart(nil)
		u.gets(mine, 1)
		u.gets(other, 2)
	})
}

func TestLosingTheAnswersCausesOnlyRefusals(t *testing.T) {
	edit := func(change func([]byte) []byte) func(string) error {
		return func(path string) error {
			text, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, change(text), 0o600))
		}
	}
	for name, loss := range map[string]func(string) error{
		"removed":   os.Remove,
		"emptied":   edit(func([]byte) []byte { return nil }),
		"cut short": edit(func(text []byte) []byte { return text[:30] }),
		"damaged":   edit(func(text []byte) []byte { text[len(text)/2] ^= 1; return text }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				u := newUnnumbered(t)
				u.gets(larkcast.Draft{Body: []byte("one"), RequestID: "mine"}, 1)
				u.givesUp(draftOf("two"))
				u.givesUp(draftOf("three"))
				u.restart(loss, datadir.AnswersFile)
				fresh := larkcast.Draft{Body: []byte("fresh"), RequestID: "after the loss", Retry: true}
				u.gets(fresh, 4)
				u.isRefused(larkcast.Draft{Body: []byte("one"), RequestID: "mine", Retry: true}, 1, 5)
				u.isRefused(draftOf("two"), 2, 5)
				u.restart(nil)
				u.gets(fresh, 4)
			})
		})
	}
}

func TestAfterALostDiskOldBytesAreNeitherSwallowedNorRepeated(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		u.gets(larkcast.Draft{Body: []byte("tick"), RequestID: "mine"}, 1)
		u.gets(draftOf("tock"), 2)
		u.restart(os.RemoveAll, datadir.AnswersFile, datadir.StoreDir, datadir.PeersFile)
		u.isRefused(draftOf("tick"), 1, 3)
		u.gets(draftOf("fresh"), 3)
		u.isRefused(larkcast.Draft{Body: []byte("tick"), RequestID: "mine", Retry: true}, 1, 4)
		u.gets(larkcast.Draft{Body: []byte("tick"), RequestID: "new"}, 4)
		u.isRefused(draftOf("tock"), 2, 5) // the loss may have cut off the last request
	})
}

func TestAfterALostDiskABareRetryMakesNoSecondBlock(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		u.gets(larkcast.Draft{Body: []byte("tick"), RequestID: "mine"}, 1)
		u.gets(draftOf("tock"), 2)
		u.restart(os.RemoveAll, datadir.AnswersFile, datadir.StoreDir, datadir.PeersFile)
		u.gets(draftOf("fresh"), 3)
		if id, err := u.producer.Publish(nodetest.Context(t), larkcast.NextSeq, []byte("tick")); err == nil {
			t.Errorf("what may be a retry of block 1 has made a second block, %d", id.Seq)
		}
	})
}

func TestAnswersDoNotOutliveTheirHistory(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		u := newUnnumbered(t)
		for seq := range uint64(5) {
			u.gets(draftOf(fmt.Sprint("old", seq)), seq+1)
		}
		for _, m := range []*nodetest.Member{u.producer, u.peer} {
			must(t, m.Close())
			for _, name := range []string{datadir.StoreDir, datadir.PeersFile} {
				must(t, os.RemoveAll(filepath.Join(m.Config.DataDir, name)))
			}
		}
		u.peer.Start()
		must(t, u.producer.Start().WaitReady(nodetest.Context(t)))
		u.gets(draftOf("new"), 1)
		must(t, u.peer.Close())
		for _, body := range []string{"a", "b", "c"} {
			_, err := u.producer.SubmitDraft(nodetest.Context(t), draftOf(body))
			must(t, err)
		}
		must(t, u.producer.Close())
		u.producer.Start()
		must(t, u.producer.ForceReady(nodetest.Context(t)))
		_, err := u.producer.SubmitDraft(nodetest.Context(t), larkcast.Draft{Seq: 4, Body: []byte("c")})
		must(t, err)
		status, err := u.producer.Status()
		must(t, err)
		if status.Unconfirmed != 3 {
			t.Errorf("%d blocks are unconfirmed, want 3", status.Unconfirmed)
		}
	})
}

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
