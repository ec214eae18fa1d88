package larkcast

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func inGroup(group, nth byte) fedVote { return fedVote{Vote: &wire.Vote{Data: []byte{group, nth}}} }

func TestAStreamThatChangesItsGroupsGetsTheirWindowAndRepeatsNothing(t *testing.T) {
	for _, window := range []bool{false, true} {
		n := &Node{life: t.Context()}
		s := n.OpenVotes(VoteOptions{Groups: []byte{0}, Window: window})
		var got []string
		for nth, groups := range [][]byte{{0}, {7}, {0, 7}, nil} {
			s.SetGroups(groups...)
			n.ballots.feed.add([]fedVote{inGroup(0, byte(nth)), inGroup(7, byte(nth)), inGroup(9, byte(nth))}, time.Since(feedEpoch))
			votes, _, err := s.Next(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			for _, vote := range votes {
				got = append(got, string([]byte{'0' + vote.Data[0], '0' + vote.Data[1]}))
			}
			if all, named := n.ballots.feed.read(); all != (groups == nil) || named != wire.GroupsOf(groups...) {
				t.Errorf("with %v the node is told %v and %q", groups, all, named)
			}
		}
		want := []string{"00", "02", "03", "71", "72", "73", "93"}
		if window {
			want = append(want, "01", "70", "90", "91", "92")
		}
		slices.Sort(want)
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("window %v: got %v, want %v", window, got, want)
		}
	}
}

func TestASlowReaderOfAGroupIsToldExactlyWhatItMissedOfThatGroup(t *testing.T) {
	n := &Node{life: t.Context()}
	s := n.OpenVotes(VoteOptions{Groups: []byte{3}})
	for i := range VoteBacklog + 100 {
		n.ballots.feed.add([]fedVote{inGroup(byte(i%4), 0)}, time.Duration(i)*time.Millisecond)
	}
	for got := 0; got < VoteBacklog/4; {
		votes, missed, err := s.Next(t.Context())
		if err != nil || (got == 0) != (missed == 25) {
			t.Fatalf("after %d votes it missed %d: %v", got, missed, err)
		}
		got += len(votes)
	}
}

func TestALossIsToldToTheStreamsThatReadItsGroupsThen(t *testing.T) {
	n := &Node{life: t.Context()}
	open := func(groups ...byte) *VoteStream { return n.OpenVotes(VoteOptions{Groups: groups}) }
	moved := open(1, 2)
	moved.SetGroups(5)
	lost, unknown := missedList{{Count: 3, Cause: MissedLost}}, missedList{{Cause: MissedUnknown}}
	streams := map[*VoteStream]missedList{open(1, 2, 3): lost, moved: lost, open(2): unknown, open(3): nil, open(): {{Count: 9, Cause: MissedLost}}}
	n.ballots.feed.miss(votes.Loss{Kind: votes.Lost, Votes: 3, Named: true, Groups: wire.GroupsOf(1, 2)})
	n.ballots.feed.miss(votes.Loss{Kind: votes.Lost, Votes: 9})
	for s, want := range streams {
		if !slices.EqualFunc(s.missed, want, func(a, b MissedVotes) bool { return a.Count == b.Count && a.Cause == b.Cause }) {
			t.Errorf("a reader of %v is told %+v, want %+v", slices.Collect(s.groups.All()), s.missed, want)
		}
	}
}
