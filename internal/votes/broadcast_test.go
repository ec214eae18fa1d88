package votes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/network"
	"github.com/larkcast/larkcast/internal/suite"
	"github.com/larkcast/larkcast/internal/wire"
)

func TestPushAloneReachesEveryNode(t *testing.T) {
	for _, size := range []struct{ nodes, depth int }{{1, 0}, {2, 0}, {30, 0}, {80, 2}, {150, 6}} {
		t.Run(fmt.Sprint(size.nodes, " nodes"), func(t *testing.T) {
			w := newWorld(t, size.nodes, size.depth, pushOnly)
			cast := w.vote(w.nodes, 200, time.Second)
			w.run(time.Second)
			w.expect(w.nodes, cast, 1)
			if n := w.counted("votes_rerouted"); n > 0 {
				t.Errorf("%d votes were rerouted on a faultless network", n)
			}
		})
	}
}

func TestSmallestAndLargestVotesWithRealSignatures(t *testing.T) {
	w := newWorld(t, 6, 0, func(w *world) { w.suite = suite.Real() })
	cast := []string{"x", w.ballot(MaxSize), w.ballot(MaxSize), "y"}
	for _, data := range cast {
		if err := w.nodes[0].cast(data); err != nil {
			t.Fatal(err)
		}
	}
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
	if got := w.nodes[5].byVoter[w.nodes[0].self]; got != len(cast) {
		t.Errorf("%d votes came with the voter's whole key, want %d", got, len(cast))
	}
}

func TestSameDataCastTwiceIsTwoVotes(t *testing.T) {
	w := newWorld(t, 3, 0)
	for range 50 {
		_ = w.nodes[0].cast("yes")
	}
	w.run(time.Second)
	w.expect(w.nodes, []string{"yes"}, 50)
}

func TestFastRelaysFillDatagramsAndSpareSlowUplinks(t *testing.T) {
	w := newWorld(t, 60, 1, func(w *world) {
		for _, n := range w.nodes[20:] {
			n.up = 10 * mbit
		}
	})
	cast := w.vote(w.nodes, 1000, 3*time.Second)
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
	total := 0
	for i, n := range w.nodes {
		if total += n.sent; i >= 20 && float64(n.sent) > 0.1*3*n.up {
			t.Errorf("slow node %d sent %d bytes", i, n.sent)
		}
	}
	if ratio := float64(total) / float64(len(w.nodes)*len(cast)*(128+64)); ratio > 1.4 {
		t.Errorf("upload is %.2f times the signed bytes", ratio)
	}
}

func TestHandoffsToDeadRelaysAreRerouted(t *testing.T) {
	w := newWorld(t, 80, 2, pushOnly)
	for _, n := range w.nodes[70:] {
		n.dead = true
	}
	cast := w.vote(w.nodes[:70], 200, time.Second)
	w.run(3 * time.Second)
	w.expect(w.nodes[:70], cast, 1)
}

func TestRecoveryCoversMuteRelaysAndLoss(t *testing.T) {
	w := newWorld(t, 100, 3, func(w *world) {
		w.loss = 0.05
		for _, n := range w.nodes[80:] {
			n.filter = mute
		}
	})
	cast := w.vote(w.nodes[:80], 300, 2*time.Second)
	w.run(Window)
	w.expect(w.nodes[:80], cast, 1)
}

// The tables still list everybody, as they do in the first seconds of a partition.
func TestVotesSpreadOnTheSmallSideOfAPartition(t *testing.T) {
	w := newWorld(t, 160, 3)
	island := w.nodes[:10]
	for _, n := range w.nodes[len(island):] {
		n.dead = true
	}
	cast := w.vote(island[:3], 30, 3*time.Second)
	w.run(Window)
	w.expect(island, cast, 1)
}

func TestPeersThatServeNothingOfTheirTallyAreAvoided(t *testing.T) {
	w := newWorld(t, 3, 0)
	asker, honest, swallower := w.nodes[0], w.nodes[1], w.nodes[2]
	swallower.filter = mute
	for range 100 {
		hoard := honest.sign(w.ballot(8), honest.wall())
		swallower.hear(honest, batch(hoard))
		w.run(30 * time.Millisecond)
	}
	if asker.relay.eligible(asker.view[swallower]) || !asker.relay.eligible(asker.view[honest]) {
		t.Error("the swallower alone should be avoided")
	}
}

// The mute nodes claim the fastest uplinks, so they are the whole crew at first.
func TestVoterGetsPastAMuteFirstHop(t *testing.T) {
	w := newWorld(t, 20, 0, pushOnly, func(w *world) {
		for i, n := range w.nodes {
			if i < minCrew {
				n.filter = mute
			} else {
				n.up = 100 * mbit
			}
		}
	})
	voter := w.nodes[19:]
	cast := w.vote(voter, 200, 3*time.Second)
	w.run(3 * time.Second)
	w.expect(w.nodes[minCrew:], cast, 1)
	if got := voter[0].counted("vote_relays_benched"); got < minCrew {
		t.Errorf("the voter benched %d relays, want all %d mute ones", got, minCrew)
	}
}

func TestRepeatedHandoffIsRelayedOnce(t *testing.T) {
	w := newWorld(t, 10, 0, pushOnly)
	a, b := w.nodes[0], w.nodes[1]
	m := &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{a.sign("again", a.wall())}}
	for range 20 {
		b.hear(a, m)
		w.run(100 * time.Millisecond)
	}
	w.expect(w.nodes[1:], []string{"again"}, 1)
	if n := w.counted("votes_duplicate"); n > 0 {
		t.Errorf("%d duplicates were sent", n)
	}
}

func TestAlteredCopyIsNotRelayedAndDoesNotShadowTheVote(t *testing.T) {
	w := newWorld(t, 6, 0, func(w *world) { w.suite = suite.Real() })
	voter, forger, relay := w.nodes[0], w.nodes[1], w.nodes[2]
	genuine := voter.sign("genuine", voter.wall())
	altered := *genuine
	altered.Data = []byte("altered")
	for _, n := range w.nodes { // recovery would make up for a vote that was shadowed
		n.filter = func(m wire.Message) wire.Message {
			if _, asks := m.(*wire.VoteWant); asks {
				return nil
			}
			return m
		}
	}

	relay.hear(forger, &wire.VoteHandoff{Votes: []*wire.Vote{&altered}})
	relay.hear(voter, &wire.VoteHandoff{Votes: []*wire.Vote{genuine}})
	w.run(time.Second)
	// A node that has the vote relays its own copy, whatever it is handed.
	w.nodes[3].hear(forger, &wire.VoteHandoff{Votes: []*wire.Vote{&altered}})
	w.run(time.Second)

	w.expect(w.nodes[1:], []string{"genuine"}, 1)
	w.expect(w.nodes, []string{"altered"}, 0)
	if got := w.counted("drop_vote_forged"); got != 1 {
		t.Errorf("%d forged votes were seen, want only the first", got)
	}
	if !relay.view[forger].Shunned(w.clock.Now()) || relay.view[voter].Shunned(w.clock.Now()) {
		t.Error("the forger alone should be shunned")
	}
}

func TestRejectedVoteIsNeitherRelayedNorFetchedAgain(t *testing.T) {
	judged := 0
	w := newWorld(t, 2, 0, func(w *world) {
		w.nodes[1].validate = func(_ ident.Key, data []byte) bool {
			judged++
			return string(data) != "bad"
		}
	})
	voter, judge := w.nodes[0], w.nodes[1]
	judge.filter = func(m wire.Message) wire.Message {
		if b, ok := m.(*wire.VoteBatch); ok && slices.ContainsFunc(b.Votes, func(v *wire.Vote) bool { return string(v.Data) == "bad" }) {
			t.Error("the rejected vote was sent on")
		}
		return m
	}
	bad := voter.sign("bad", voter.wall())
	for range 3 {
		judge.hear(voter, &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{bad}})
		w.run(100 * time.Millisecond)
	}
	_ = voter.cast("good")
	w.run(Window)
	w.expect(w.nodes, []string{"good"}, 1)
	w.expect(w.nodes, []string{"bad"}, 0)
	if judged != 2 {
		t.Errorf("two votes were judged %d times", judged)
	}
}

func TestNodesThatLearnOfAVoterLateStillGetItsVotes(t *testing.T) {
	w := newWorld(t, 40, 1)
	newcomer, late := w.nodes[0], w.nodes[20:]
	old := network.New("test", 3, nil, slices.DeleteFunc(slices.Clone(w.network.Voters), func(k ident.Key) bool { return k == newcomer.self }))
	for _, n := range late {
		n.SetNetwork(old)
	}
	cast := w.vote(w.nodes[:1], 100, time.Second)
	w.run(time.Second)
	w.expect(late, cast, 0)
	for _, n := range late {
		n.SetNetwork(w.network)
	}
	w.run(Window)
	w.expect(w.nodes, cast, 1)
	if n := w.counted("drop_vote_forged"); n > 0 {
		t.Errorf("%d honest votes were taken for forgeries", n)
	}
}
