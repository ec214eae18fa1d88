package larkcast_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAKeyFailsOverToAStandby(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		private := ed25519.NewKeyFromSeed(nodetest.Random(32))
		key, active, standby := larkcast.Key(private.Public().(ed25519.PublicKey)), net.Members[1], net.Members[2]
		remote := gatedSigner{private, make(chan error, 2)}
		active.Config.Signers, standby.Config.Signers = []crypto.Signer{private}, []crypto.Signer{remote}
		net.Network.Producers, net.Network.Confirmations = append(net.Network.Producers, key), 1
		net.Write()
		net.StartAll()
		ctx, draft := nodetest.Context(t), larkcast.Draft{Producer: key, Label: "height 1", Body: []byte("one")}

		_, err := net.Members[0].PublishDraft(ctx, draft)
		wantError(t, err, larkcast.ErrNotListed)
		first, err := active.PublishDraft(ctx, draft)
		must(t, err)
		standby.AwaitBlock("one") // the third node's receipt may have confirmed it
		must(t, active.Close())

		draft.Label, draft.Body = "height 2", []byte("two")
		remote.gate <- errors.New("locked")
		_, err = standby.PublishDraft(ctx, draft)
		wantError(t, err, larkcast.ErrSigner)
		remote.gate <- nil
		second, err := standby.PublishDraft(ctx, draft)
		must(t, err)
		b, err := net.Members[0].Fetch(second)
		if must(t, err); first.Seq != 1 || b.Producer != key || b.Seq != 2 || b.Label != "height 2" {
			t.Errorf("after %+v came %+v", first, b)
		}
		draft.Seq = 9
		_, err = standby.PublishDraft(ctx, draft)
		if wrong, ok := errors.AsType[*larkcast.SequenceError](err); !ok || wrong.Next != 3 || !errors.Is(err, larkcast.ErrSequence) {
			t.Errorf("a wrong number gave %v", err)
		}
	})
}

func TestABlockIsJudgedByItsLabelBeforeItIsSaved(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		producer, judge := net.Members[0], net.Members[1]
		var open atomic.Bool
		judge.Config.JudgeBlock = func(b larkcast.Block) larkcast.Verdict {
			switch {
			case b.Label == "invalid":
				return larkcast.Reject
			case !open.Load():
				return larkcast.NotYet
			}
			return larkcast.Accept
		}
		net.StartAll()
		ctx := nodetest.Context(t)
		noted := func(code string) {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				s, err := judge.Status()
				if must(t, err); slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool {
					return n.Code == code && strings.Contains(n.Text, producer.Key().String())
				}) {
					if s.Disk.Blocks > 0 {
						t.Errorf("with the note %s it has saved a block", code)
					}
					return
				}
			}
			t.Fatalf("no note %s", code)
		}
		_, err := producer.SubmitDraft(ctx, larkcast.Draft{Label: "invalid", Body: []byte("one")})
		must(t, err)
		noted("block_rejected")
		p, err := producer.SubmitDraft(ctx, larkcast.Draft{Seq: 1, Label: "valid", Body: []byte("another"), Replace: true})
		must(t, err)
		noted("block_deferred")
		open.Store(true)
		must(t, p.Wait(ctx))
	})
}

func TestAWaitEndsWhenAnEarlierBlockTurnsOutLost(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		producer, ctx, body := members[0], nodetest.Context(t), nodetest.Random(10_000)
		must(t, members[1].Close())
		_, err := producer.Submit(ctx, 1, body)
		must(t, err)
		next, err := producer.Submit(ctx, 2, []byte("two"))
		must(t, err)
		must(t, producer.Close())
		files, err := filepath.Glob(filepath.Join(producer.Config.DataDir, datadir.StoreDir, "*.seg"))
		must(t, err)
		content, err := os.ReadFile(files[0])
		must(t, err)
		content[bytes.Index(content, body)] ^= 1
		must(t, os.WriteFile(files[0], content, 0o600))
		members[1].Start()
		must(t, producer.Start().WaitReady(ctx))

		_, err = producer.Publish(ctx, next.Seq, []byte("two"))
		if lost, ok := errors.AsType[*larkcast.LostError](err); !ok || lost.Seq != 1 || !errors.Is(err, larkcast.ErrLost) ||
			!strings.Contains(err.Error(), "--seq 1 --replace") {
			t.Fatalf("the wait ended with %v", err)
		}
		_, err = producer.PublishDraft(ctx, larkcast.Draft{Seq: 1, Body: []byte("another"), Replace: true})
		must(t, err)
		_, err = producer.Publish(ctx, next.Seq, []byte("two"))
		must(t, err)
	})
}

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

func TestARequestThatFailedDoesNotTakeAStandbysBlock(t *testing.T) {
	t.Parallel()
	t.Run("its signer fails", func(t *testing.T) {
		t.Parallel()
		nodetest.Virtual(t, func(t *testing.T) { retryBesideAStandby(t, false) })
	})
	t.Run("its node crashes", func(t *testing.T) {
		t.Parallel()
		nodetest.Virtual(t, func(t *testing.T) { retryBesideAStandby(t, true) })
	})
}

func retryBesideAStandby(t *testing.T, crashes bool) {
	remote := gatedSigner{sharedPrivate, make(chan error)}
	members := sharing(t, remote, sharedPrivate)
	primary, standby := members[2], members[3]
	draft := larkcast.Draft{Producer: sharedKey, Body: []byte("pay"), RequestID: "mine"}
	failed := make(chan error)
	go func() {
		_, err := primary.PublishDraft(nodetest.Context(t), draft)
		failed <- err
	}()
	path := filepath.Join(primary.Config.DataDir, datadir.AnswersFile)
	var whileSigning []byte
	for patience := nodetest.Context(t); len(whileSigning) == 0 && patience.Err() == nil; time.Sleep(time.Millisecond) {
		whileSigning, _ = os.ReadFile(path) // it is made for this request
	}
	remote.gate <- fs.ErrClosed
	wantError(t, <-failed, larkcast.ErrSigner)
	close(remote.gate)
	if crashes {
		must(t, primary.Close())
		must(t, os.WriteFile(path, whileSigning, 0o600))
		must(t, primary.Start().WaitReady(nodetest.Context(t)))
	}

	mustPublish(t, standby, larkcast.Draft{Producer: sharedKey, Body: draft.Body, RequestID: "another's"})
	blocks, err := primary.Follow("")
	must(t, err)
	for e := (larkcast.Event{}); e.Kind != larkcast.EventBlock; must(t, err) {
		e, err = blocks.Next(nodetest.Context(t))
	}
	must(t, primary.Close())
	must(t, primary.Start().WaitReady(nodetest.Context(t)))
	draft.Retry = true
	_, err = primary.PublishDraft(nodetest.Context(t), draft)
	wantError(t, err, larkcast.ErrAmbiguous)
}

// No peer has a session with both holders of the key, as when they are behind different sentries.
func TestANodeWhoseOwnKeySignsElsewhereSaysSo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		owner, other := net.Members[1], net.Members[2]
		private, err := datadir.Key(owner.Config.DataDir)
		must(t, err)
		other.Config.Signers = []crypto.Signer{private}
		net.StartAll()
		owner.MustPublish([]byte("its own"))
		time.Sleep(3 * time.Second) // so that the next block cannot be from before the start
		status, err := owner.Status()
		must(t, err)
		if hasNote(&status, "duplicate_key") {
			t.Fatal("its own block counts as another node's")
		}
		mustPublish(t, other, larkcast.Draft{Producer: owner.Key(), Body: []byte("the twin's")})
		if !getsNote(t, owner, "duplicate_key") {
			t.Error("the node says nothing")
		}
	})
}

func TestRetry_OnlyTheNodeOfTheFirstTryMakesTheBlock(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, ctx := sharing(t, sharedPrivate)[2], nodetest.Context(t)
		for _, id := range []string{"before any block", "after a block of this node"} {
			d := shared(larkcast.NextSeq, id)
			d.RequestID, d.Retry = id, true // the first try may be pending on a node that is cut off
			_, err := m.PublishDraft(ctx, d)
			wantError(t, err, larkcast.ErrAmbiguous)

			d.Retry = false
			must(t, m.AdmitsDraft(d, len(d.Body))) // a first try that comes no further
			d.Retry = true
			mustPublish(t, m, d)
		}
	})
}

func TestRetry_AFirstTryOutlastsARestart(t *testing.T) {
	knownbug.Expect(t, "after the restart")
	nodetest.Virtual(t, func(t *testing.T) {
		m, ctx := sharing(t, sharedPrivate)[2], nodetest.Context(t)
		d := shared(larkcast.NextSeq, "cut off")
		d.RequestID = "id"
		must(t, m.AdmitsDraft(d, len(d.Body)))
		must(t, m.Close())
		must(t, m.Start().WaitReady(ctx))
		d.Retry = true
		if _, err := m.PublishDraft(ctx, d); err != nil {
			t.Errorf("after the restart: %v", err)
		}
	})
}

func TestLostDisk_ReadAboveTheHeadIsNotReady(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 6)
		net.Network.Confirmations = 2
		net.Trust(net.Members[1:]...)
		m := net.StartAll()[0]
		m.MustPublish([]byte("one"))
		must(t, errors.Join(net.Members[4].Close(), net.Members[5].Close()))
		m.LoseBlocks()
		_, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: 2})
		wantError(t, err, larkcast.ErrNotReady)
	})
}
