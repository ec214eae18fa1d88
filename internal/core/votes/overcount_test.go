package votes

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// lacks returns how many of some votes the node has not delivered.
func (n *node) lacks(votes []string) int {
	return len(slices.DeleteFunc(slices.Clone(votes), func(data string) bool { return n.got[data] > 0 }))
}

// listLate has a node list a voter some time after its last vote, and checks the node's counts.
func listLate(t *testing.T, after time.Duration) {
	w := newWorld(t, 4, 0)
	voter, n := w.nodes[0], w.nodes[1]
	n.unlist(voter)
	cast := w.vote(w.nodes[:1], 20, 15*time.Second)
	w.run(after)
	n.do(func() { n.SetNetwork(w.network) })
	w.run(2 * countingTime)
	unlisted, neverCame := n.counted("drop_vote_unlisted_voter"), n.counted("drop_vote_never_came")
	if unlisted+neverCame-n.counted("votes_regained") != n.lacks(cast) {
		t.Errorf("the node lacks %d votes, and counts %d as unlisted and %d that never came", n.lacks(cast), unlisted, neverCame)
	}
}

func TestListingAVoterDoesNotCountItsDroppedVotesAgain(t *testing.T) { listLate(t, Window) }

func TestADroppedVoteThatIsFetchedAfterAllIsNotCounted(t *testing.T) {
	t.Parallel()
	listLate(t, 0)
}

func TestAVoteThatIsDroppedAndThenHeldHidesNoLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	n, other, voter := w.nodes[0], w.nodes[1], w.nodes[2]
	voter.Paused = true
	other.filter = mute
	twice, lost := voter.sign("twice", n.wall()), voter.sign("lost", n.wall())
	other.hear(voter, batch(twice, lost))
	n.unlist(voter)
	n.hear(voter, batch(twice))
	n.do(func() { n.SetNetwork(w.network) })
	n.hear(voter, batch(twice))
	w.run(2 * countingTime)
	n.expectCounted([]string{"twice", "lost"}, "drop_vote_never_came")
}

func TestAVoteThatFirstCameTooEarlyHasCome(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, voter := w.nodes[0], w.nodes[1]
	early := batch(voter.sign("early", n.wall().Add(Window+time.Second)))
	n.hear(voter, early)
	w.run(2 * time.Second)
	n.hear(voter, early)
	w.run(2 * countingTime)
	w.expect(w.nodes, []string{"early"}, 1)
	if counted := n.counted("drop_vote_never_came"); counted > 0 {
		t.Errorf("it counts %d votes that never came", counted)
	}
}

func TestInventedVotersTakeFewRowsOfTheCensus(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, liar := w.nodes[0], w.nodes[1]
	w.run(time.Minute)
	for i := range uint32(10 * mostUnlisted) {
		vote := liar.sign(w.ballot(8), n.wall().Add(-time.Duration(i%3)*countingTime))
		binary.BigEndian.PutUint32(vote.Voter[:], i)
		n.hear(liar, batch(vote))
	}
	if rows := n.window.census.rows; rows > mostUnlisted {
		t.Errorf("they take %d rows", rows)
	}
}

// deafen has the first of two nodes hear nothing for a while, though all that it sends arrives.
// It returns that node, and the votes that the first so many nodes cast.
func deafen(t *testing.T, voters int, span time.Duration) (*node, []string) {
	w := newWorld(t, 2, 0)
	other := w.nodes[1]
	cast := w.vote(w.nodes[:voters], 100, Window)
	other.filter = func(wire.Message) wire.Message { return nil }
	cast = append(cast, w.trickle(w.nodes[:voters], 100, span)...)
	other.filter = nil
	w.run(2 * countingTime)
	w.expect(w.nodes[1:], cast, 1)
	return w.nodes[0], cast
}

func expectNoOwnVotesMissed(t *testing.T, voters int) {
	for _, span := range []time.Duration{6 * time.Second, 7 * time.Second, 20 * time.Second} {
		n, cast := deafen(t, voters, span)
		counted, late := n.counted("drop_vote_never_came"), n.counted("drop_vote_outside_window")
		if counted+late-n.counted("votes_regained") != n.lacks(cast) {
			t.Errorf("after %v the voter lacks %d votes, and counts %d that never came and %d late", span, n.lacks(cast), counted, late)
		}
	}
}

func TestAVoterThatLacksNothingCountsNoVoteThatNeverCame(t *testing.T) { expectNoOwnVotesMissed(t, 1) }

func TestAVoterThatMissedVotesDoesNotCountItsOwnAmongThem(t *testing.T) {
	t.Parallel()
	expectNoOwnVotesMissed(t, 2)
}

func TestVotesThatArriveUnansweredAreNotCountedAsUnspread(t *testing.T) {
	t.Parallel()
	n, _ := deafen(t, 1, 2*Window)
	lost, doubtful := n.counted("drop_vote_not_spread"), n.counted("drop_vote_unacknowledged")
	if lost > 0 || doubtful == 0 {
		t.Errorf("%d votes are counted as not spread and %d as unacknowledged, and all arrived", lost, doubtful)
	}
}

// No vote passes either way. The node's own votes then hide those that it missed, until a census comes.
func TestTimeWithoutPeersOrACensusShowsAsSuch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, other := w.nodes[0], w.nodes[1]
	w.vote(w.nodes, 20, time.Second)
	w.run(Window)
	w.part(w.nodes[:1])
	cast := w.trickle(w.nodes, 100, 4*Window)
	w.part(nil)
	other.filter = func(m wire.Message) wire.Message {
		if _, census := m.(*wire.VoteCensus); census {
			return nil
		}
		return m
	}
	w.run(2 * countingTime)
	if s := n.Status(); s.WithoutCensus == 0 || s.WithoutPeers < 4*Window || s.WithoutPeers > 5*Window {
		t.Errorf("after a cut of %v and no census: %+v", 4*Window, s)
	}
	other.filter = nil
	w.run(countingTime)
	n.expectCounted(cast, "drop_vote_never_came")
	if s := n.Status(); s.WithoutCensus > 0 {
		t.Errorf("after the census: %+v", s)
	}
}

func TestASoundNetworkShowsNoTimeWithoutPeersOrACensus(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 0, func(w *world) { w.Loss = 0.01 })
	expectNone := func() {
		for _, n := range w.nodes {
			if s := n.Status(); s.WithoutPeers+s.WithoutCensus > 0 {
				t.Fatalf("at %v: %+v", w.clock.Now(), s)
			}
		}
	}
	w.clock.Every(time.Second, expectNone)
	w.run(time.Minute)
	w.vote(w.nodes, 20, time.Minute)
	w.run(time.Minute)
	for _, n := range w.nodes {
		n.do(func() { n.SetNetwork(network.New("test", 3, nil, nil)) })
	}
	w.run(time.Minute)
}

// A copy that waits for the processor must not stand in for another vote, if its first copy was dropped.
func TestAVoteThatIsDroppedAndThenQueuedHidesNoLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, other := w.nodes[0], w.nodes[1]
	w.run(Window)
	other.Paused = true
	twice := other.sign("twice", n.wall())
	n.do(func() { n.intake.losses.onDropped(twice, "drop_vote_check_queue_full", n.window.now()) })
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: retention}
	n.hear(other, batch(twice))
	n.hear(other, &wire.VoteTally{First: twice.Time >> slotBits, Slots: []wire.SlotSum{{Count: 2}}})
	w.run(retention + countingTime)
	if counted := n.counted("drop_vote_never_came"); counted != 1 || len(n.got) > 0 {
		t.Errorf("of two votes one was dropped, %d are delivered and %d never came", len(n.got), counted)
	}
}

// Large votes fill half of the window's memory within seconds, and it then forgets slots whose losses are still being counted.
func TestALateCopyOfAVoteThatMadeRoomIsNoLoss(t *testing.T) {
	for _, had := range []bool{true, false} {
		w := newWorld(t, 3, 0)
		w.run(2 * Window)
		n, peer := w.nodes[0], w.nodes[1]
		vote := peer.sign(w.ballot(100), peer.wall())
		give := func(to, from *node) { to.hear(from, &wire.VoteBatch{Votes: []*wire.Vote{vote}}) }
		n.hear(peer, &wire.VoteBatch{Votes: []*wire.Vote{peer.sign(w.ballot(100), peer.wall())}})
		if give(peer, w.nodes[2]); had {
			give(n, peer)
		}
		for _, other := range w.nodes[1:] {
			other.filter = func(m wire.Message) wire.Message {
				if batch, is := m.(*wire.VoteBatch); is && batch.Answer {
					return nil
				}
				return m
			}
		}
		w.run(Window)
		n.window.bytes += maxHeldBytes / 2
		w.run(grace / 2)
		n.window.bytes -= maxHeldBytes / 2
		if n.window.find(vote) != nil {
			t.Fatal("the vote has not made room")
		}
		give(n, peer)
		if w.run(time.Minute); (n.missed == 0) != had {
			t.Errorf("it had the vote: %v, and was told of %d missed: %v", had, n.missed, n.env.Counts())
		}
	}
}
