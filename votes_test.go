package larkcast_test

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/nodetest"
)

func TestVotesReachOtherNodesUnlessTheApplicationRejectsThem(t *testing.T) {
	t.Parallel()
	net := nodetest.New(t, 2)
	a, b := net.Members[0], net.Members[1]
	judged := make(chan string, 100)
	b.Config.ValidateVote = func(v larkcast.Vote) bool {
		judged <- string(v.Data)
		return string(v.Data) != "bad"
	}
	net.StartAll()
	stream := b.Votes()
	defer stream.Close()

	must(t, a.Vote([]byte("bad")))
	if got := <-judged; got != "bad" {
		t.Fatalf("the hook saw %q", got)
	}
	if accepted, err := a.VoteBatch([][]byte{[]byte("yes"), []byte("no")}); accepted != 2 || err != nil {
		t.Fatal(accepted, err)
	}
	var got []string
	for len(got) < 2 {
		votes, missed, err := stream.Next(nodetest.Context(t))
		must(t, err)
		for _, vote := range votes {
			if got = append(got, string(vote.Data)); vote.Voter != a.Key() || missed != 0 {
				t.Fatalf("got a vote of %s after missing %d", vote.Voter, missed)
			}
		}
	}
	if slices.Sort(got); !slices.Equal(got, []string{"no", "yes"}) {
		t.Fatal(got)
	}
}

func TestAVoterOverItsLimitIsToldHowManyVotesWereTaken(t *testing.T) {
	t.Parallel()
	net := nodetest.New(t, 1)
	net.Network.Limits.VotesPerSecond = 5
	net.Write()
	m := net.StartAll()[0]

	accepted, err := m.VoteBatch([][]byte{{1}, make([]byte, larkcast.MaxVoteSize+1)})
	wantError(t, err, larkcast.ErrTooLarge)
	more, err := m.VoteBatch(slices.Repeat([][]byte{{1}}, 1000))
	wantError(t, err, larkcast.ErrBusy)
	status, err := m.Status()
	if must(t, err); accepted != 0 || more == 0 || uint64(more) != status.Votes.Cast {
		t.Fatalf("%d and %d votes were accepted, and %d cast", accepted, more, status.Votes.Cast)
	}
}
