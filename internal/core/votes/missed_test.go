package votes

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// judgedBy has the second node ask for a verdict that a test can change.
func judgedBy(verdict *judge.Verdict) func(*world) {
	return func(w *world) { w.nodes[1].judge = func(*wire.Vote) judge.Verdict { return *verdict } }
}

func TestAJudgeThatIsAwayForLessThanTheWindowLosesNoVoteOfAStorm(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	verdict := judge.NotYet
	w := newWorld(t, 8, 0, judgedBy(&verdict))
	cast := w.vote(w.nodes[2:], 5000, 3*time.Second)
	verdict = judge.Accept
	w.run(2 * time.Second)
	w.expect(w.nodes, cast, 1)
}

func TestReadersAreToldOfEveryVoteThatTheirNodeGoesWithout(t *testing.T) {
	t.Parallel()
	for name, suffer := range map[string]func(*node, *judge.Verdict){
		"cut off":      func(n *node, _ *judge.Verdict) { n.reaches = func(*node) bool { return false } },
		"choked":       func(n *node, _ *judge.Verdict) { n.choked = 8000 },
		"never judged": func(_ *node, verdict *judge.Verdict) { *verdict = judge.NotYet },
	} {
		t.Run(name, func(t *testing.T) {
			verdict := judge.Accept
			w := newWorld(t, 5, 0, judgedBy(&verdict))
			n := w.nodes[1]
			suffer(n, &verdict)
			cast := w.vote(w.nodes[2:], 100, retention+Window)
			n.reaches, n.choked, verdict = nil, 0, judge.Accept
			w.run(30 * time.Second)
			if lost := n.expectTold(cast); n.missed != lost || w.nodes[0].missed > 0 {
				t.Errorf("%d votes were lost, and readers were told of %d, and of %d at a sound node", lost, n.missed, w.nodes[0].missed)
			}
		})
	}
}

func TestCastsAreRefusedWhileTheOnlySentrysJudgeIsDown(t *testing.T) {
	t.Parallel()
	verdict := judge.Accept
	w := newWorld(t, 6, 0, judgedBy(&verdict))
	sentry := w.nodes[1]
	w.nodes[0].hideBehind(w.nodes[1:2])
	w.vote(w.nodes[:1], 50, time.Second)
	verdict, sentry.judgeDown = judge.NotYet, true
	w.votePatiently(w.nodes[:1], 50, 2*time.Second)
	if taken, _ := w.votePatiently(w.nodes[:1], 50, 20*time.Second); len(taken) > 0 {
		t.Errorf("%d votes were accepted that could not spread", len(taken))
	}
	verdict, sentry.judgeDown = judge.Accept, false
	w.run(3 * time.Second)
	after := w.vote(w.nodes[:1], 50, time.Second)
	w.run(Window)
	w.expect(w.nodes, after, 1)
}

// A judge that has never answered can be asked only about the votes on which it has failed.
func TestAVoteOnWhichASentrysJudgeFailsStopsNoLaterOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0, func(w *world) {
		w.nodes[1].judge = func(*wire.Vote) judge.Verdict {
			w.nodes[1].judgeDown = false
			return judge.Accept
		}
	})
	w.nodes[0].hideBehind(w.nodes[1:2])
	w.nodes[1].judgeDown = true
	cast := w.vote(w.nodes[:1], 1, time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}

// A cast that does not wait is answered before the sentry has seen it.
func TestVotesThatAreCastAsTheOnlySentrysJudgeFailsSpread(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{6, 10, 16} {
		w, taken := failOnlySentrysJudge(t, away*time.Second)
		w.run(Window)
		w.expect(w.nodes, taken, 1)
	}
}

func TestVotesThatOutliveTheOnlySentrysJudgeAreToldToAll(t *testing.T) {
	t.Parallel()
	w, taken := failOnlySentrysJudge(t, 2*retention)
	w.run(tellingTime)
	for _, n := range w.nodes[1:] {
		if lost := n.expectTold(taken); n.missed != lost {
			t.Errorf("%d votes are lost, and readers were told of %d", lost, n.missed)
		}
	}
}

// failOnlySentrysJudge returns the votes that a validator accepts while the judge is away.
func failOnlySentrysJudge(t *testing.T, away time.Duration) (*world, []string) {
	verdict := judge.NotYet
	w := newWorld(t, 6, 0, judgedBy(&verdict))
	w.nodes[0].hideBehind(w.nodes[1:2])
	w.nodes[1].judgeDown = true
	taken, _ := w.votePatiently(w.nodes[:1], 50, away)
	verdict, w.nodes[1].judgeDown = judge.Accept, false
	return w, taken
}

func TestReadersAreToldOfTheVotesThatAWrongClockDrops(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour, 2 * Window, -2 * Window} {
		w := newWorld(t, 5, 0, func(w *world) { w.nodes[1].Skew = skew })
		w.run(2 * Window)
		w.vote(w.nodes[2:], 20, Window)
		w.run(countingTime)
		if n := w.nodes[1]; n.missed == 0 || n.missed < n.counted("drop_vote_outside_window") {
			t.Errorf("a clock that is off by %v dropped %d votes, and readers were told of %d", skew, n.counted("drop_vote_outside_window"), n.missed)
		}
	}
}

// The node verifies 128 votes a second, and 300 are cast.
func TestANodeThatVerifiesFewerVotesThanAreCastLosesNone(t *testing.T) {
	knownbug.Expect(t, "were not delivered")
	w := newWorld(t, 4, 0)
	n := w.nodes[3]
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: maxBatch * time.Second / 128}
	cast, _ := w.votePatiently(w.nodes[:1], 300, retention)
	w.run(2 * retention)
	n.expectToldAndDelivered(cast)
}

// A batch takes 8 s, so a vote that is over 11 s old when its turn comes would expire while it is verified.
func TestBacklog_NoVoteIsVerifiedInVain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	n := w.nodes[3]
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: maxBatch * time.Second / 128}
	cast, _ := w.votePatiently(w.nodes[:1], 300, retention)
	w.run(2 * retention)
	if got := len(cast) - n.lacks(cast); got < n.checked*9/10 || got < 3*maxBatch*9/10 {
		t.Errorf("it verified %d votes, and delivered %d", n.checked, got)
	}
}

// It verifies half of the votes, or two thirds. It can deliver one until that is 19 s old.
func TestBacklog_ASlowNodeLosesLittleMoreThanItMust(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const castRate, lasts = 300, time.Minute
	for _, rate := range []int{castRate / 2, castRate * 2 / 3} {
		w := newWorld(t, 4, 0)
		n := w.nodes[3]
		n.perVote = time.Second / time.Duration(rate)
		cast, _ := w.votePatiently(w.nodes[:1], castRate, lasts)
		w.run(2 * retention)
		could := rate * int((lasts + Window + settledGrace).Seconds())
		if lost := n.lacks(cast); lost > (len(cast)-could)*3/2 {
			t.Errorf("of %d votes it had time for %d, verified %d and lost %d", len(cast), could, n.checked, lost)
		}
	}
}

// Its lag makes it owed the slots whose votes wait for its processor.
func TestCounters_VotesThatWaitInOwedSlotsAreCountedInTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	w.run(2 * Window)
	n := w.nodes[3]
	n.lag(700 * time.Millisecond)
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: 2 * time.Second, env.VerifyBackground: 2 * time.Second}
	cast := w.vote(w.nodes[:3], 900, 20*time.Second)
	w.vote(w.nodes[:3], 900, 9*time.Second)
	// The batch that a worker has is counted when it comes back.
	if uncounted := n.lacks(cast) - n.countedLost() - n.counted("drop_vote_no_time"); uncounted > maxBatch {
		t.Errorf("%d votes that it lacks are in no counter", uncounted)
	}
}

// The counting waits for the processor like all else.
func TestANodeThatIsSecondsBehindCountsWhatItLacksInTime(t *testing.T) {
	knownbug.Expect(t, "are in no counter")
	w := newWorld(t, 4, 0)
	n := w.nodes[3]
	n.lag(6 * time.Second)
	cast := w.vote(w.nodes[:1], 20, time.Second)
	w.run(8 * time.Second)
	lacked := slices.DeleteFunc(cast, func(data string) bool { return n.got[data] > 0 })
	if uncounted := len(lacked) - n.countedLost() - n.counted("drop_vote_no_time"); uncounted > 0 {
		t.Errorf("after 8 s, %d votes that it lacks are in no counter", uncounted)
	}
}

// Its peers have forgotten the votes before it has had the three turns that a poll, a want and their answers take.
func TestANodeThatRestartsWithHardlyAnyCPULosesNoVotes(t *testing.T) {
	knownbug.Expect(t, "were not delivered")
	w := newWorld(t, 4, 0)
	n, _ := slowStart(w, 1)
	n.reaches = func(*node) bool { return false } // it has no sessions yet
	cast := w.vote(w.nodes[:1], 20, 2*Window)[100:]
	n.reaches = nil
	n.lag(retention / 2)
	w.run(2 * retention)
	n.late = 0
	w.run(retention)
	n.expectToldAndDelivered(cast)
}

func (n *node) expectToldAndDelivered(cast []string) {
	n.w.t.Helper()
	if lost := slices.DeleteFunc(slices.Clone(cast), func(data string) bool { return n.got[data] > 0 }); n.missed < len(lost) {
		n.w.t.Fatalf("readers were told of %d of %d lost votes", n.missed, len(lost))
	}
	n.w.expect([]*node{n}, cast, 1)
}

// The votes take over twice the downlink, for four times as long as they live.
func TestADownlinkThatIsSlowerThanTheVotesLosesNone(t *testing.T) {
	knownbug.Expect(t, "were not delivered")
	w := newWorld(t, 4, 0)
	n := w.nodes[3]
	n.choked = 11_000
	cast := w.vote(w.nodes[:3], 100, 4*Window)
	w.run(2 * retention)
	n.expectToldAndDelivered(cast)
}

// startedAndHealed has a node miss some early votes, and then start without its network, which returns after cut.
func startedAndHealed(t *testing.T, delay, cut time.Duration) (w *world, n *node, early []string) {
	w = newWorld(t, 4, 0)
	n = w.nodes[3]
	n.Paused = true
	w.run(Window + delay)
	early = w.vote(w.nodes[:1], 50, 4*time.Second)
	n.Paused = false
	w.part(w.nodes[3:])
	n.start()
	w.run(cut)
	w.part(nil)
	return w, n, early
}

// startCutOff has a node start without its network for some time, and checks its count of the votes from before that.
func startCutOff(t *testing.T, cut time.Duration) {
	for phase := range time.Duration(4) { // of the start in its period
		w, n, early := startedAndHealed(t, phase*time.Second, cut)
		w.run(2 * retention)
		if lost := len(early) - len(n.early); n.missedEarly < lost || n.missed > 0 {
			t.Errorf("after %v, %d votes are lost, and readers are told of %d from before the start and %d later ones", cut, lost, n.missedEarly, n.missed)
		}
	}
}

func TestANodeThatStartsCutOffCountsWhatItLacksOfItsFirstWindow(t *testing.T) {
	t.Parallel()
	for _, cut := range []time.Duration{4, 7, 13} {
		startCutOff(t, cut*time.Second)
	}
}

func TestSentry_WhoseJudgeIsLongAwayLosesNoVote(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "were not delivered")
	w, taken := failOnlySentrysJudge(t, retention+Window)
	w.run(tellingTime)
	w.expect(w.nodes[2:], taken, 1)
}
