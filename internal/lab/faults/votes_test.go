package faults_test

import (
	"flag"
	"reflect"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var (
	withVotes = flag.Bool("votes", false, "have the schedules cast votes, and keep the rules for them")
	regroups  = flag.Bool("regroups", false, "have the schedules cast votes whose readers change their groups, with faults that are aimed at voters and holders")
	gathered  = flag.Bool("gathered", false, "give the schedules enough nodes and votes for the votes to be gathered")
)

// These seeds start nodes with their clocks ahead (126, 186), leave a vote with its voter (26, 94), send
// votes through corrupt relays (31, 178) and set most clocks wrong (2070).
func TestQuickVoteSchedules(t *testing.T) {
	longtest.Only(t)
	var all []schedule
	for _, seed := range []uint64{26, 31, 94, 126, 178, 186, 2070} {
		all = append(all, schedule{seed: seed, votes: true}, schedule{seed: seed, votes: true, readers: true}, schedule{seed: seed, votes: true, readers: true, large: true})
	}
	sweep(t, all)
}

func TestAddVotesLeavesTheScheduleAsItIsAndMakesVotesDue(t *testing.T) {
	plain, voting := must(faults.Draw(94, faults.Small)), must(faults.Draw(94, faults.Small))
	voting.AddVotes(faults.Small)
	if !reflect.DeepEqual(plain.Plan.Faults, voting.Plan.Faults) || !reflect.DeepEqual(plain.Plan.Slots, voting.Plan.Slots) {
		t.Error("the faults or the blocks differ")
	}
	if without, with := run(t, plain).Votes.Pairs, run(t, voting).Votes.Pairs; without != 0 || with == 0 {
		t.Errorf("%d deliveries were due without votes, and %d with them", without, with)
	}
}

func TestGatheredSchedulesGatherTheirVotes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(2) {
		trial := schedule{seed: seed + 1, load: faults.Gathered, votes: true, basic: true}.draw()
		// The warm-up is enough to tell, and a whole run is too long for the quick tests.
		p := trial.Plan
		p.Faults, p.Slots, p.Duration, p.End, trial.Options.Calls = nil, nil, 0, time.Second, nil
		toGatherers := 0
		trial.Alter(func(_ int, _ *peer.Peer, m wire.Message) wire.Message {
			handoff, ok := m.(*wire.VoteHandoff)
			if ok && handoff.Gather {
				toGatherers++
			}
			return m
		})
		run(t, trial)
		if toGatherers == 0 {
			t.Errorf("seed %d sent no vote to a gatherer", p.Seed)
		}
	}
}

func TestAVoterWhosePeersAllHaveWrongClocksMayRefuse(t *testing.T) {
	sweep(t, named("1170v"))
}

// In each, some votes had reached only some nodes when their window ended. See journal/votes-sought.md.
func TestVotesThatFaultsHoldUpPastTheirWindowStillSpread(t *testing.T) {
	longtest.Only(t)
	for _, name := range []string{"191200316v", "191200804v"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, v := range counted(run(t, named(name)[0].draw())) {
				t.Errorf("%s: %s", v.Rule, v.Detail)
			}
		})
	}
}

// Readers were not told after a voter's cut and the holders' restarts (1000, 1084, 2012), after a suspend (1045), or once they had stood
// in for holders in a partition (3377). They were told of votes from before a group's window (1052), and two behind NAT got no bridge (3332).
func TestRegroupedSchedules(t *testing.T) {
	sweepList(t, named("1052vrlc", "2012vrlc", "1000vrlc", "1084vrlc", "1045vrlc", "3332vrlc", "3377vrlc"))
}
