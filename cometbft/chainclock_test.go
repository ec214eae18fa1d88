package cometbft

import (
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
			} else if c.take(commit) {
				t.Errorf("block %d came in time", height)
			}
			time.Sleep(3 * time.Second)
		}
		for _, commit := range missed {
			if !c.take(commit) {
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
		c.take(commitNow(60, time.Hour, -time.Minute, time.Hour)) // the third has jumped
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
