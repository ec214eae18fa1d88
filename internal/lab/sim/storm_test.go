package sim

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/longtest"
)

// Without AVX-512 IFMA a small machine cannot verify 5,000 votes a second. The loss must be counted, by the causes
// from which the status makes its notes busy_cpu and votes_missed, and it must cost no block.
// The storm outlasts the 20 s for which a node can still fetch a vote.
func TestVotesThatAStormLosesForWantOfCPUAreCountedAndShown(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	p := small("nodes=20", "warmup=3s", "duration=24s", "drain=20s", "blocks.interval=3s", "blocks.size=1500000", "votes.rate=5000", "votes.voters=0.5")
	record, verdict := simulate(t, p, Options{Machines: Machines{Slowdown: 16, LibraryVerifier: true}})
	votes := verdict.Votes
	t.Logf("%+v", votes)
	if votes.Delivered > 0.99 || votes.Delivered < 0.85 {
		t.Errorf("%.3f of the votes were delivered, which is not the slight shortage that this test is about", votes.Delivered)
	}
	if votes.Uncounted > 0 {
		t.Errorf("%d of %d lost pairs are in no counter", votes.Uncounted, votes.Lost)
	}
	for _, v := range verdict.Violations {
		if v.Promise < 5 {
			t.Error(v.Detail)
		}
	}
	schedule := p.Schedule()
	cast := schedule.Len()
	for _, n := range record.Nodes {
		lacking := 0
		for id := range cast {
			if schedule.Vote(id).At >= 0 && !n.Votes.Got.Has(id) {
				lacking++
			}
		}
		shown := int(n.Counters["drop_vote_check_queue_full"] + n.Counters["drop_vote_no_time"] + n.Counters["drop_vote_never_came"])
		shown -= int(n.Counters["votes_regained"])
		if lacking > cast/100 && shown < lacking/2 {
			t.Errorf("node %d lacks %d votes, and its notes would show %d", n.Index, lacking, shown)
		}
	}
}
