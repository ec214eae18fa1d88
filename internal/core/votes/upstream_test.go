package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// cutUpstream leaves a sentry in touch with its private peer alone. Its chain finds that it is cut off.
func (n *node) cutUpstream(validator *node) {
	n.reaches = func(other *node) bool { return other == validator }
	n.unready = true
}

func TestVotesThatEndAtASentryWhichIsCutOffAreCountedAndMoreAreRefused(t *testing.T) {
	t.Parallel()
	const rate = 50
	w := newWorld(t, 6, 0)
	validator, sentry, far := w.nodes[0], w.nodes[1], w.nodes[2]
	validator.hideBehind(w.nodes[1:2])
	before := w.vote(w.nodes[:1], rate, 2*time.Second)
	sentry.cutUpstream(validator)
	taken, refused := w.votePatiently(w.nodes[:1], rate, retention+Window)
	sentry.reaches, sentry.unready = nil, false
	w.run(3 * time.Second)
	after := w.vote(w.nodes[:1], rate, time.Second)
	w.run(2 * Window)
	w.expect(w.nodes, after, 1)
	lost := 0
	for _, data := range append(before, taken...) {
		if far.got[data] == 0 {
			lost++
		}
	}
	// The sentry cannot know what became of the votes since its last poll.
	counted := w.givenUp()
	if counted < lost || counted > lost+rate || lost > 4*rate {
		t.Errorf("%d votes were lost, %d counted and %d refused", lost, counted, refused)
	}
}

func TestASentryCountsTheVotesThatItTookBeforeItsChainFoundItCutOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:2])
	w.run(2 * time.Second)
	sentry.cutUpstream(validator)
	sentry.Contacts, sentry.unready = nil, false
	lost := w.vote(w.nodes[:1], 20, 10*time.Second)
	sentry.unready = true
	w.run(2 * Window)
	if counted := w.givenUp(); counted != len(lost) {
		t.Errorf("%d of %d lost votes are counted", counted, len(lost))
	}
}

func TestASentryCountsItsOwnVotesThatOnlyItsValidatorGot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:2])
	w.run(2 * time.Second)
	sentry.cutUpstream(validator)
	sentry.unready = false
	lost, _ := w.votePatiently(w.nodes[1:2], 20, 6*time.Second)
	sentry.unready = true
	w.run(countingTime)
	if counted := sentry.givenUp(); counted != len(lost) {
		t.Errorf("%d of %d lost votes are counted", counted, len(lost))
	}
}

func TestASentryThatTookItselfForTheWholeNetworkCountsItsVotesAfterARestart(t *testing.T) {
	t.Parallel()
	for _, span := range []time.Duration{8 * time.Second, 2 * verdictTime} {
		w := newWorld(t, 6, 0)
		validator, sentry := w.nodes[0], w.nodes[1]
		validator.hideBehind(w.nodes[1:2])
		w.run(2 * time.Second)
		sentry.cutUpstream(validator)
		sentry.Contacts, sentry.unready = nil, false
		lost := w.vote(w.nodes[:1], 20, span)
		w.run(time.Second)
		left, heard := sentry.Stop()
		sentry.start()
		counted := sentry.givenUp()
		if left != len(lost) || heard || counted != len(lost) {
			t.Errorf("of %d lost votes, the stop names %d (heard: %v) and the next run counts %d", len(lost), left, heard, counted)
		}
	}
}

func TestTheLastSentryOfANetworkGoesOnServingItsValidators(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	validators, sentry := w.nodes[:2], w.nodes[2]
	for _, validator := range validators {
		validator.hideBehind(w.nodes[2:])
	}
	sentry.Guarded = []*peer.Peer{sentry.view[validators[0]], sentry.view[validators[1]]}
	w.run(2 * time.Second)
	w.nodes[3].Paused = true
	cast := w.vote(validators, 20, 10*time.Second)
	sentry.Contacts = nil // the overlay has given up on the other
	w.run(time.Second)
	counted := sentry.givenUp()
	cast = append(cast, w.vote(validators, 20, 10*time.Second)...)
	w.run(2 * Window)
	w.expect(w.nodes[:3], cast, 1)
	if more := sentry.givenUp() - counted; more > 0 {
		t.Errorf("%d votes are counted as not spread in a network that is whole", more)
	}
}

func TestASentryWithNoContactVotesAgainOnceItsValidatorIsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	validator := w.nodes[0]
	validator.hideBehind(w.nodes[1:])
	w.vote(w.nodes[1:], 5, time.Second)
	validator.Paused = true
	w.votePatiently(w.nodes[1:], 50, 3*time.Second)
	w.run(2 * Window)
	validator.Paused = false
	w.run(2 * time.Second)
	cast := w.vote(w.nodes[1:], 5, time.Second)
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
}

func TestAStoppingSentryOwesItsValidatorsVotesUntilTheyHaveSpread(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0, func(w *world) { w.nodes[1].up = 2 * mbit })
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:2])
	cast := validator.round(200, 1000)
	for _, n := range w.nodes[:2] {
		w.run(10 * time.Millisecond)
		if n == validator {
			w.clock.RunUntil(MaxWait, func() bool { return int(n.Status().Cast) == len(cast) })
		}
		w.clock.RunUntil(Window, func() bool {
			owed, _ := n.Stop()
			return owed == 0
		})
		n.Paused = true
	}
	w.run(Window)
	w.expect(w.nodes[2:], cast, 1)
	if owed, _ := sentry.Stop(); owed > 0 {
		t.Errorf("the sentry stopped with %d votes owed", owed)
	}
}

func TestSentriesTogetherKeepWithinTheirValidatorsDownlink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0, func(w *world) { w.nodes[0].down = 4 * mbit })
	validator := w.nodes[0]
	validator.hideBehind(w.nodes[1:4])
	cast := w.vote(w.nodes[4:], 1000, 6*time.Second) // about half of the downlink
	before := validator.received
	cast = append(cast, w.vote(w.nodes[4:], 1000, 5*time.Second)...)
	if share := float64(validator.received-before) / 5 / validator.down; share > pushedShare {
		t.Errorf("votes took %.2f times the downlink", share)
	}
	w.nodes[1].Paused = true
	cast = append(cast, w.vote(w.nodes[4:], 1000, 3*time.Second)...)
	w.run(Window)
	w.expect(w.nodes[:1], cast, 1)
}

func TestAValidatorWithAnotherSentryLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator := w.nodes[0]
	validator.hideBehind(w.nodes[1:3])
	w.clock.After(2*time.Second, func() { w.nodes[1].cutUpstream(validator) })
	taken, refused := w.votePatiently(w.nodes[:1], 500, 12*time.Second)
	w.run(2 * Window)
	w.expect(w.nodes[2:], taken, 1)
	if counted := validator.givenUp(); refused+counted > 0 {
		t.Errorf("%d casts were refused, and %d counted as not spread", refused, counted)
	}
}

func TestASentryThatDoesNotListAVoterIsNoWitnessAgainstTheOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator, blind := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:3])
	blind.do(func() { blind.SetNetwork(network.New("test", 3, nil, []ident.Key{blind.self})) })
	cast := w.vote(w.nodes[:1], 20, 20*time.Second)
	w.run(2 * Window)
	w.expect(w.nodes[2:], cast, 1)
	if counted := validator.givenUp(); counted > 0 {
		t.Errorf("%d of %d votes are counted as not spread", counted, len(cast))
	}
}

// The validator may take a while to find out, so only its later casts are judged.
func TestAValidatorThatNoSentryListsRefusesCasts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator, sentries, far := w.nodes[0], w.nodes[1:3], w.nodes[3]
	validator.hideBehind(sentries)
	for _, blind := range sentries {
		blind.do(func() { blind.SetNetwork(network.New("test", 3, nil, []ident.Key{blind.self})) })
	}
	w.trickle(w.nodes[:1], 20, countingTime)
	accepted := w.trickle(w.nodes[:1], 20, Window)
	w.run(2 * Window)
	if delivered := far.byVoter[validator.self]; len(accepted) > 0 && delivered == 0 {
		t.Errorf("the validator accepted %d votes that no sentry would pass on", len(accepted))
	}
	sentries[1].do(func() { sentries[1].SetNetwork(w.network) })
	w.run(idlePoll + 4*oneWay)
	cast := w.vote(w.nodes[:1], 20, Window)
	w.run(Window)
	w.expect(w.nodes[2:], cast, 1)
}

func TestVotesThatANodeAndItsOnlyPeerBothMissedAreCounted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	validator, sentry, voters := w.nodes[0], w.nodes[1], w.nodes[2:]
	validator.hideBehind(w.nodes[1:2])
	cast := w.vote(voters, 40, 2*time.Second)
	sentry.reaches = func(*node) bool { return false }
	cast = append(cast, w.trickle(voters, 40, 13*time.Second)...)
	sentry.reaches = nil
	w.run(2 * countingTime)
	w.expect(voters, cast, 1)
	counted := validator.counted("drop_vote_never_came") + validator.counted("drop_vote_outside_window") + w.givenUp()
	if lacking := validator.lacks(cast); counted < lacking {
		t.Errorf("the validator lacks %d votes, and it and the voters count %d", lacking, counted)
	}
}

// The sentry knows of the time before its start only from its contacts.
func TestAValidatorCountsTheVotesThatPassedWhileItsOnlySentryWasStopped(t *testing.T) {
	t.Parallel()
	const away = 20 * time.Second
	w := newWorld(t, 4, 0)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:2])
	cast := w.vote(w.nodes[2:], 40, time.Minute) // the last is still on its way
	sentry.Paused = true
	cast = append(cast, w.trickle(w.nodes[2:], 40, away)...)
	sentry.Paused = false
	sentry.start()
	validator.hideBehind(w.nodes[1:2])
	w.vote(w.nodes[2:], 40, time.Minute)
	counted := validator.countedLost() + validator.counted("drop_vote_outside_window")
	if lacking := validator.lacks(cast); lacking == 0 || counted != lacking {
		t.Errorf("the validator lacks %d votes, and counts %d", lacking, counted)
	}
	if s := validator.Status(); s.WithoutPeers < away {
		t.Errorf("after %v without its sentry: %+v", away, s)
	}
}

// loseOneOfTwoSentries has a sentry and its three validators vote after the other sentry has died.
// All four get every vote that was accepted.
func loseOneOfTwoSentries(t *testing.T) (sentry *node, refused int) {
	w := newWorld(t, 5, 0)
	validators, live, sentries := w.nodes[:3], w.nodes[:4], w.nodes[3:]
	for _, validator := range validators {
		validator.hideBehind(sentries)
	}
	for _, s := range sentries {
		s.Guarded = []*peer.Peer{s.view[validators[0]], s.view[validators[1]], s.view[validators[2]]}
	}
	w.vote(w.nodes, 100, 3*time.Second)
	sentries[1].Paused = true
	w.clock.After(8*time.Second, func() { sentries[0].Contacts = nil }) // the overlay gives up on the other
	taken, refused := w.votePatiently(live, 50, 13*time.Second)
	w.run(2 * Window)
	w.expect(live, taken, 1)
	return sentries[0], refused
}

func TestTheLastSentryRefusesNoCast(t *testing.T) {
	t.Parallel()
	if _, refused := loseOneOfTwoSentries(t); refused > 0 {
		t.Errorf("%d casts were refused", refused)
	}
}

func TestTheLastSentryCountsNoVoteThatEveryLiveNodeGot(t *testing.T) {
	t.Parallel()
	sentry, _ := loseOneOfTwoSentries(t)
	if counted := sentry.counted("drop_vote_not_spread"); counted > 0 {
		t.Errorf("%d votes are counted as not spread, and every live node got them", counted)
	}
}

func TestASentryAndItsValidatorRideOutAnOutageLikeAnyNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	validator, sentry := w.nodes[0], w.nodes[1]
	validator.hideBehind(w.nodes[1:2])
	cast := w.vote(w.nodes[2:3], 50, 2*Window)
	sentry.reaches = func(n *node) bool { return n == validator }
	cast = append(cast, w.vote(w.nodes[2:3], 50, Window+time.Second)...)
	sentry.reaches = nil
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}
