package votes

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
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
	if unlisted+neverCame != n.lacks(cast) {
		t.Errorf("the node lacks %d votes, and counts %d as unlisted and %d that never came", n.lacks(cast), unlisted, neverCame)
	}
}

func TestListingAVoterDoesNotCountItsDroppedVotesAgain(t *testing.T) { listLate(t, Window) }

func TestADroppedVoteThatIsFetchedAfterAllIsNotCounted(t *testing.T) {
	knownbug.Expect(t, "as unlisted and 0 that never came")
	listLate(t, 0)
}

func TestAVoteThatIsDroppedAndThenHeldHidesNoLoss(t *testing.T) {
	w := newWorld(t, 3, 0)
	n, other, voter := w.nodes[0], w.nodes[1], w.nodes[2]
	voter.dead = true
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
		if counted+late != n.lacks(cast) {
			t.Errorf("after %v the voter lacks %d votes, and counts %d that never came and %d late", span, n.lacks(cast), counted, late)
		}
	}
}

func TestAVoterThatLacksNothingCountsNoVoteThatNeverCame(t *testing.T) { expectNoOwnVotesMissed(t, 1) }

func TestAVoterThatMissedVotesDoesNotCountItsOwnAmongThem(t *testing.T) {
	knownbug.Expect(t, "that never came")
	expectNoOwnVotesMissed(t, 2)
}

func TestVotesThatArriveUnansweredAreNotCountedAsUnspread(t *testing.T) {
	knownbug.Expect(t, "all arrived")
	n, _ := deafen(t, 1, 2*Window)
	if counted := n.counted("drop_vote_not_spread"); counted > 0 {
		t.Errorf("%d votes are counted as not spread, and all arrived", counted)
	}
}

// No vote passes either way, and no census comes, so the totals alone have to show the loss.
func TestUnspreadVotesHideNoLossWithoutACensus(t *testing.T) {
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
	w.run(countingTime)
	n.expectCounted(cast, "drop_vote_never_came")
}
