package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestANodeThatIsAwayForLessThanVotesAreKeptLosesNone(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, leave := range absences {
		for _, span := range []time.Duration{9 * time.Second, 13 * time.Second, 17 * time.Second} {
			t.Run(name+","+span.String(), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 4, 0)
				n, others := w.nodes[0], w.nodes[1:]
				cast := w.vote(others, 200, retention+Window) // so that nothing is owed for the start
				leave(n, true)
				cast = append(cast, w.vote(others, 200, span)...)
				leave(n, false)
				n.do(func() {})
				w.run(tellingTime)
				if w.expect(w.nodes, cast, 1); n.missed > 0 {
					t.Errorf("readers were told of %d votes", n.missed)
				}
			})
		}
	}
}

// Each side hears its own nodes throughout, so none knows that it lacks anything until they meet.
func TestSidesThatMeetAfterTheWindowExchangeTheirVotes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 0)
	w.run(retention + Window)
	w.part(w.nodes[:6])
	cast := w.vote(w.nodes, 10, 3*time.Second)
	w.run(2 * Window)
	w.part(nil)
	w.run(tellingTime)
	w.expect(w.nodes, cast, 1)
}

// The voter's uplink is still too full for it to serve other votes.
func TestVotesThatTheirVoterGaveUpAreFetchedFromIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	voter := w.nodes[0]
	w.run(retention + Window)
	w.part(w.nodes[:1])
	cast := w.vote(w.nodes[:1], 10, time.Second)
	w.run(2 * Window)
	w.part(nil)
	w.clock.Every(time.Millisecond, func() { voter.relay.outbox.unsentBytes = 1 << 30 })
	w.run(retention)
	if voter.givenUp() != len(cast) || !voter.relay.outbox.pressed() {
		t.Fatalf("the voter has given up %d of %d votes", voter.givenUp(), len(cast))
	}
	w.expect(w.nodes, cast, 1)
}

// A jam owes the node its last window, and a minute from there.
func TestVotesAreSoughtFromBeforeAJamAndAfterItsFirstMinute(t *testing.T) {
	t.Parallel()
	for _, jam := range []time.Duration{time.Second, 2 * longestJoin} {
		w := newWorld(t, 1, 0)
		n := w.nodes[0]
		w.run(retention + Window)
		n.recovery.timer.Stop()
		for range jam / time.Second {
			w.run(time.Second)
			n.do(func() { n.window.join(true, true) })
		}
		lost := before(n.window.now(), Window+grace) >> slotBits
		n.do(func() {
			n.recovery.seek(lost, lost)
			n.window.join(true, true)
		})
		if !n.window.owes(lost) {
			t.Errorf("after a jam of %v a lost slot is not owed", jam)
		}
	}
}

func TestOldVotesWaitForMissedBlocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	n := w.nodes[0]
	w.run(retention + Window)
	w.part(w.nodes[:1])
	cast := w.vote(w.nodes[1:], 20, time.Second)
	w.run(2 * Window)
	n.pace.pressed = true
	w.part(nil)
	w.run(3 * time.Second)
	w.expect(w.nodes[:1], cast, 0)
	n.pace.pressed = false
	w.run(2 * time.Second)
	w.expect(w.nodes[:1], cast, 1)
}

func TestFingerprintsAreBoundedAndLetNoReplayIn(t *testing.T) {
	t.Parallel()
	const perSlot = 1000
	w := newWorld(t, 1, 0)
	n := w.nodes[0]
	var votes []*wire.Vote
	for index := range uint64(2 * keptPrints / perSlot) {
		for i := range uint64(perSlot) {
			vote := &wire.Vote{Time: n.window.now() + index<<slotBits, Rank: uint16(i)}
			vote.Name(n.self, nil)
			n.window.add(vote)
			votes = append(votes, vote)
		}
		n.window.retire(n.window.slotOf(votes[len(votes)-1]))
	}
	kept := 0
	for _, prints := range n.window.prints.bySlot {
		kept += len(prints)
	}
	if kept > keptPrints || kept < keptPrints*9/10 {
		t.Errorf("%d fingerprints are kept", kept)
	}
	for i, vote := range votes {
		if n.window.open(vote, vote.Time, 0) {
			t.Fatalf("vote %d would be taken again", i)
		}
	}
}

// The node has no room to seek the votes when it counts them. It has a little later, when another's polls still show them.
func TestNoVoteIsReportedThatComesAfterAll(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 0)
	n, others := w.nodes[0], w.nodes[2:]
	cast := w.vote(others, 100, retention+Window)
	w.part(w.nodes[:2])
	cast = append(cast, w.vote(others, 100, 9*time.Second)...)
	w.part(nil)
	full := true
	w.clock.Every(time.Millisecond, func() {
		if full {
			n.load.meanBytes = n.down
		}
	})
	cast = append(cast, w.vote(others, 100, 3*time.Second)...)
	full, n.load.meanBytes = false, 0
	w.run(tellingTime)
	if lost := n.lacks(cast); n.counted("votes_regained") == 0 || n.missed != lost {
		t.Errorf("%d votes are lost and %d were regained, and readers were told of %d", lost, n.counted("votes_regained"), n.missed)
	}
}

// Each takes the other for a node that can serve them.
func TestAVoteThatOnlyNodesWithFullUplinksHoldSpreadsAfterItsWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 0)
	w.run(Window)
	voter, firstHop := w.nodes[0], w.nodes[1]
	w.clock.Every(time.Millisecond, func() { voter.relay.outbox.unsentBytes, firstHop.relay.outbox.unsentBytes = 1<<30, 1<<30 })
	vote := voter.sign("x", voter.wall())
	voter.hear(firstHop, batch(vote))
	firstHop.hear(voter, batch(vote))
	w.run(Window - time.Second)
	w.expect(w.nodes[2:], []string{"x"}, 0)
	w.run(retention)
	w.expect(w.nodes, []string{"x"}, 1)
}

// The contacts show no votes, and the node's rounds fall so that the trusted node is polled in every other one.
func TestTrusted_ALateVoteIsFetchedWhicheverRoundPolls(t *testing.T) {
	t.Parallel()
	for phase := range 8 {
		w := newWorld(t, 3, 0)
		n, contact, trusted := w.nodes[0], w.nodes[1], w.nodes[2]
		trusted.Contacts = nil
		n.Contacts, contact.Contacts = []*peer.Peer{n.view[contact]}, []*peer.Peer{contact.view[n]}
		n.recovery.trusted = func() []*peer.Peer { return []*peer.Peer{n.view[trusted]} }
		w.run(retention + Window + time.Duration(phase)*idlePoll/2)
		data := w.ballot(128)
		trusted.hear(contact, batch(contact.sign(data, trusted.wall().Add(-Window+100*time.Millisecond))))
		w.run(retention)
		w.expect([]*node{n}, []string{data}, 1)
	}
}

func TestSentry_ARestartLosesNoVoteThatIsStillKept(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{6 * time.Second, 9 * time.Second, 12 * time.Second, 16 * time.Second} {
		t.Run(away.String(), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4, 0)
			validator, sentry, far := w.nodes[0], w.nodes[1], w.nodes[2]
			validator.hideBehind(w.nodes[1:2])
			w.run(retention + Window)
			sentry.Paused = true
			cast := w.trickle([]*node{validator, far}, 20, away)
			sentry.Paused = false
			sentry.start()
			validator.hideBehind(w.nodes[1:2])
			w.run(tellingTime)
			w.expect([]*node{validator, far}, cast, 1)
			for i, n := range w.nodes {
				if n.missed > 0 {
					t.Errorf("the readers of node %d were told of %d votes", i, n.missed)
				}
			}
		})
	}
}

// The sentry has acked the votes and sent them back, so the validator has not given them up.
func TestSentry_VotesThatDiedWithItAreFetchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:2])
	w.run(retention + Window)
	w.part(w.nodes[:2])
	cast := w.vote(w.nodes[:1], 20, time.Second)
	w.run(time.Second)
	sentry.Paused = true
	w.run(2 * Window)
	sentry.Paused = false
	sentry.start()
	w.part(nil)
	validator.hideBehind(w.nodes[1:2])
	w.run(tellingTime)
	w.expect(w.nodes[2:], cast, 1)
}

func TestStranded_VotesPassThroughHoldersThatHaveRestarted(t *testing.T) {
	t.Parallel()
	for name, narrowVoter := range map[string]bool{"of a holder": false, "of a narrow voter": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, narrow, holders := narrowWorld(t)
			voter, readers := narrow[0], narrow[1:]
			if !narrowVoter {
				voter, holders = holders[0], holders[1:]
			}
			w.part([]*node{voter})
			cast := w.voteInGroups(time.Second, voter)
			w.run(2 * Window)
			for _, n := range holders {
				n.restart()
			}
			w.part(nil)
			w.run(tellingTime)
			w.expect(readers, cast[1], 1)
		})
	}
}

// The validator's sentry reaches the others only through one more node.
func TestSentry_VotesCrossTwoRestartedNodes(t *testing.T) {
	knownbug.Expect(t, "pairs were not delivered")
	w := newWorld(t, 5, 0)
	validator, sentry, next, far := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3:]
	line := func() {
		estrange([]*node{sentry}, far)
		validator.hideBehind([]*node{sentry})
	}
	line()
	w.run(retention + Window)
	sentry.Paused, next.Paused = true, true
	cast := w.trickle([]*node{validator}, 20, 12*time.Second)
	sentry.Paused, next.Paused = false, false
	sentry.start()
	next.start()
	line()
	w.run(tellingTime)
	w.expect(far, cast, 1)
}
