package larkcast_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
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
