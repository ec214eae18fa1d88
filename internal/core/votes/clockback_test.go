package votes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func (w *world) setClocksBack(by time.Duration) {
	for _, n := range w.nodes {
		n.Skew -= by
	}
}

// Every vote is replayed whenever its time comes again.
func TestVotesSpreadAfterAllClocksAreSetBack(t *testing.T) {
	longtest.Only(t)
	for _, steps := range [][]time.Duration{{3}, {19}, {23}, {26}, {34}, {50}, {28, 50, 28, 50}, slices.Repeat([]time.Duration{21}, generations+1)} {
		t.Run(fmt.Sprintf("%d by %d s", len(steps), steps[0]), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3, 0)
			n, bySecond := w.nodes[0], map[uint64][]*wire.Vote{}
			deliver := n.intake.deliver
			n.intake.deliver = func(v *wire.Vote, early bool) {
				bySecond[v.Time/1e6] = append(bySecond[v.Time/1e6], v)
				deliver(v, early)
			}
			cast := w.vote(w.nodes, 10, 2*time.Minute)
			for i, step := range steps {
				w.run(time.Second)
				if i%2 == 0 { // so that generations alone must tell new votes from replays
					w.dropFingerprints()
				}
				w.setClocksBack(step * time.Second)
				for range 30 {
					cast = append(cast, w.vote(w.nodes, 10, time.Second)...)
					n.hear(w.nodes[1], batch(bySecond[n.window.now()/1e6]...))
				}
			}
			w.run(Window)
			w.expect(w.nodes, cast, 1)
		})
	}
}

func TestTheOnlyVoterIsHeardIfItStartsAfterAllClocksAreSetBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	w.vote(w.nodes[:1], 60, time.Minute)
	w.dropFingerprints()
	w.setClocksBack(50 * time.Second)
	w.nodes[0].start()
	w.run(time.Second)
	cast := w.vote(w.nodes[:1], 20, time.Minute)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}

// A voter has used every generation.
func TestVotesSpreadAfterClocksAreSetBackIntoATimeWithNoFreeGeneration(t *testing.T) {
	t.Parallel()
	w, cast := voteWithNoFreeGeneration(t, func(*world) {})
	w.expect(w.nodes, cast, 1)
}

// The node cannot tell the votes from replays: see journal/assumptions.md.
func TestVotesSpreadAfterClocksAreSetBackPastAllFingerprintsIntoATimeWithNoFreeGeneration(t *testing.T) {
	knownbug.Expect(t, "were not delivered")
	w, cast := voteWithNoFreeGeneration(t, (*world).dropFingerprints)
	w.expect(w.nodes, cast, 1)
}

func TestVotesThatLookLikeReplaysAreTold(t *testing.T) {
	t.Parallel()
	w, cast := voteWithNoFreeGeneration(t, (*world).dropFingerprints)
	w.run(tellingTime)
	w.nodes[0].expectTold(cast)
}

func (w *world) dropFingerprints() {
	for _, n := range w.nodes {
		for len(n.window.prints.order) > 0 {
			n.window.prints.dropOldest()
		}
	}
}

func voteWithNoFreeGeneration(t *testing.T, beforeStep func(*world)) (*world, []string) {
	w := newWorld(t, 3, 0)
	for old := w.nodes[2]; w.clock.Now() < time.Minute; w.run(100*time.Millisecond + time.Microsecond) {
		w.nodes[0].hear(old, batch(old.sign(w.ballot(8), old.wall())))
	}
	beforeStep(w)
	w.setClocksBack(50 * time.Second)
	cast := w.vote(w.nodes[2:], 20, 2*time.Second)
	w.run(Window)
	return w, cast
}

func TestAVoterIsHeardIfItAndItsSentryStartAfterAllClocksAreSetBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	w.nodes[0].hideBehind(w.nodes[1:2])
	w.vote(w.nodes[:1], 60, time.Minute)
	w.dropFingerprints()
	w.setClocksBack(50 * time.Second)
	w.nodes[0].start()
	w.nodes[1].start()
	w.nodes[0].hideBehind(w.nodes[1:2])
	w.run(time.Second)
	cast := w.vote(w.nodes[:1], 20, time.Minute)
	w.run(3 * retention)
	w.expect(w.nodes, cast, 1)
	if generation := w.nodes[0].window.ownGeneration(); generation != 0 {
		t.Errorf("long after that time it still votes in generation %d", generation)
	}
}

func TestAVoterThatFirstHearsRestartedPeersIsHeardAfterAllClocksAreSetBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	w.vote(w.nodes[:1], 60, time.Minute)
	w.setClocksBack(50 * time.Second)
	w.part(w.nodes[:5])
	for _, n := range w.nodes[:5] {
		n.start()
	}
	w.run(time.Second)
	cast := w.vote(w.nodes[:1], 20, time.Second)
	w.part(nil)
	w.run(retention)
	w.expect(w.nodes, cast, 1)
}

func TestStepsOfAllClocksTellNoReaderOfVotesThatItHasHad(t *testing.T) {
	for _, steps := range [][]time.Duration{{3}, {8}, {16}, {23}, {30}, {50}, {-55}, {3, 8, 16, 28, -55, 70, -3670, 3660}} {
		t.Run(fmt.Sprintf("%d, the first by %d s", len(steps), steps[0]), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3, 0)
			cast := w.vote(w.nodes, 10, time.Minute)
			for _, step := range steps {
				w.run(time.Second)
				w.setClocksBack(step * time.Second)
				cast = append(cast, w.vote(w.nodes, 10, 10*time.Second)...)
			}
			cast = append(cast, w.vote(w.nodes, 10, time.Minute)...)
			w.run(2 * countingTime)
			w.expect(w.nodes, cast, 1)
			w.expectNoneMissed()
		})
	}
}

// The node is cut off for longer than votes are kept, before the step or while it passes that time again.
func TestVotesThatAreLostAroundAStepOfAllClocksAreTold(t *testing.T) {
	longtest.Only(t)
	for _, by := range []time.Duration{3, 16, 23, 30, 50} {
		for _, cutAt := range []int{0, 1} {
			t.Run(fmt.Sprintf("by %d s, cut %d", by, cutAt), func(t *testing.T) {
				t.Parallel()
				w, n, cast := cutAroundAStep(t, by*time.Second, cutAt)
				inCut := 10 * int((retention + Window).Seconds())
				if lost := n.expectTold(cast); n.missed < lost || n.missed > inCut {
					t.Errorf("of %d votes in the cut %d were lost, and readers were told of %d", inCut, lost, n.missed)
				}
				w.expectNoExactCount()
			})
		}
	}
}

// Peers' counts do not say in which generation a vote was cast, so they give only an estimate.
func TestANodeThatRestartsAroundAStepOfAllClocksGivesNoExactCount(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	cast := w.vote(w.nodes[1:], 10, time.Minute)
	w.run(Window)
	w.setClocksBack(50 * time.Second)
	w.nodes[0].start()
	w.run(time.Minute + 2*countingTime)
	w.expect(w.nodes, cast, 1)
	w.expectNoExactCount()
}

func (w *world) expectNoneMissed() {
	w.t.Helper()
	for i, n := range w.nodes {
		if missed := n.missed + n.missedEarly; missed > 0 {
			w.t.Errorf("node %d tells of %d missed votes, and has delivered all", i, missed)
		}
	}
}

// The node had votes in a time of which its peers, which have restarted, know nothing. It is cut off while it passes that time again.
func TestVotesThatAreLostAfterAStepAreToldThoughThePeersHaveRestarted(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{16, 28, 50} {
		w := newWorld(t, 4, 0)
		n, voters := w.nodes[0], w.nodes[1:]
		w.vote(voters, 10, time.Minute)
		w.run(Window)
		for _, v := range voters {
			v.start()
		}
		w.run(time.Second)
		w.setClocksBack(by * time.Second)
		w.run(time.Second)
		w.part(w.nodes[:1])
		cast := w.vote(voters, 10, 24*time.Second)
		w.part(nil)
		w.run(by*time.Second + 2*countingTime)
		n.expectTold(cast)
	}
}

func TestClockStep_AnEstimateIsAtMostTwiceTheLoss(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "votes were lost, and readers were told of")
	for _, by := range []time.Duration{3, 16, 23, 30, 50} {
		for _, cutAt := range []int{0, 1} {
			if _, n, cast := cutAroundAStep(t, by*time.Second, cutAt); n.missed > 2*n.lacks(cast) {
				t.Fatalf("%d votes were lost, and readers were told of %d", n.lacks(cast), n.missed)
			}
		}
	}
}

// cutAroundAStep sets all clocks back, and cuts a node off in the first or second pass through that time.
func cutAroundAStep(t *testing.T, by time.Duration, cutAt int) (*world, *node, []string) {
	w := newWorld(t, 4, 0)
	n, voters := w.nodes[0], w.nodes[1:]
	cast := w.vote(voters, 10, time.Minute)
	for pass := range 2 {
		if pass == cutAt {
			w.part(w.nodes[:1])
		}
		cast = append(cast, w.vote(voters, 10, retention+Window)...)
		w.part(nil)
		cast = append(cast, w.vote(voters, 10, 5*time.Second)...)
		w.run(time.Second)
		if pass == 0 {
			w.setClocksBack(by)
		}
	}
	w.run(by + 2*countingTime)
	return w, n, cast
}
