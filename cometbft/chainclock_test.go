package cometbft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

// commitNow returns a commit of validators whose clocks are ahead by so much.
func commitNow(height int64, skews ...time.Duration) *types.Commit {
	commit := &types.Commit{Height: height}
	for i, skew := range skews {
		commit.Signatures = append(commit.Signatures, types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: []byte{byte(i)}, Timestamp: time.Now().Add(skew)})
	}
	return commit
}

func TestTheBlocksOfACutAreLateThoughTheWallClockIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		var missed []*types.Commit
		for height := range int64(20) {
			if commit := commitNow(height, time.Minute); height >= 10 {
				missed = append(missed, commit)
			} else if c.take(commit, time.Hour, true) {
				t.Errorf("block %d came in time", height)
			}
			time.Sleep(3 * time.Second)
		}
		for _, commit := range missed {
			if !c.take(commit, time.Hour, true) {
				t.Errorf("block %d is not late", commit.Height)
			}
			left := commit.Signatures[0].Timestamp.Add(time.Second - time.Minute)
			if commitOf := func(int64) *types.Commit { return commit }; !c.decidedBefore(commit.Height, left, commitOf) || c.decidedBefore(commit.Height, left.Add(-time.Second), commitOf) {
				t.Errorf("block %d is dated wrongly", commit.Height)
			}
		}
	})
}

func TestCommitsDateAMissedBlockWhateverTheValidatorsClocksSay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		decided, missed := time.Now(), commitNow(1, time.Hour, -time.Minute, 0, 0)
		time.Sleep(time.Minute)
		c.take(commitNow(60, time.Hour, -time.Minute, time.Hour), time.Hour, true) // the third has jumped
		commitOf := func(int64) *types.Commit { return missed }
		if c.decidedBefore(1, decided, commitOf) || !c.decidedBefore(1, decided.Add(10*time.Millisecond), commitOf) {
			t.Errorf("the block is dated %v off", c.decided[1].Sub(decided))
		}
	})
}

// The record is what an idle hour would have left.
func TestAStartAfterAStepForwardMakesNoRecentBlockOld(t *testing.T) {
	knownbug.Expect(t, "its posts can come again")
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		c.resume(commitNow(1, 0), arrival{1, time.Now().Add(-time.Hour)})
		if age := time.Until(c.now()); age >= topicMemory {
			t.Errorf("the last block looks %v old, so its posts can come again", age)
		}
	})
}

func TestOnlyACommitThatIsNewDatesTheBlocks(t *testing.T) {
	u := newUndated(config.DefaultMempoolConfig())
	for _, step := range []struct{ height, chain int64 }{{1, 1}, {2, 4}, {3, 4}, {4, 4}, {5, 6}, {6, 6}} {
		if u.noteCommit(step.height, func() int64 { return step.chain }); !u.awaitsDate() {
			t.Fatalf("block %d, with the chain at %d, ends the wait", step.height, step.chain)
		}
	}
	if u.noteCommit(7, func() int64 { return 7 }); u.awaitsDate() {
		t.Error("a new block does not end the wait")
	}
}

// datesAsNew reports whether a commit that has just been taken is dated no earlier than it was made.
func (c *chainClock) datesAsNew(commit *types.Commit) bool {
	return !c.decidedBefore(commit.Height, time.Now().Add(-10*time.Millisecond), func(int64) *types.Commit { return commit })
}

// afterAStepBack returns for each later second whether its block is dated rightly.
func afterAStepBack(t *testing.T) (right []bool) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		c.take(commitNow(1, 5*time.Second), time.Hour, true)
		for height := range int64(20) {
			time.Sleep(time.Second)
			commit := commitNow(2+height, 0)
			c.take(commit, time.Hour, true)
			right = append(right, c.datesAsNew(commit))
		}
	})
	return right
}

func TestClock_AStepBackMisdatesNoLaterBlock(t *testing.T) {
	if right := afterAStepBack(t); slices.Contains(right[2:], false) {
		t.Error(right)
	}
}

func TestClock_AStepBackMisdatesNoBlockAtAll(t *testing.T) {
	knownbug.Expect(t, "the first blocks are dated too early")
	if right := afterAStepBack(t); slices.Contains(right, false) {
		t.Error("the first blocks are dated too early:", right)
	}
}

func TestClock_ASlowCatchUpIsNoStepBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		c.take(commitNow(1, 0), time.Hour, true)
		time.Sleep(time.Minute)
		for height := range int64(20) {
			if time.Sleep(time.Second); !c.take(commitNow(2+height, time.Duration(2*height-60)*time.Second), 0, false) || c.timely.commit.Height != 1 {
				t.Fatalf("block %d passes for timely", 2+height)
			}
		}
	})
}

// One validator with most of the power is 10 s fast, so the block's time is ahead of the others' clocks.
func TestClock_VotesAtTheBlocksTimeDateNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		blockTime := time.Now().Add(9 * time.Second)
		for height := range int64(4) {
			clamped := time.Until(blockTime) + time.Millisecond
			commit := withoutClamped(commitNow(1+height, 10*time.Second, clamped, clamped, clamped), blockTime)
			if c.take(commit, time.Hour, true); !c.datesAsNew(commit) {
				t.Errorf("block %d is dated %v early", commit.Height, time.Since(c.decided[commit.Height]))
			}
			blockTime = time.Now().Add(10 * time.Second)
			time.Sleep([]time.Duration{8 * time.Second, time.Second}[height%2])
		}
	})
}

func TestClock_AStepForwardMakesNoEarlierBlockOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		c.take(commitNow(1, 0), time.Hour, true)
		time.Sleep(time.Second)
		decided, commit := time.Now(), commitNow(2, 0)
		c.noteDate(commit)
		c.take(commit, time.Hour, true)
		time.Sleep(time.Second)
		c.take(commitNow(3, 5*time.Second), time.Hour, true)
		commitOf := func(int64) *types.Commit { return commit }
		if c.decidedBefore(2, decided.Add(-10*time.Millisecond), commitOf) || !c.decidedBefore(2, decided.Add(10*time.Millisecond), commitOf) {
			t.Errorf("the block is dated %v off", c.decided[2].Sub(decided))
		}
	})
}

// The chain is idle between two cuts, and each has one block.
func TestClock_TwoCutsAreNoStepBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		c.take(commitNow(1, 0), time.Hour, true)
		for height := int64(2); height <= 3; height++ {
			missed := commitNow(height, 0)
			time.Sleep(6 * time.Second)
			if !c.take(missed, time.Second, true) {
				t.Errorf("block %d is not late", height)
			}
			if time.Sleep(time.Minute); c.timely.commit.Height != 1 {
				t.Errorf("block %d passes for timely", height)
			}
		}
	})
}

// The application takes 3 s for each of the last two blocks of a cut.
func TestClock_ASlowApplicationIsNoStepBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		c.take(commitNow(1, 0), time.Hour, true)
		for i, missed := range []*types.Commit{commitNow(2, 0), commitNow(3, time.Second/2)} {
			if time.Sleep(3 * time.Second); !c.take(missed, time.Hour, i == 1) || c.timely.commit.Height != 1 {
				t.Errorf("block %d passes for timely", missed.Height)
			}
		}
	})
}

// The commit before a cut had waited 1.9 s for the application, and still counts as timely.
func TestClock_ACommitThatWaitedDatesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		c.take(commitNow(1, 0), time.Hour, true)
		time.Sleep(3 * time.Second)
		c.take(commitNow(2, -1900*time.Millisecond), time.Hour, true)
		decided, missed := time.Now(), commitNow(3, 0)
		time.Sleep(6 * time.Second)
		c.noteDate(missed)
		c.take(missed, 0, false)
		c.take(commitNow(4, 0), 0, true)
		if !c.decidedBefore(3, decided.Add(10*time.Millisecond), func(int64) *types.Commit { return missed }) {
			t.Errorf("the block is dated %v late", c.onArrival[3].Sub(decided))
		}
	})
}

func TestClock_ASoonestCommitOfOtherValidatorsDatesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c chainClock
		first := commitNow(1, time.Second)
		first.Signatures[0].ValidatorAddress = []byte("left")
		c.take(first, time.Hour, true)
		time.Sleep(3 * time.Second)
		c.take(commitNow(2, 0), time.Hour, true)
		decided, missed := time.Now(), commitNow(3, 0)
		time.Sleep(6 * time.Second)
		if c.noteDate(missed); c.onArrival[3].Sub(decided) > 10*time.Millisecond {
			t.Errorf("the block is dated %v late", c.onArrival[3].Sub(decided))
		}
	})
}
