package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// hear returns what a stream has in a second.
func hear(t *testing.T, m *nodetest.Member, query VoteQuery) (votes []larkcast.Vote, missed []larkcast.MissedVotes) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := clientOf(t, m).Votes(ctx, query, nil, func(v larkcast.Vote) { votes = append(votes, v) }, func(m larkcast.MissedVotes) { missed = append(missed, m) })
	if ctx.Err() == nil {
		t.Fatal(err)
	}
	return votes, missed
}

// The sentry's judge holds a vote back for longer than the window.
func TestAnOldVoteReachesAValidatorAsLateOrAsMissed(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		sentry, voter, validator := net.Members[0], net.Members[1], net.Members[2]
		key, err := larkcast.Init(validator.Config.DataDir)
		must(t, err)
		sentry.Config.PrivatePeers = []larkcast.Key{key}
		validator.Config.Bootstrap, validator.Config.Sentries = []string{}, []string{sentry.Start().Config.Listen}
		validator.Config.JudgeVote = func(v larkcast.Vote) larkcast.Verdict {
			if time.Since(v.Time) < larkcast.VoteWindow+time.Second {
				return larkcast.NotYet
			}
			return larkcast.Accept
		}
		must(t, voter.Start().WaitReady(nodetest.Context(t)))
		must(t, validator.Start().WaitReady(nodetest.Context(t)))
		validator.Serve()
		cast := time.Now()
		must(t, voter.Vote([]byte("aye")))
		time.Sleep(larkcast.VoteWindow + 2*time.Second)

		var signed time.Time
		for _, query := range []VoteQuery{{Window: true}, {Window: true, Signed: true, MaxAge: time.Minute}} {
			votes, missed := hear(t, validator, query)
			if len(votes) != 1 || len(missed) > 0 || !votes[0].Late || votes[0].Time.Sub(cast).Abs() > time.Second || (votes[0].Signed != nil) != query.Signed {
				t.Fatalf("%+v gave %+v and %+v", query, votes, missed)
			}
			signed = votes[0].Time
		}
		votes, missed := hear(t, validator, VoteQuery{Window: true, MaxAge: larkcast.VoteWindow})
		want := larkcast.MissedVotes{Count: 1, Exact: true, From: signed, To: signed, Cause: larkcast.MissedMaxAge}
		if len(votes) > 0 || len(missed) != 1 || missed[0] != want {
			t.Errorf("with a MaxAge it got %+v and %+v", votes, missed)
		}
	})
}

func TestANodeWithoutAReaderIsSentNoVotesAndFetchesAGroupForOne(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 12)
		votesOf := func(m *nodetest.Member) larkcast.VoteStatus {
			status, err := m.Status()
			must(t, err)
			return status.Votes
		}
		time.Sleep(time.Minute)
		i := slices.IndexFunc(members[1:], func(m *nodetest.Member) bool { return votesOf(m).Groups == 0 })
		if i < 0 {
			t.Fatal("every node takes votes")
		}
		m := members[1+i]
		m.Serve()
		for _, data := range []string{"\x00a", "\x07b", "\x09c"} {
			must(t, members[0].Vote([]byte(data)))
		}
		time.Sleep(2 * time.Second)
		if delivered := votesOf(m).Delivered; delivered > 0 {
			t.Errorf("it was sent %d votes", delivered)
		}
		for want, query := range map[int]VoteQuery{2: {Window: true, Groups: []byte{0, 7}}, 3: {Window: true}} {
			if votes, missed := hear(t, m, query); len(votes) != want || len(missed) > 0 {
				t.Errorf("%+v gave %+v and %+v", query, votes, missed)
			}
		}
	})
}
