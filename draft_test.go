package larkcast_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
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
