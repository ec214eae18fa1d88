package votes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/longtest"
)

// The sides fetch each other's votes while they compare their counts, so those are of every stage between.
func TestNoVoteIsReportedAsLostAfterAPartitionThatLostNone(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			draw := rand.New(rand.NewPCG(seed, 0))
			upTo := func(d time.Duration) time.Duration { return time.Duration(draw.Int64N(int64(d))) }
			w := newWorld(t, 7, 0, func(w *world) {
				for _, n := range w.nodes {
					n.takes = map[env.Work]time.Duration{env.VerifyVotes: time.Millisecond + upTo(100*time.Millisecond), env.VerifyBackground: time.Millisecond + upTo(300*time.Millisecond)}
				}
			})
			w.nodes[6].hideBehind(w.nodes[4:6])
			voters := []*node{w.nodes[0], w.nodes[1], w.nodes[6]}
			w.run(retention + Window + upTo(periodLength))
			cast := w.vote(voters, 100, 3*time.Second)
			w.part(w.nodes[1+draw.IntN(4):])
			apart, _ := w.votePatiently(voters, 100, 6*time.Second+upTo(8*time.Second))
			w.part(nil)
			after, _ := w.votePatiently(voters, 100, 2*time.Second)
			w.run(tellingTime)
			w.expect(w.nodes, slices.Concat(cast, apart, after), 1)
			for i, n := range w.nodes {
				if n.missed > 0 {
					t.Errorf("node %d has every vote, and its readers were told of %d", i, n.missed)
				}
			}
		})
	}
}

// A node's hearsay comes back to it. If that were more than it knows of, each round would add to every node's losses.
func TestAVoteThatIsCountedThenDroppedThenFetchedIsLostNowhere(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	n, voter := w.nodes[0], w.nodes[1]
	w.run(retention + Window)
	w.part(w.nodes[:1])
	data := w.ballot(128)
	vote := voter.sign(data, voter.wall())
	for _, other := range w.nodes[1:] {
		other.hear(w.nodes[1+(slices.Index(w.nodes, other))%3], batch(vote))
	}
	w.run(2 * Window)
	n.pace.pressed = true // so that it fetches nothing yet
	w.part(nil)
	if !w.clock.RunUntil(Window, func() bool { return n.counted("drop_vote_never_came") == 1 }) {
		t.Fatal("the vote is not counted")
	}
	n.hear(voter, batch(vote)) // too old for a push
	n.pace.pressed = false
	w.run(2 * time.Minute)
	w.expect(w.nodes, []string{data}, 1)
	for i, other := range w.nodes {
		if other.missed > 0 {
			t.Errorf("node %d has every vote, and its readers were told of %d", i, other.missed)
		}
	}
}

func TestVotesThatAValidatorCastWhileItsSentriesWereDownAreReported(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 0)
	validator, sentry, n := w.nodes[0], w.nodes[1], w.nodes[2]
	validator.hideBehind(w.nodes[1:2])
	w.vote(w.nodes[3:], 50, retention+Window)
	w.part(w.nodes[1:2])
	validator.reaches = func(*node) bool { return false }
	var cast []string
	for range 10 { // the others' votes hide these in the totals
		if data := w.ballot(128); validator.cast(data) == nil {
			cast = append(cast, data)
		}
		w.vote(w.nodes[3:], 100, 100*time.Millisecond)
	}
	w.vote(w.nodes[3:], 50, retention+2*Window)
	sentry.start()
	w.part(nil)
	validator.hideBehind(w.nodes[1:2])
	w.run(2 * tellingTime)
	if w.expect([]*node{n}, cast, 0); len(cast) > 0 && len(n.reports) == 0 {
		t.Errorf("%d votes were lost, and readers were told of none", len(cast))
	}
}
