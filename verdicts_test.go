package larkcast_test

import (
	"context"
	"crypto"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAStandbyNumbersABlockAboveRejectedOnes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		primary, standby := net.Members[1], net.Members[2]
		primary.Config.Signers, standby.Config.Signers = []crypto.Signer{sharedPrivate}, []crypto.Signer{sharedPrivate}
		standby.Config.JudgeBlock = func(larkcast.Block) larkcast.Verdict { return larkcast.Reject }
		net.Network.Producers, net.Network.Confirmations = append(net.Network.Producers, sharedKey), 1
		net.Write()
		net.StartAll()
		mustPublish(t, primary, shared(1, "one"))
		mustPublish(t, primary, shared(2, "two"))
		replacement := shared(2, "two again")
		replacement.Replace = true
		mustPublish(t, primary, replacement)
		must(t, standby.Close())
		must(t, standby.Start().WaitReady(nodetest.Context(t)))
		for _, body := range []string{"one", "two", "two again"} {
			retry := shared(larkcast.NextSeq, body)
			retry.Retry = true
			_, err := standby.PublishDraft(nodetest.Context(t), retry)
			wantError(t, err, larkcast.ErrAmbiguous)
		}
		var id larkcast.BlockID
		var err error
		nodetest.Until(t, "the standby stops saying to try again", func() bool {
			id, err = standby.PublishDraft(nodetest.Context(t), shared(larkcast.NextSeq, "three"))
			return !errors.Is(err, larkcast.ErrNotReady)
		})
		if err != nil || id.Seq != 3 {
			t.Errorf("it got number %d: %v", id.Seq, err)
		}
	})
}

func TestAStartSparesNoBlockForAJudgeThatFails(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := sharing(t, sharedPrivate, sharedPrivate)
		judging := members[1]
		must(t, judging.Close())
		mustPublish(t, members[0], larkcast.Draft{Body: []byte("sound")})
		must(t, judging.Start().WaitReady(nodetest.Context(t)))
		must(t, judging.Close())
		mustPublish(t, members[2], shared(1, "missed"))
		judging.Config.Judges.Blocks = func(context.Context, []larkcast.Block) ([]larkcast.Verdict, error) { return nil, errors.New("away") }
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if judging.Start().WaitReady(ctx) == nil {
			t.Error("it is ready without the block")
		}
	})
}

func TestAJudgeBlockThatHangsLeavesTheNodeAnswering(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, released := nodetest.New(t, 3), make(chan struct{})
		judging := net.Members[2]
		judging.Config.JudgeBlock = func(larkcast.Block) larkcast.Verdict {
			<-released
			return larkcast.Accept
		}
		net.Network.Confirmations = 1
		net.Write()
		id := mustPublish(t, net.StartAll()[0], larkcast.Draft{Body: []byte("one")})
		release := sync.OnceFunc(func() { close(released) })
		context.AfterFunc(nodetest.Context(t), release)
		awaitStatus(t, judging, "the note", func(s larkcast.Status) bool {
			return slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool { return n.Code == "judge_failing" })
		})
		release()
		nodetest.Until(t, "the block", func() bool {
			_, err := judging.Fetch(id)
			return err == nil
		})
	})
}
