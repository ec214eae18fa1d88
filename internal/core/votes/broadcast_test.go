package votes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestPushAloneReachesEveryNode(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	w := newWorld(t, 3, 0)
	for range 50 {
		_ = w.nodes[0].cast("yes")
	}
	w.run(time.Second)
	w.expect(w.nodes, []string{"yes"}, 50)
}

func TestFastRelaysFillDatagramsAndSpareSlowUplinks(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	w := newWorld(t, 80, 2, pushOnly)
	for _, n := range w.nodes[70:] {
		n.Paused = true
	}
	cast := w.vote(w.nodes[:70], 200, time.Second)
	w.run(3 * time.Second)
	w.expect(w.nodes[:70], cast, 1)
}

func TestRecoveryCoversMuteRelaysAndLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100, 3, func(w *world) {
		w.Loss = 0.05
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
	t.Parallel()
	w := newWorld(t, 160, 3)
	island := w.nodes[:10]
	for _, n := range w.nodes[len(island):] {
		n.Paused = true
	}
	cast := w.vote(island[:3], 30, 3*time.Second)
	w.run(Window)
	w.expect(island, cast, 1)
}

func TestPeersThatServeNothingOfTheirTallyAreAvoided(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	asker, honest, swallower := w.nodes[0], w.nodes[1], w.nodes[2]
	swallower.filter = mute
	for range 100 {
		hoard := honest.sign(w.ballot(8), honest.wall())
		swallower.hear(honest, batch(hoard))
		w.run(30 * time.Millisecond)
	}
	if fit := asker.relay.relaySets.fit; fit(asker.view[swallower]) || !fit(asker.view[honest]) {
		t.Error("the swallower alone should be avoided")
	}
}

// The mute nodes claim the fastest uplinks, so they are the whole relay set at first.
func TestVoterGetsPastAMuteFirstHop(t *testing.T) {
	t.Parallel()
	const mutes = 3
	w := newWorld(t, 20, 0, pushOnly, func(w *world) {
		for i, n := range w.nodes {
			if i < mutes {
				n.filter = mute
			} else {
				n.up = 100 * mbit
			}
		}
	})
	voter := w.nodes[19:]
	cast := w.vote(voter, 200, 3*time.Second)
	w.run(3 * time.Second)
	w.expect(w.nodes[mutes:], cast, 1)
	if relaySet := voter[0].relay.relaySets.of(0).others; slices.ContainsFunc(relaySet, func(p *peer.Peer) bool { return p.Session.(*node).up > 100*mbit }) {
		t.Error("a mute relay is still in the voter's relay set")
	}
}

func TestRepeatedHandoffIsRelayedOnce(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	w := newWorld(t, 6, 0, func(w *world) { w.suite = suite.Real() })
	voter, forger, relay := w.nodes[0], w.nodes[1], w.nodes[2]
	genuine := voter.sign("genuine", voter.wall())
	for _, n := range w.nodes { // recovery would make up for a vote that was shadowed
		n.filter = func(m wire.Message) wire.Message {
			if _, asks := m.(*wire.VoteWant); asks {
				return nil
			}
			return m
		}
	}

	relay.hear(forger, &wire.VoteHandoff{Votes: []*wire.Vote{altered(genuine, "altered")}})
	relay.hear(voter, &wire.VoteHandoff{Votes: []*wire.Vote{genuine}})
	w.run(time.Second)
	w.nodes[3].hear(forger, &wire.VoteHandoff{Votes: []*wire.Vote{altered(genuine, "altered")}})
	w.run(time.Second)

	w.expect(w.nodes[1:], []string{"genuine"}, 1)
	w.expect(w.nodes, []string{"altered"}, 0)
	if got := w.counted("drop_vote_forged"); got != 2 {
		t.Errorf("%d forged votes were seen, want both", got)
	}
	if relay.view[forger].Score(w.clock.Now()) > 0.1 || relay.view[voter].Score(w.clock.Now()) < 1 {
		t.Error("the forger alone should lose its score")
	}
}

func TestRejectedVoteIsNeitherRelayedNorFetchedAgain(t *testing.T) {
	t.Parallel()
	judged := 0
	w := newWorld(t, 2, 0, func(w *world) {
		w.nodes[1].judge = func(v *wire.Vote) judge.Verdict {
			if judged++; string(v.Data) == "bad" {
				return judge.Reject
			}
			return judge.Accept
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
	t.Parallel()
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

func TestDeferredVoteIsRelayedOnlyOnceAcceptedAndExpiresOtherwise(t *testing.T) {
	t.Parallel()
	accepted := ""
	w := newWorld(t, 4, 0, pushOnly, func(w *world) {
		w.nodes[1].judge = func(v *wire.Vote) judge.Verdict {
			if string(v.Data) == accepted {
				return judge.Accept
			}
			return judge.NotYet
		}
	})
	voter, relay := w.nodes[0], w.nodes[1]
	relay.hear(voter, &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{voter.sign("soon", voter.wall()), voter.sign("never", voter.wall())}})
	w.run(2 * time.Second)
	w.expect(w.nodes, []string{"soon", "never"}, 0)
	accepted = "soon"
	w.run(retention)
	w.expect(w.nodes, []string{"soon"}, 1)
	w.expect(w.nodes, []string{"never"}, 0)
	if dropped, waiting := relay.counted("drop_vote_deferred"), len(relay.intake.queues[rejudge].entries); dropped != 1 || waiting > 0 {
		t.Errorf("%d were dropped, and %d still wait", dropped, waiting)
	}
}

func TestMoreDeferredVotesThanABatchStillPause(t *testing.T) {
	t.Parallel()
	const deferredVotes = maxBatch + 100
	asked := 0
	w := newWorld(t, 2, 0, pushOnly, func(w *world) {
		w.nodes[1].judge = func(*wire.Vote) judge.Verdict {
			asked++
			return judge.NotYet
		}
	})
	voter, relay := w.nodes[0], w.nodes[1]
	relay.takes = map[env.Work]time.Duration{env.VerifyVotes: time.Millisecond}
	for i := range deferredVotes {
		relay.hear(voter, &wire.VoteBatch{Votes: []*wire.Vote{voter.sign(fmt.Sprint(i), voter.wall())}})
	}
	w.run(time.Second)
	if each, rounds := asked/deferredVotes, int(time.Second/judgeAgain); each < rounds/2 || each > 2*rounds {
		t.Errorf("each vote was judged %d times in a second", each)
	}
}

// hideBehind leaves the node in touch with its sentries alone.
func (n *node) hideBehind(sentries []*node) {
	n.Hidden, n.upstream.met = true, nil
	n.Contacts = slices.DeleteFunc(n.Contacts, func(p *peer.Peer) bool { return !slices.Contains(sentries, p.Session.(*node)) })
	for _, other := range n.w.nodes {
		other.Contacts = slices.DeleteFunc(other.Contacts, func(p *peer.Peer) bool { return p == other.view[n] })
	}
	for _, sentry := range sentries {
		sentry.Guarded = []*peer.Peer{sentry.view[n]}
	}
}

func TestValidatorBehindSentriesIsOneHopFurther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 0, pushOnly)
	validator, sentries := w.nodes[0], w.nodes[1:3]
	validator.hideBehind(sentries)
	_, _ = validator.cast("out"), w.nodes[9].cast("in")
	w.run(2*oneWay + 10*time.Millisecond)
	w.expect(w.nodes, []string{"out", "in"}, 1)

	sentries[0].Paused = true
	cast := w.vote([]*node{validator, w.nodes[9]}, 20, time.Second)
	w.run(time.Second)
	w.expect(append(w.nodes[2:], validator), cast, 1)
}

func TestOnAnIdleNetworkAVoteWaitsForNoTimer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 0)
	for range 20 {
		for _, n := range w.nodes {
			_ = n.cast(string(n.self[:]))
		}
		w.run(oneWay + 3*time.Millisecond)
		for _, n := range w.nodes {
			if len(n.got) != len(w.nodes) {
				t.Fatalf("%d of the round's votes have come", len(n.got))
			}
			clear(n.got)
		}
		w.run(100 * time.Millisecond)
	}
}

func TestUnderLoadSignaturesAreVerifiedInLargeBatches(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 1)
	w.vote(w.nodes, 500, 4*time.Second)
	for _, n := range w.nodes {
		n.checked, n.jobs = 0, 0
	}
	w.vote(w.nodes, 500, 4*time.Second)
	sizes := make([]int, len(w.nodes))
	for i, n := range w.nodes {
		sizes[i] = n.checked / n.jobs
	}
	if slices.Sort(sizes); sizes[len(sizes)/2] < 16 {
		t.Errorf("the nodes' mean batches are %v", sizes)
	}
}

func TestVoteThatOnlyASlowVoterHoldsReachesEveryone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 2, func(w *world) { w.nodes[0].up = 10 * mbit })
	voter := w.nodes[0]
	for range 10 {
		voter.filter = mute // for as long as the push tries
		cast := w.vote(w.nodes[:1], 1, time.Second)
		voter.filter = nil
		w.run(Window)
		w.expect(w.nodes, cast, 1)
	}
}

func TestAlteredEchoDoesNotPassForTheWork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 0, pushOnly, func(w *world) {
		for _, n := range w.nodes[2:] {
			n.up = 100 * mbit
		}
		w.nodes[0].up = 10 * mbit
	})
	w.nodes[0].recovery.timer.Stop()        // nobody answers polls here, so one would make it suspect the relay
	w.vote(w.nodes[2:], 400, 3*time.Second) // so that there is a relay set
	w.run(400 * time.Millisecond)
	w.nodes[1].corrupt()
	cast := w.vote(w.nodes[:1], 200, time.Second)
	w.run(2 * time.Second)
	w.expect(w.nodes, cast, 1)
	if w.counted("drop_vote_forged") == 0 {
		t.Error("no vote went through the corrupt relay")
	}
}

func TestVotesPassThroughTheOnlyRelayOnceItStopsCorrupting(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	voter, relay, n := w.nodes[0], w.nodes[1], w.nodes[2]
	voter.Contacts, n.Contacts = []*peer.Peer{voter.view[relay]}, []*peer.Peer{n.view[relay]}
	relay.corrupt()
	w.vote(w.nodes[:1], 20, 20*time.Second)
	if n.counted("drop_vote_forged") == 0 || len(n.got) > 0 {
		t.Fatal("the relay was not found out")
	}
	relay.filter = nil
	cast := w.vote(w.nodes[:1], 20, 2*time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}

func TestVotesSpreadAmongTheFewWhoseClocksAreRight(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60, 2)
	right := w.nodes[:5]
	for _, n := range w.nodes[len(right):] {
		n.Skew = time.Hour
	}
	cast := w.vote(right, 10, 5*time.Second)
	w.run(Window)
	w.expect(right, cast, 1)
}

// Its table is full of suspects, as it is until a partition has lasted long enough to empty it.
func TestANodeWithOneLiveContactKeepsPollingIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 200, 3)
	voter, n := w.nodes[0], w.nodes[1]
	for _, o := range w.nodes[2:] {
		o.Paused = true
	}
	voter.Contacts = slices.DeleteFunc(voter.Contacts, func(p *peer.Peer) bool { return p == voter.view[n] })
	var cast []string
	for range 150 { // it is given them, since a node that no contact answers refuses to cast
		cast = append(cast, w.ballot(128))
		voter.hear(w.nodes[2], batch(voter.sign(cast[len(cast)-1], voter.wall())))
		w.run(200 * time.Millisecond)
	}
	w.run(Window)
	w.expect(w.nodes[:2], cast[25:], 1)
}

func TestAForgerGetsFewVotesVerified(t *testing.T) {
	t.Parallel()
	for named, heard := range map[int]int{1: 1, 2: 0} {
		w := newWorld(t, 3, 0, pushOnly)
		n, forger := w.nodes[0], w.nodes[2]
		for range 2000 {
			n.hear(forger, batch(altered(w.nodes[named].sign("x", n.wall()), "forged")))
			w.run(10 * time.Millisecond)
		}
		if got := n.counted("drop_vote_forged"); got == 0 || got > 15 {
			t.Errorf("%d forgeries were verified in 20 s", got)
		}
		n.view[forger].Forged(w.clock.Now())
		n.hear(forger, batch(forger.sign("its own", n.wall())))
		w.run(time.Second)
		w.expect(w.nodes[:1], []string{"its own"}, heard)
	}
}
