package larkcast_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func unspread(t *testing.T, m *nodetest.Member) uint64 {
	t.Helper()
	status, err := m.Status()
	must(t, err)
	return status.Drops["vote_not_spread"] + status.Drops["vote_unacknowledged"]
}

func TestTheNextRunCountsTheVotesThatNeverGotOut(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		voter := nodetest.Running(t, 2)[0]
		path := filepath.Join(voter.Config.DataDir, datadir.OwedFile)
		voter.Muted.Store(true)
		accepted, err := voter.VoteBatch([][]byte{{1}, {2}, {3}})
		must(t, err)
		awaitOwed(t, voter, accepted)
		atCrash, err := os.ReadFile(path)
		must(t, err)
		must(t, voter.Close())
		must(t, os.WriteFile(path, atCrash, 0o600))
		if counted := unspread(t, voter.Start()); counted != uint64(accepted) {
			t.Errorf("%d of %d lost votes are counted", counted, accepted)
		}
		must(t, voter.Close())
		if counted := unspread(t, voter.Start()); counted > 0 {
			t.Errorf("the run after that counts %d again", counted)
		}
	})
}

func TestVotesThatGotOutAreNotCountedByTheNextRun(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		voter := nodetest.Running(t, 2)[0]
		must(t, voter.Vote([]byte{1}))
		awaitOwed(t, voter, 0)
		must(t, voter.Vote([]byte{2}))
		must(t, voter.Close())
		if counted := unspread(t, voter.Start()); counted > 0 {
			t.Errorf("%d votes are counted after a clean stop", counted)
		}
	})
}

// A power loss leaves the synced mark, and can take the record.
func TestOnlyAfterAnUncleanStopTheNumberOfOwedVotesIsUnknown(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		voter := nodetest.Running(t, 1)[0]
		dir := voter.Config.DataDir
		for ctx := nodetest.Context(t); !datadir.WasRunning(dir); time.Sleep(time.Millisecond) {
			must(t, ctx.Err())
		}
		must(t, voter.Close())
		must(t, datadir.MarkRunning(dir))
		for _, want := range []uint64{1, 0} {
			status, err := voter.Start().Status()
			must(t, err)
			if got := status.Events["votes_owed_unknown"]; got != want {
				t.Errorf("votes_owed_unknown is %d, want %d", got, want)
			}
			must(t, voter.Close())
		}
	})
}

// A kill leaves the unsynced record, whose count goes into the voter's own counters.
func TestPowerLoss_StreamsAreToldOfAVotersLastSeconds(t *testing.T) {
	t.Parallel()
	for _, powerLoss := range []bool{false, true} {
		nodetest.Virtual(t, func(t *testing.T) {
			members := nodetest.Running(t, 3)
			voter, dir := members[0], members[0].Config.DataDir
			streams := []*larkcast.VoteStream{members[1].Votes(), members[2].OpenVotes(larkcast.VoteOptions{Groups: []byte{1}})}
			time.Sleep(30 * time.Second)
			voter.Muted.Store(true)
			castAt := time.Now()
			must(t, voter.Vote([]byte{1}))
			must(t, voter.Close())
			if voter.Muted.Store(false); powerLoss {
				must(t, datadir.RemoveOwed(dir))
			}
			voter.Start()
			time.Sleep(time.Minute)
			must(t, voter.Vote([]byte{1}))
			for _, stream := range streams {
				var events larkcast.VoteEvents
				must(t, stream.Read(nodetest.Context(t), &events))
				told := slices.ContainsFunc(events.Missed, func(m larkcast.MissedVotes) bool {
					return m.Cause == larkcast.MissedUnknown && !m.From.After(castAt) && !m.To.Before(castAt)
				})
				if told != powerLoss || slices.ContainsFunc(events.Missed, func(m larkcast.MissedVotes) bool { return m.Count > 0 }) {
					t.Errorf("power loss is %v, and a stream was told %+v", powerLoss, events.Missed)
				}
			}
		})
	}
}

func TestADamagedRecordOfOwedVotesStopsNothing(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 1).Members[0]
		must(t, datadir.SetOwed(m.Config.DataDir, 7))
		path := filepath.Join(m.Config.DataDir, datadir.OwedFile)
		text, err := os.ReadFile(path)
		must(t, err)
		text[0] = '1'
		must(t, os.WriteFile(path, text, 0o600))
		if counted := unspread(t, m.Start()); counted > 0 {
			t.Errorf("%d votes are counted", counted)
		}
	})
}

func awaitOwed(t *testing.T, m *nodetest.Member, votes int) {
	t.Helper()
	for ctx := nodetest.Context(t); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		_, missing := os.Stat(filepath.Join(m.Config.DataDir, datadir.OwedFile))
		recorded, err := datadir.Owed(m.Config.DataDir)
		if missing == nil && err == nil && recorded == votes {
			return
		}
	}
	t.Fatalf("the record never came to %d votes", votes)
}
