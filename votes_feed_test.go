package larkcast

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/host/votefeed"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestASlowVoteReaderIsToldExactlyWhatItMissedAndHarmsNoOther(t *testing.T) {
	n := &Node{life: t.Context()}
	slow, quick := n.Votes(), n.Votes()
	const sent = VoteBacklog + 100
	for i := range uint64(sent) {
		n.ballots.feed.Add([]votefeed.Entry{{Vote: &wire.Vote{Data: binary.BigEndian.AppendUint64(nil, i)}}}, time.Duration(i)*time.Millisecond)
		if votes, missed, err := quick.Next(t.Context()); len(votes) != 1 || missed != 0 || err != nil {
			t.Fatalf("the quick reader got %d votes, missed %d: %v", len(votes), missed, err)
		} else {
			clear(votes[0].Data) // it is the reader's own copy
		}
	}
	for next := uint64(0); next < sent; {
		votes, missed, err := slow.Next(t.Context())
		if err != nil || (next == 0) != (missed == 100) {
			t.Fatalf("at vote %d the slow reader missed %d: %v", next, missed, err)
		}
		next += missed
		for _, vote := range votes {
			if got := binary.BigEndian.Uint64(vote.Data); got != next {
				t.Fatalf("got vote %d, want %d", got, next)
			}
			next++
		}
	}
	slow.Close()
	if _, _, err := slow.Next(t.Context()); !errors.Is(err, ErrClosed) || n.ballots.feed.Status().Slow != 100 {
		t.Fatal(err, n.ballots.feed.Status().Slow)
	}
}

func TestEveryVoteOfAReaderThatNeverReadsIsCountedAsMissedOrUnread(t *testing.T) {
	n := &Node{life: t.Context()}
	defer n.Votes().Close()
	feed := &n.ballots.feed
	for i := range VoteBacklog + 100 {
		feed.Add([]votefeed.Entry{{Vote: new(wire.Vote)}}, time.Duration(i)*time.Millisecond)
	}
	if feed.Status().Slow != 100 || feed.Status().Unread != VoteBacklog {
		t.Errorf("%d votes are counted as missed, and %d as unread", feed.Status().Slow, feed.Status().Unread)
	}
}

func TestVotesFromBeforeTheStartTakeNoneOfAPlainReadersBacklog(t *testing.T) {
	for _, beyond := range []int{0, 100} {
		n := &Node{life: t.Context()}
		reader := n.Votes()
		for i := range VoteBacklog + beyond {
			n.ballots.feed.Add([]votefeed.Entry{{Vote: new(wire.Vote), Early: true}, {Vote: new(wire.Vote)}}, time.Duration(i)*time.Millisecond)
		}
		for got := 0; got < VoteBacklog; {
			votes, missed, err := reader.Next(t.Context())
			if err != nil || got == 0 && int(missed) != beyond {
				t.Fatalf("a reader that is %d beyond its backlog missed %d votes: %v", beyond, missed, err)
			}
			got += len(votes)
		}
	}
}

func TestVotesReachTheApplicationWithNoAllocationForEach(t *testing.T) {
	const batch, runs = 100, 200
	n := &Node{life: t.Context(), config: Config{ValidateVote: func(Vote) bool { return true }}}
	borrower, judge := n.Votes(), n.judgeVotes()
	fed := slices.Repeat([]votefeed.Entry{{Vote: &wire.Vote{Data: make([]byte, 128)}}}, batch)
	var now time.Duration
	feed := func() {
		now += time.Second
		n.ballots.feed.Add(fed, now)
	}
	reading := func(read func(context.Context) ([]Vote, uint64, error)) func() {
		return func() {
			feed()
			for left := batch; left > 0; {
				votes, missed, err := read(t.Context())
				if left -= len(votes); left < 0 || missed != 0 || err != nil {
					t.Fatal(len(votes), missed, err)
				}
			}
		}
	}
	expect := func(name string, most float64, run func()) {
		got := testing.AllocsPerRun(runs, run)
		if got > most {
			t.Errorf("%s takes %v allocations for %d votes, want at most %v", name, got, batch, most)
		}
	}
	expect("Borrow", 0, reading(borrower.Borrow))
	borrower.Close()
	expect("Next", 4, reading(n.Votes().Next))
	var judged []*wire.Vote
	for _, vote := range fed {
		judged = append(judged, vote.Vote)
	}
	expect("the judge", batch/10, func() { judge(judged) })
}

func TestTheVotesOfNextAndOfTheJudgeStayTheApplicationsOwn(t *testing.T) {
	var kept []Vote
	n := &Node{life: t.Context(), config: Config{ValidateVote: func(v Vote) bool {
		kept = append(kept, v)
		return true
	}}}
	stream, judge := n.Votes(), n.judgeVotes()
	for i := range 200 {
		vote := &wire.Vote{Data: []byte{byte(i)}}
		judge([]*wire.Vote{vote})
		n.ballots.feed.Add([]votefeed.Entry{{Vote: vote}, {Vote: vote}}, 0)
		votes, _, _ := stream.Next(t.Context())
		kept = append(kept, votes...)
		n.ballots.feed.Add([]votefeed.Entry{{Vote: &wire.Vote{Data: []byte("lent")}}}, 0)
		_, _, _ = stream.Borrow(t.Context())
		vote.Data[0] = 0xff
	}
	for i, vote := range kept {
		if vote.Data[0] != byte(i/3) || vote.Signature[0] != 0 || vote.Signed[0] != 0 {
			t.Fatalf("vote %d has become %v", i, vote)
		}
		// Nothing that the application does to one vote may show in another.
		_, _ = append(vote.Signature, 0xff), append(vote.Data, 0xff)
		vote.Data[0] = 0xff
	}
}

func TestVotesThatTheNodeLacksAreMissedByTheStreamsThatWouldCarryThem(t *testing.T) {
	n := &Node{life: t.Context()}
	streams := map[*VoteStream]uint64{n.Votes(): 3, n.VotesInWindow(): 7}
	n.ballots.feed.Miss(votes.Loss{Kind: votes.Lost, Votes: 3})
	n.ballots.feed.Miss(votes.Loss{Kind: votes.Lost, Votes: 4, Early: true})
	for s, want := range streams {
		if _, missed, err := s.Next(t.Context()); missed != want || err != nil {
			t.Errorf("missed %d, want %d: %v", missed, want, err)
		}
	}
}
