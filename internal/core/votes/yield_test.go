package votes

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// laggard is a network of two, whose first node lags.
func laggard(t *testing.T, setup ...func(*world)) (w *world, n, voter *node) {
	w = newWorld(t, 2, 0, append(setup, func(w *world) { w.nodes[0].late = 40 * time.Millisecond })...)
	w.nodes[0].env.Every(5*time.Millisecond, func() {}) // so that its timers show it
	w.run(2 * time.Second)
	return w, w.nodes[0], w.nodes[1]
}

// storm gives the node 2,500 votes a second from the voter, which the voter does not hold itself.
func (n *node) storm(voter *node, d time.Duration) (cast []string) {
	const step, perStep = 2 * time.Millisecond, 5
	for range d / step {
		var votes []*wire.Vote
		for range perStep {
			data := n.w.ballot(16)
			cast = append(cast, data)
			votes = append(votes, voter.sign(data, voter.wall()))
		}
		n.w.clock.After(n.turnAfter(0), func() { n.hear(voter, batch(votes...)) })
		n.w.run(step)
	}
	return cast
}

func TestABacklogOfVotesWaitsForABlockToo(t *testing.T) {
	t.Parallel()
	w, n, voter := laggard(t)
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: time.Second, env.VerifyBackground: time.Second}
	cast := n.storm(voter, 3*time.Second)
	n.takes, n.busy = nil, true
	checked := n.checked
	w.run(1500 * time.Millisecond)
	if n.checked != checked {
		t.Errorf("%d votes were verified during the block", n.checked-checked)
	}
	n.busy = false
	w.run(Window)
	w.expect(w.nodes[:1], cast, 1)
}

func TestVotesHaveLowPriorityOnlyForATermAfterASlowBlockAndItStarvesNone(t *testing.T) {
	t.Parallel()
	w, n, voter := laggard(t)
	var cast []string
	background := func(d time.Duration) int {
		before := n.background
		cast = append(cast, n.storm(voter, d)...)
		return n.background - before
	}
	arrived := func(took time.Duration) { n.do(func() { n.BlockArrived(took) }) }
	arrived(slowBlock)
	if count := background(3 * time.Second); count != 0 {
		t.Errorf("%d votes had low priority though blocks were in time", count)
	}
	arrived(2 * slowBlock)
	background(blockLead) // the next block is due
	if count := background(time.Second); count < 2000 {
		t.Errorf("only %d votes had low priority after a slow block", count)
	}
	w.run(starvedTerm - 4*time.Second - blockLead)
	background(3100 * time.Millisecond)
	if count := background(500 * time.Millisecond); count != 0 {
		t.Errorf("%d votes had low priority after the term", count)
	}
	arrived(2 * slowBlock)
	arrived(fastBlock / 2)
	if count := background(500 * time.Millisecond); count != 0 {
		t.Errorf("%d votes had low priority after a fast block", count)
	}
	// On a machine that is never idle, a batch of low priority takes seconds.
	n.takes = map[env.Work]time.Duration{env.VerifyBackground: 2 * time.Second}
	arrived(2 * slowBlock)
	background(6 * time.Second)
	w.run(Window)
	w.expect(w.nodes[:1], cast, 1)
}

func TestAStuckBackgroundHoldsUpNoRelayingAndDeliversNothingTwiceOrUnjudged(t *testing.T) {
	t.Parallel()
	w, n, voter := laggard(t, pushOnly, func(w *world) {
		w.nodes[0].judge = func(v *wire.Vote) judge.Verdict {
			if string(v.Data) == "invalid" {
				return judge.Reject
			}
			return judge.Accept
		}
	})
	n.do(func() { n.BlockArrived(2 * slowBlock) })
	n.storm(voter, 3*time.Second)
	n.takes = map[env.Work]time.Duration{env.VerifyBackground: 2 * time.Second}
	both := voter.sign("both ways", voter.wall())
	n.hear(voter, batch(both, voter.sign("invalid", voter.wall()), voter.sign("valid", voter.wall()), altered(both, "forged")))
	n.storm(voter, 300*time.Millisecond)
	if !n.intake.background.running || n.got["valid"] > 0 {
		t.Fatal("the votes did not go to the background")
	}
	n.hear(voter, &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{both}})
	w.run(time.Second)
	w.expect(w.nodes, []string{"both ways"}, 1)
	w.run(Window)
	w.expect(w.nodes, []string{"both ways"}, 1)
	w.expect(w.nodes[:1], []string{"valid"}, 1)
	w.expect(w.nodes, []string{"invalid", "forged"}, 0)
}

func TestEveryVoteThatASlowNodeLosesIsCountedOnceAndNoneIsFetched(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	overloadSlowNode(t, time.Second, 2*Window+grace)
	if overloadSlowNode(t, 4*time.Second, retention+2*Window) == 0 {
		t.Error("the slower node regained all that it dropped")
	}
}

// overloadSlowNode checks the counts of a node that takes some time for each batch, a while after a storm.
// It returns how many votes that node dropped and did not regain.
func overloadSlowNode(t *testing.T, perBatch, after time.Duration) (lost int) {
	w, n, voter := laggard(t)
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: perBatch, env.VerifyBackground: perBatch}
	n.storm(voter, time.Second)
	w.run(200 * time.Millisecond) // to the next slot
	// The voter has all of these. The push misses one in ten.
	due := 2500
	for range 2000 {
		var votes []*wire.Vote
		for range 10 {
			votes = append(votes, voter.sign(w.ballot(16), voter.wall()))
		}
		due += len(votes)
		voter.hear(n, batch(votes...))
		n.hear(voter, batch(votes[1:]...))
		w.run(4 * time.Millisecond)
	}
	if served := voter.counted("votes_served"); served > 0 {
		t.Errorf("the node fetched %d votes that it had no time for", served)
	}
	voter.filter = mute
	w.run(after)
	dropped := n.counted("drop_vote_check_queue_full") + n.counted("drop_vote_no_time")
	missed := n.counted("drop_vote_never_came")
	lost = dropped - n.counted("votes_regained")
	if dropped == 0 || missed != 2000 || len(n.got)+lost+missed != due {
		t.Errorf("at %v a batch, of %d votes %d were delivered, %d dropped for good and %d counted as missed", perBatch, due, len(n.got), lost, missed)
	}
	return lost
}

func TestAVoterThatHasNoTimeToSpreadItsVotesRefusesMore(t *testing.T) {
	t.Parallel()
	w, n, voter := laggard(t)
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: 2 * time.Second}
	n.storm(voter, 100*time.Millisecond)
	first := n.cast("first")
	w.run(burstWait + 100*time.Millisecond)
	second := n.cast("second")
	if first != nil || !errors.Is(second, ErrBusy) {
		t.Fatalf("the casts got %v and %v", first, second)
	}
	n.takes = nil
	w.run(Window)
	w.expect(w.nodes, []string{"first"}, 1)
}

// starve has every node lag, see a storm, and find its blocks slow. The last of those has just arrived.
func (w *world) starve(interval time.Duration) {
	for _, n := range w.nodes {
		n.late = 40 * time.Millisecond
		n.env.Every(5*time.Millisecond, func() {}) // so that its timers show it
	}
	w.trickle(w.nodes, 3*stormRate/2, 2*time.Second)
	for range 2 {
		w.run(interval)
		for _, n := range w.nodes {
			n.do(func() {
				n.load.busy = 10 * stormRate // which outlasts the test
				n.BlockArrived(slowBlock + 200*time.Millisecond)
			})
		}
	}
}

func TestAStarvedRelayPausesFromWhenABlockIsDueUntilAfterIt(t *testing.T) {
	t.Parallel()
	const interval = 3 * time.Second
	w := newWorld(t, 2, 0, pushOnly)
	relay, member := w.nodes[0], w.nodes[1]
	w.starve(interval)
	w.run(interval - slowBlock - 150*time.Millisecond)
	relay.hear(member, &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{member.sign("x", member.wall())}})
	sent := relay.sent
	w.run(blockLead - 200*time.Millisecond)
	relay.busy = true
	w.run(500 * time.Millisecond)
	relay.busy = false
	w.run(blockTail)
	if relay.sent > sent {
		t.Error("it sent the vote while the block was on its way")
	}
	w.run(Window)
	w.expect(w.nodes, []string{"x"}, 1)
}

func TestAStarvedNeighbourhoodSharesItsLastHop(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	relaySetSize := func() int {
		n := w.nodes[0]
		n.load.peakBytes = 1e6
		return len(n.relay.relaySets.draw(task{lastHop: true}).others)
	}
	calm := relaySetSize()
	w.starve(time.Second)
	if starved := relaySetSize(); calm > 1 || starved < 5 {
		t.Errorf("the relay set had %d other members, and then %d", calm, starved)
	}
}

func TestAVoteThatHasLeftTheWindowIsDeliveredButNotRelayed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0, pushOnly)
	relay, member := w.nodes[0], w.nodes[1]
	w.run(Window)
	relay.takes = map[env.Work]time.Duration{env.VerifyVotes: 2 * time.Second}
	relay.hear(member, &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{member.sign("x", member.wall().Add(time.Second-Window))}})
	w.run(Window)
	if relay.got["x"] != 1 || relay.counted("drop_vote_too_old_to_relay") != 1 || member.counted("drop_vote_outside_window") > 0 {
		t.Errorf("the relay counted %v, and the member %v", relay.env.Counts(), member.env.Counts())
	}
}

func TestAStarvedVoterRepairsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 1)
	w.starve(time.Second)
	voter, before := w.nodes[0], w.nodes[0].counted("votes_repaired")
	vote := voter.sign("x", voter.wall().Add(-starvedPushTime-time.Second/10))
	voter.do(func() {
		voter.window.add(vote)
		voter.relay.repairs.watch(vote, false)
	})
	voter.hear(w.nodes[1], &wire.VoteWant{MaxRank: noCeiling, Filters: []wire.SlotFilter{{Slot: vote.Time >> slotBits, Parts: 1}}})
	if voter.counted("votes_repaired") > before {
		t.Error("the vote was pushed to the whole network again")
	}
}

func TestBlocksThatAreAlwaysDueLeaveVotesAThirdOfTheTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0, pushOnly)
	n, voter := w.nodes[0], w.nodes[1]
	w.starve(time.Second)
	w.clock.Every(100*time.Millisecond, func() {
		n.do(func() {
			n.load.busy = 10 * stormRate
			n.BlockArrived(fastBlock)
		})
	})
	w.run(time.Second)
	n.hear(voter, batch(voter.sign("x", voter.wall())))
	w.run(maxPause + minResume)
	w.expect(w.nodes[:1], []string{"x"}, 1)
}

func TestVotesThatPileUpForSecondsAreAllDelivered(t *testing.T) {
	t.Parallel()
	w, n, voter := laggard(t)
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: 6 * time.Second}
	cast := n.storm(voter, 5500*time.Millisecond)
	n.takes = nil
	w.run(Window)
	w.expect(w.nodes[:1], cast, 1)
}

func TestAStarvedNetworkRelaysAVoteForAsLongAsItCanBeDelivered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0, pushOnly)
	relay, member := w.nodes[0], w.nodes[1]
	w.starve(3 * time.Second)
	late, stale := member.sign("late", member.wall().Add(-Window-time.Second)), member.sign("stale", member.wall().Add(-Window-grace-time.Second))
	for range 2 {
		relay.hear(member, &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{late, stale}})
		w.run(1500 * time.Millisecond)
	}
	w.run(Window)
	w.expect(w.nodes, []string{"late"}, 1)
	w.expect(w.nodes, []string{"stale"}, 0)
}

func TestAStarvedRelaySendsAllThatAPauseHasPiledUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0, pushOnly)
	relay, member := w.nodes[0], w.nodes[1]
	w.starve(3 * time.Second)
	relay.up = 10 * mbit
	var cast []string
	for range 3 * maxBatch {
		cast = append(cast, w.ballot(128))
		relay.hear(member, &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{member.sign(cast[len(cast)-1], member.wall())}})
	}
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}

// It would otherwise fetch the votes that their relays hold back, and in the middle of a block.
func TestAPromptNodeAmongLaggingOnesIsStarvedToo(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 12, 0).nodes[0]
	for _, p := range n.Contacts[:4] {
		p.SetLag(100 * time.Millisecond)
	}
	n.w.run(time.Second)
	n.do(func() {
		n.load.busy = stormRate
		n.BlockArrived(2 * slowBlock)
	})
	if !n.Status().Starved {
		t.Error("it is not")
	}
}

func TestABlockThatIsMistimedOrOvertakenDoesNotMoveTheNextPause(t *testing.T) {
	t.Parallel()
	const interval = 3 * time.Second
	w := newWorld(t, 2, 0)
	n := w.nodes[0]
	for _, took := range []time.Duration{slowBlock, slowBlock, slowBlock, slowBlock, 0, slowBlock} {
		w.run(interval)
		n.do(func() { n.BlockArrived(took) })
	}
	n.do(func() { n.BlockArrived(2 * interval) })
	if due := n.load.yielder.cadence.Next() - n.env.Now(); due != interval-slowBlock {
		t.Errorf("the next block is due in %v", due)
	}
}

func TestANodeThatVerifiesLittleOfAStormIsStarvedWhileTheRestWaits(t *testing.T) {
	t.Parallel()
	w, n, voter := laggard(t)
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: time.Second, env.VerifyBackground: time.Second}
	n.storm(voter, 3*time.Second)
	if n.Status().Starved {
		t.Error("it is starved though no block was slow")
	}
	n.do(func() { n.BlockArrived(2 * slowBlock) })
	n.storm(voter, time.Second)
	if !n.Status().Starved {
		t.Errorf("it is not starved, having verified %.0f votes a second", n.load.busy)
	}
	w.run(2*Window + grace)
	if n.Status().Starved {
		t.Error("it is still starved after the storm")
	}
}

func TestVotesKeepTheirLowPriorityAfterAPauseWhereABlockOutlastedOne(t *testing.T) {
	t.Parallel()
	w, n, voter := laggard(t)
	n.storm(voter, 3*time.Second)
	n.do(func() {
		n.load.busy = 10 * stormRate // which outlasts the test
		n.BlockArrived(maxPause + time.Millisecond)
	})
	n.storm(voter, 4*time.Second)
	usual := n.checked - n.background
	n.busy = true
	cast := n.storm(voter, 1500*time.Millisecond)
	n.busy = false
	w.run(2 * time.Second)
	w.expect(w.nodes[:1], cast, 1)
	if more := n.checked - n.background - usual; more != 0 {
		t.Errorf("%d votes had the usual priority", more)
	}
}

func TestOnlyANodeThatLagsLetsRunsOfAStormShareABatch(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 60 * time.Millisecond} {
		const runs, perRun = 40, 200
		w, n, voter := laggard(t)
		n.late = late
		w.run(2 * Window)
		n.do(func() { n.load.busy = 10 * stormRate })
		var cast []string
		for range runs {
			var votes []*wire.Vote
			for range perRun {
				cast = append(cast, w.ballot(16))
				votes = append(votes, voter.sign(cast[len(cast)-1], voter.wall()))
			}
			n.hear(voter, batch(votes...))
			w.run(80 * time.Millisecond)
		}
		w.run(time.Second)
		w.expect(w.nodes[:1], cast, 1)
		if late == 0 && n.jobs != runs || late > 0 && n.jobs > (runs+2)/3 {
			t.Errorf("%v late, the node verified %d runs in %d batches", late, runs, n.jobs)
		}
	}
}
