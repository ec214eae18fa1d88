package larkcast_test

import (
	"bytes"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func castMany(t *testing.T, m *nodetest.Member, count int) {
	votes := make([][]byte, count)
	for i := range votes {
		votes[i] = []byte{byte(i), byte(i >> 8)}
	}
	_, err := m.VoteBatch(votes)
	must(t, err)
}

func awaitStatus(t *testing.T, m *nodetest.Member, what string, holds func(larkcast.Status) bool) {
	t.Helper()
	nodetest.Until(t, what, func() bool {
		status, err := m.Status()
		must(t, err)
		return holds(status)
	})
}

func TestVotesAreJudgedInParallelBatches(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const parallel = 4
		net, together := nodetest.New(t, 2), make(chan struct{})
		var calls atomic.Int32
		net.Members[1].Config.Judges = larkcast.Judges{Parallel: parallel, Votes: func(_ context.Context, votes []larkcast.Vote) ([]larkcast.Verdict, error) {
			if calls.Add(1) == parallel {
				close(together)
			}
			<-together
			verdicts := make([]larkcast.Verdict, len(votes))
			for i, vote := range votes {
				if vote.Data[0]%2 == 1 {
					verdicts[i] = larkcast.Reject
				}
			}
			return verdicts, nil
		}}
		members, ctx := net.StartAll(), nodetest.Context(t)
		stream := members[1].Votes()
		castMany(t, members[0], 1000)
		for got := 0; got < 500; {
			votes, _, err := stream.Next(ctx)
			must(t, err)
			for _, vote := range votes {
				if got++; vote.Data[0]%2 == 1 {
					t.Fatal("a rejected vote was delivered")
				}
			}
		}
		if calls.Load() > 500 {
			t.Errorf("1,000 votes took %d calls", calls.Load())
		}
	})
}

func TestJudgeVoteGetsOneCallAtATime(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		var calls atomic.Int32
		net.Members[1].Config.JudgeVote = func(larkcast.Vote) larkcast.Verdict {
			if calls.Add(1) > 1 {
				t.Error("two calls overlap")
			}
			time.Sleep(100 * time.Microsecond)
			calls.Add(-1)
			return larkcast.Accept
		}
		members := net.StartAll()
		castMany(t, members[0], 200)
		awaitStatus(t, members[1], "all votes", func(s larkcast.Status) bool { return s.Votes.Delivered == 200 })
	})
}

func TestJudgesThatNeverReturnHoldUpNothingElse(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Members[1].Config.Judges = larkcast.Judges{
			Blocks: func(context.Context, []larkcast.Block) ([]larkcast.Verdict, error) {
				<-t.Context().Done()
				return nil, nil
			},
			Votes: func(context.Context, []larkcast.Vote) ([]larkcast.Verdict, error) {
				<-t.Context().Done()
				return nil, nil
			},
		}
		members := net.StartAll()
		peer, node := members[0], members[1]
		castMany(t, peer, 2000)
		_, err := peer.SubmitDraft(t.Context(), draftOf("unjudged"))
		must(t, err)
		node.MustPublish([]byte("its own"))
		_, err = node.Cast(t.Context(), larkcast.Ballot{Votes: [][]byte{{1}}, Wait: true})
		must(t, err)
		awaitNote(t, node, "judge_failing", true)
		awaitNote(t, node, "block_deferred", true)
		if s, _ := node.Status(); s.Votes.Delivered != 1 || s.Disk.Blocks != 1 || s.Drops["vote_invalid"]+s.Drops["block_rejected"] > 0 {
			t.Errorf("with no verdict it has %d votes, %d blocks and the drops %v", s.Votes.Delivered, s.Disk.Blocks, s.Drops)
		}
		must(t, node.Close())
	})
}

func TestTwoJudgesOfOneThingAreRefused(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 1).Members[0]
		m.Config.Judges.Votes = func(context.Context, []larkcast.Vote) ([]larkcast.Verdict, error) { return nil, nil }
		m.Config.ValidateVote = func(larkcast.Vote) bool { return true }
		_, err := m.TryStart()
		wantError(t, err, larkcast.ErrInvalid)
	})
}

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

func TestARejectedBodyStaysOnFewNodesUntilAnApplicationReadsIt(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 10)
		producer, judges := net.Members[0], net.Members[1:]
		for _, m := range judges {
			m.Config.Judges.Blocks = func(_ context.Context, blocks []larkcast.Block) (verdicts []larkcast.Verdict, _ error) {
				for _, b := range blocks {
					verdicts = append(verdicts, map[string]larkcast.Verdict{"bad": larkcast.Reject, "": larkcast.Accept}[b.Label])
				}
				return verdicts, nil
			}
		}
		net.Network.Confirmations = 2
		net.Write()
		net.StartAll()
		body := bytes.Repeat([]byte("bad "), 250_000)
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := producer.PublishDraft(impatient, larkcast.Draft{Label: "bad", Body: body}); err == nil {
			t.Fatal("a block that all reject is confirmed")
		}
		producer.MustPublish([]byte("good"))
		time.Sleep(time.Minute)
		must(t, producer.Close())

		var bad larkcast.BlockID
		bodiless := slices.DeleteFunc(slices.Clone(judges), func(m *nodetest.Member) bool {
			blocks, err := m.Follow("")
			must(t, err)
			var events [3]larkcast.Event
			for i := range events {
				events[i], err = blocks.Next(nodetest.Context(t))
				must(t, err)
			}
			if events[1].Kind != larkcast.EventRejected || events[1].Block.Size != len(body) || string(events[2].Block.Body) != "good" {
				t.Fatalf("the stream has a %s and a %s", events[1].Kind, events[2].Kind)
			}
			bad = events[1].Block.BlockID
			return events[1].Block.Body != nil
		})
		if keepers := len(judges) - len(bodiless); keepers < 2 || keepers > 3 {
			t.Fatalf("%d nodes have the rejected body", keepers)
		}

		_, _, err := bodiless[0].OpenHeld(bad)
		wantError(t, err, larkcast.ErrNotFound)
		var got larkcast.Block
		nodetest.Until(t, "the body is fetched", func() bool {
			got, err = bodiless[0].Fetch(bad)
			return !errors.Is(err, larkcast.ErrUnavailable)
		})
		if must(t, err); !bytes.Equal(got.Body, body) {
			t.Error("Fetch gives other bytes")
		}

		server := nodetest.Server(t, bodiless[1].Serve())
		nodetest.Until(t, "the body is served", func() bool {
			answer, err := server.Client().Get(fmt.Sprintf("%s/v1/blocks/%s/1?hash=%s", server.URL, bad.Producer, bad.Hash))
			must(t, err)
			defer answer.Body.Close()
			text, err := io.ReadAll(answer.Body)
			if must(t, err); answer.StatusCode != http.StatusServiceUnavailable && !bytes.Equal(text, body) {
				t.Fatalf("the answer is %s", answer.Status)
			}
			return answer.StatusCode == http.StatusOK
		})
	})
}

func TestRetry_OfAnOldRejectedSiblingMakesNoBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the retry has made block")
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		primary, standby := net.Members[1], net.Members[2]
		primary.Config.Signers, standby.Config.Signers = []crypto.Signer{sharedPrivate}, []crypto.Signer{sharedPrivate}
		standby.Config.JudgeBlock = func(b larkcast.Block) larkcast.Verdict {
			if b.Label == "bad" {
				return larkcast.Reject
			}
			return larkcast.Accept
		}
		net.Network.Producers, net.Network.Confirmations = append(net.Network.Producers, sharedKey), 1
		net.Write()
		net.StartAll()
		must(t, standby.Close())
		const siblings = 40
		for seq := uint64(1); seq <= siblings; seq++ {
			first, replacement := shared(seq, fmt.Sprint("first ", seq)), shared(seq, fmt.Sprint("second ", seq))
			first.Label, replacement.Replace = "bad", true
			mustPublish(t, primary, first)
			mustPublish(t, primary, replacement)
		}
		must(t, standby.Start().WaitReady(nodetest.Context(t)))
		time.Sleep(5 * time.Second)
		for seq := 1; seq <= siblings; seq++ {
			retry := shared(larkcast.NextSeq, fmt.Sprint("first ", seq))
			retry.Retry = true
			if id, err := standby.PublishDraft(nodetest.Context(t), retry); err == nil {
				t.Fatalf("the retry has made block %d of the bytes of block %d", id.Seq, seq)
			}
		}
	})
}
