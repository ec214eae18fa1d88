package larkcast

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/host/votefeed"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func inGroup(group, nth byte) votefeed.Entry {
	return votefeed.Entry{Vote: &wire.Vote{Time: uint64(time.Now().UnixMicro()), Data: []byte{group, nth}}}
}

func TestAStreamThatChangesItsGroupsGetsTheirWindowAndRepeatsNothing(t *testing.T) {
	for _, window := range []bool{false, true} {
		n := &Node{life: t.Context()}
		s := n.OpenVotes(VoteOptions{Groups: []byte{0}, Window: window})
		var got []string
		for nth, groups := range [][]byte{{0}, {7}, {0, 7}, nil} {
			s.SetGroups(groups...)
			n.ballots.feed.Add([]votefeed.Entry{inGroup(0, byte(nth)), inGroup(7, byte(nth)), inGroup(9, byte(nth))}, time.Since(feedEpoch))
			votes, _, err := s.Next(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			for _, vote := range votes {
				got = append(got, string([]byte{'0' + vote.Data[0], '0' + vote.Data[1]}))
			}
			if all, named := n.ballots.feed.Read(); all != (groups == nil) || named != wire.GroupsOf(groups...) {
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

// The votes of other groups take none of its backlog.
func TestASlowReaderOfAGroupIsToldExactlyWhatItMissedOfThatGroup(t *testing.T) {
	for sent, want := range map[int]uint64{4 * VoteBacklog: 0, 4*VoteBacklog + 100: 25} {
		n := &Node{life: t.Context()}
		s := n.OpenVotes(VoteOptions{Groups: []byte{3}})
		for i := range sent {
			n.ballots.feed.Add([]votefeed.Entry{inGroup(byte(i%4), 0)}, time.Duration(i)*time.Millisecond)
		}
		for got := 0; got < sent/4-int(want); {
			votes, missed, err := s.Next(t.Context())
			if err != nil || got == 0 && missed != want || got > 0 && missed > 0 {
				t.Fatalf("after %d of %d votes it missed %d: %v", got, sent/4, missed, err)
			}
			got += len(votes)
		}
	}
}

func TestSetGroups_AGroupThatWasDroppedUnreadKeepsItsWindow(t *testing.T) {
	n := &Node{life: t.Context()}
	s := n.OpenVotes(VoteOptions{Groups: []byte{1}, Window: true})
	n.ballots.feed.Add([]votefeed.Entry{inGroup(2, 0), inGroup(1, 0)}, time.Since(feedEpoch))
	readOnce(t, s)
	s.SetGroups(1, 2)
	s.SetGroups(1)
	n.ballots.feed.Add([]votefeed.Entry{inGroup(1, 1)}, time.Since(feedEpoch))
	readOnce(t, s)
	s.SetGroups(1, 2)
	n.ballots.feed.Add([]votefeed.Entry{inGroup(1, 2)}, time.Since(feedEpoch))
	if got := readOnce(t, s).Votes; len(got) != 2 || got[0].Data[0] != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestWindow_VotesOverTheGreatestAgeAreReportedInstead(t *testing.T) {
	n := &Node{life: t.Context()}
	regrouped := n.OpenVotes(VoteOptions{Groups: []byte{1}, Window: true})
	old := inGroup(2, 0)
	old.Time -= uint64((21 * time.Second).Microseconds())
	n.ballots.feed.Add([]votefeed.Entry{old, inGroup(2, 1), inGroup(1, 0)}, time.Since(feedEpoch))
	readOnce(t, regrouped)
	regrouped.SetGroups(2)
	for _, s := range []*VoteStream{regrouped, n.OpenVotes(VoteOptions{Groups: []byte{2}, Window: true})} {
		if got := readOnce(t, s); len(got.Votes) != 1 || got.Votes[0].Data[1] != 1 || len(got.Missed) != 1 || got.Missed[0].Count != 1 {
			t.Errorf("got %+v", got)
		}
	}
}

func TestMissed_AChangeOfGroupsHidesNoLossAndDoublesNone(t *testing.T) {
	census := votes.Loss{Kind: votes.Lost, Votes: 10}
	accounts := votes.Loss{Kind: votes.Lost, Votes: 10, Source: votes.ByAccounts, Groups: wire.GroupsOf(0)}
	for name, c := range map[string]struct {
		from, to []byte
		reopen   bool
		losses   []votes.Loss
		want     uint64 // by Next, where a loss of unknown size is 1
	}{
		"a new stream of all":     {from: []byte{0}, reopen: true, losses: []votes.Loss{accounts}, want: 10},
		"a new stream of a group": {to: []byte{0}, reopen: true, losses: []votes.Loss{census}, want: 1},
		"widened in place":        {from: []byte{0}, losses: []votes.Loss{accounts, census}, want: 10},
		"narrowed in place":       {to: []byte{0}, losses: []votes.Loss{census, accounts}, want: 10},
	} {
		n := &Node{life: t.Context()}
		s := n.OpenVotes(VoteOptions{Groups: c.from})
		if c.reopen {
			s = n.OpenVotes(VoteOptions{Groups: c.to, Window: true})
		} else {
			s.SetGroups(c.to...)
		}
		for _, loss := range c.losses {
			n.ballots.feed.Miss(loss)
		}
		n.ballots.feed.Add([]votefeed.Entry{inGroup(0, 0)}, time.Since(feedEpoch))
		if _, missed, err := s.Next(t.Context()); missed != c.want || err != nil {
			t.Errorf("%s: missed %d, want %d: %v", name, missed, c.want, err)
		}
	}
}

func TestALossIsToldToTheStreamsThatReadItsGroupsThen(t *testing.T) {
	n := &Node{life: t.Context()}
	open := func(groups ...byte) *VoteStream { return n.OpenVotes(VoteOptions{Groups: groups}) }
	moved := open(1, 2)
	moved.SetGroups(5)
	lost, unknown := []MissedVotes{{Count: 3, Cause: MissedLost}}, []MissedVotes{{Cause: MissedUnknown}}
	streams := map[*VoteStream][]MissedVotes{open(1, 2, 3): lost, moved: lost, open(2): unknown, open(3): nil, open(): {{Count: 9, Cause: MissedLost}}}
	n.ballots.feed.Miss(votes.Loss{Kind: votes.Lost, Votes: 3, Source: votes.ByAccounts, Groups: wire.GroupsOf(1, 2)})
	n.ballots.feed.Miss(votes.Loss{Kind: votes.Lost, Votes: 9})
	n.ballots.feed.Add([]votefeed.Entry{inGroup(2, 0), inGroup(3, 0), inGroup(5, 0)}, 0) // so that no read waits
	for s, want := range streams {
		if got := readOnce(t, s).Missed; !slices.EqualFunc(got, want, func(a, b MissedVotes) bool { return a.Count == b.Count && a.Cause == b.Cause }) {
			t.Errorf("a reader is told %+v, want %+v", got, want)
		}
	}
}
