package votes

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const capacity = network.DefaultVoteCapacity

// flood offers the loud voters 32,000 votes a second in all, and the quiet ones 200, of which none may be refused.
// It returns all that were accepted.
func (w *world) flood(loud, quiet []*node, d time.Duration) (accepted []string) {
	for range d / (10 * time.Millisecond) {
		for i := range 320 {
			data := w.ballot(8)
			if loud[i%len(loud)].cast(data) == nil {
				accepted = append(accepted, data)
			}
		}
		accepted = append(accepted, w.vote(quiet, 200, 10*time.Millisecond)...)
	}
	return accepted
}

func TestOverCapacityLoudVotersAreRefusedAndNoAcceptedVoteIsLost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const seconds = 8
	w := newWorld(t, 6, 0, func(w *world) { w.suite = unsigned{} })
	loud := w.nodes[:4]
	accepted := w.flood(loud, w.nodes[4:5], seconds*time.Second)
	if len(accepted) < seconds*capacity || !w.nodes[5].Status().Shedding {
		t.Errorf("%d votes were accepted in %d s, and a watcher's status is %+v", len(accepted), seconds, w.nodes[5].Status())
	}
	w.run(Window)
	later, refused := w.votePatiently(loud[:1], 9000, 2*time.Second)
	if refused > 0 {
		t.Errorf("%d casts were refused after the overload", refused)
	}
	w.run(Window)
	w.expect(w.nodes, append(accepted, later...), 1)
}

// setCapacity reloads the network file on some nodes.
func (w *world) setCapacity(nodes []*node, votesPerSecond int) {
	changed := *w.network
	changed.VoteCapacity = votesPerSecond
	for _, n := range nodes {
		n.do(func() { n.SetNetwork(&changed) })
	}
}

func TestTheNetworkFileSetsTheCapacity(t *testing.T) {
	t.Parallel()
	capacities := []int{network.MinVoteCapacity}
	if longtest.Enabled() {
		capacities = append(capacities, network.MaxVoteCapacity)
	}
	for _, set := range capacities {
		w := newWorld(t, 5, 0, func(w *world) { w.suite = unsigned{} })
		w.setCapacity(w.nodes, set)
		accepted := w.trickle(w.nodes, 3*set/2, 6*time.Second)
		last := w.trickle(w.nodes, 3*set/2, 2*time.Second)
		if len(last) < 3*set/2 || len(last) > 5*set/2 {
			t.Errorf("%d votes were accepted in two seconds, at a capacity of %d", len(last), set)
		}
		w.run(Window)
		w.expect(w.nodes, append(accepted, last...), 1)
	}
}

func TestANodeWithALowerCapacityCountsWhatItShedsAndCostsTheOthersNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1, func(w *world) { w.suite = unsigned{} })
	low, others := w.nodes[0], w.nodes[1:]
	w.setCapacity(w.nodes[:1], network.MinVoteCapacity)
	cast := w.vote(others, 3*network.MinVoteCapacity, 5*time.Second)
	w.run(3 * Window)
	w.expect(others, cast, 1)
	lost, counted := len(cast)-len(low.got), low.counted("drop_vote_shed")+low.counted("drop_vote_never_came")
	if low.counted("drop_vote_shed") == 0 || counted-low.counted("votes_regained") < lost {
		t.Errorf("it lost %d votes, and counted %d", lost, counted)
	}
}

func TestAVoterRefusesTheVotesThatItWouldShed(t *testing.T) {
	t.Parallel()
	const fair = 100
	w := newWorld(t, 4, 0)
	w.clock.Every(time.Millisecond, func() {
		for _, n := range w.nodes {
			n.load.ceiling, n.load.since = fair*ranksPerVote-1, w.clock.Now()
		}
	})
	w.run(time.Millisecond)
	accepted := w.trickle(w.nodes[:1], 10*fair, 4*time.Second)
	w.run(Window)
	w.expect(w.nodes, accepted, 1)
	if len(accepted) < 4*fair {
		t.Errorf("only %d votes were accepted in 4 s", len(accepted))
	}
}

// reportRation has the node say in its tallies that the network is overloaded.
func (n *node) reportRation(ration uint16) {
	n.filter = func(m wire.Message) wire.Message {
		tally, ok := m.(*wire.VoteTally)
		if !ok {
			return m
		}
		changed := *tally
		changed.Ration = ration
		return &changed
	}
}

func TestFewPeersCannotRationAVoter(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ peers, liars int }{{1, 1}, {2, 1}, {3, 2}, {12, 8}, {30, 10}} {
		t.Run(fmt.Sprintf("%d of %d", c.liars, c.peers), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1+c.peers, 0, func(w *world) { w.suite = unsigned{} })
			for _, liar := range w.nodes[1:][:c.liars] {
				liar.reportRation(1)
			}
			for range 60 {
				w.vote(w.nodes[:1], 20, time.Second/2)
				if w.nodes[0].Status().Shedding {
					t.Fatal("the voter is rationed")
				}
			}
		})
	}
}

func TestMostPeersCanRationAVoterButNotBelowAnEqualShare(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0, func(w *world) { w.suite = unsigned{} })
	voter := w.nodes[0]
	for _, n := range w.nodes[1:] {
		n.reportRation(1)
	}
	w.clock.Every(time.Second, func() {
		for _, n := range w.nodes[1:] {
			if err := n.cast(w.ballot(8)); err != nil {
				t.Errorf("a quiet voter: %v", err)
			}
		}
	})
	w.run(3 * Window)
	w.trickle(w.nodes[:1], 5000, 2*time.Second)
	equalShare := int(rationedShare*capacity) / len(w.nodes)
	if accepted := len(w.trickle(w.nodes[:1], 5000, time.Second)); accepted < equalShare*9/10 || accepted > equalShare*11/10 {
		t.Errorf("%d votes were accepted in a second, want about %d", accepted, equalShare)
	}
	for _, n := range w.nodes {
		n.filter = nil
	}
	w.run(Window)
	for range 2 * equalShare {
		if err := voter.cast(w.ballot(8)); errors.Is(err, ErrOverload) {
			t.Fatal("the voter is still rationed")
		}
		w.run(time.Second / 5000)
	}
}

// Hostile voters keep to no ration.
func TestRelaysShedTheVotesOfKeysThatKeepToNoRation(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const rate = 8000
	w := newWorld(t, 7, 0, func(w *world) { w.suite = unsigned{} })
	loud, honest := w.nodes[:4], w.nodes[4:]
	for _, n := range loud {
		n.Paused = true
	}
	w.run(Window)
	storm := w.clock.Every(time.Millisecond, func() {
		for _, n := range loud {
			var votes []*wire.Vote
			for range rate / 1000 {
				vote := n.sign(w.ballot(8), n.wall())
				vote.Rank = uint16(w.rand.IntN(rate * ranksPerVote))
				votes = append(votes, vote)
			}
			for _, relay := range honest {
				relay.hear(n, batch(votes...))
			}
		}
	})
	quiet := w.vote(honest[:1], 100, 4*time.Second)
	before := honest[1].Status().Delivered
	quiet = append(quiet, w.vote(honest[:1], 100, 2*time.Second)...)
	if got := honest[1].Status().Delivered - before; got < capacity*3/2 || got > capacity*5/2 {
		t.Errorf("%d votes were delivered in two seconds, want about %d", got, 2*capacity)
	}
	storm.Stop()
	w.run(Window)
	w.expect(honest, quiet, 1)
}
