package larkcast

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/host/votefeed"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func signedAt(at time.Time) votefeed.Entry {
	return votefeed.Entry{Vote: &wire.Vote{Time: uint64(at.UnixMicro())}}
}

func readOnce(t *testing.T, s *VoteStream) (events VoteEvents) {
	t.Helper()
	if err := s.Read(t.Context(), &events); err != nil {
		t.Fatal(err)
	}
	return events
}

func TestAVoteIsLateOrTooOldByItsAgeWhenItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, now := &Node{life: t.Context()}, time.Now().UTC()
		prompt, slow, strict := n.Votes(), n.Votes(), n.OpenVotes(VoteOptions{MaxAge: 3 * time.Second})
		times := []time.Time{now.Add(-2 * time.Second), now.Add(-19 * time.Second), now.Add(-4 * time.Second), now}
		for _, at := range times {
			n.ballots.feed.Add([]votefeed.Entry{signedAt(at)}, 0)
		}
		expectLate := func(s *VoteStream, want ...bool) {
			events := readOnce(t, s)
			for i, vote := range events.Votes {
				if vote.Late != want[i] || !vote.Time.Equal(times[i]) {
					t.Errorf("vote %d is %+v", i, vote)
				}
			}
			if len(events.Votes) != len(want) || len(events.Missed) > 0 {
				t.Errorf("got %+v", events)
			}
		}
		expectLate(prompt, false, true, false, false)
		time.Sleep(2 * time.Second)
		expectLate(slow, false, true, true, false)

		events, want := readOnce(t, strict), MissedVotes{Count: 3, Exact: true, From: times[1], To: times[0], Cause: MissedMaxAge}
		if len(events.Votes) != 1 || !slices.Equal(events.Missed, []MissedVotes{want}) || n.ballots.feed.Status().TooOld != 3 {
			t.Errorf("with a MaxAge it got %+v", events)
		}
	})
}

func TestASlowReaderIsToldTheTimeOfWhatItMissed(t *testing.T) {
	n, began := &Node{life: t.Context()}, time.UnixMicro(1e15).UTC()
	slow := n.Votes()
	for i := range time.Duration(VoteBacklog + 100) {
		n.ballots.feed.Add([]votefeed.Entry{signedAt(began.Add(i * time.Millisecond))}, i*time.Millisecond)
	}
	want := MissedVotes{Count: 100, Exact: true, From: began, To: began.Add(99 * time.Millisecond), Cause: MissedSlowReader}
	if got := readOnce(t, slow).Missed; !slices.Equal(got, []MissedVotes{want}) {
		t.Errorf("got %+v", got)
	}
}

func TestMissed_ALossWithoutACountIsNeverShownAsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{life: t.Context()}
		reading, counting := n.Votes(), n.Votes()
		n.ballots.feed.Miss(votes.Loss{Kind: votes.Unknown, From: 1, To: 2})
		want := MissedVotes{From: voteTime(1), To: voteTime(2), Cause: MissedUnknown}
		if got := readOnce(t, reading).Missed; !slices.Equal(got, []MissedVotes{want}) {
			t.Errorf("got %+v", got)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if got, missed, err := counting.Next(ctx); missed != 1 || err != nil {
			t.Errorf("Next gave %v, %d, %v", got, missed, err)
		}
	})
}

func TestReportsThatNobodyReadsStayFewAndLoseNoCountOrTime(t *testing.T) {
	const reports = 1000
	n := &Node{life: t.Context()}
	s := n.Votes()
	for i := range uint64(reports) {
		n.ballots.feed.Miss(votes.Loss{Kind: votes.LossKind(i % 2), Votes: 1, From: 10 * i, To: 10*i + 1})
	}
	got, byExact := readOnce(t, s).Missed, map[bool]uint64{}
	for _, m := range got {
		byExact[m.Exact] += m.Count
	}
	if len(got) > 16 || byExact[true] != reports/2 || byExact[false] != reports/2 {
		t.Fatalf("got %+v", got)
	}
	for i := range uint64(reports) {
		covers := func(m MissedVotes) bool {
			return m.Exact == (i%2 == 0) && !m.From.After(voteTime(10*i)) && !m.To.Before(voteTime(10*i+1))
		}
		if !slices.ContainsFunc(got, covers) {
			t.Fatalf("report %d is not in %+v", i, got)
		}
	}
}
