package sim

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
)

func TestRoundsCommitWhileTwoThirdsOfTheValidatorsLive(t *testing.T) {
	t.Parallel()
	play := func(killed string) *check.Result {
		_, r := simulateClean(t, small("nodes=12", "votes.rate=0", "votes.voters=0", "rounds.voters=1", "churn.per_hour=0",
			`event=[{at = "0s", do = "kill", share = `+killed+`}]`), Options{})
		return r
	}
	if r := play("0.33"); r.Rounds.Median <= r.Latency.P50 || r.Rounds.Median > r.Rounds.P95 || r.Rounds.Unfinished > 0 ||
		r.Rounds.Samples != 8*r.Blocks || r.Votes.Upload == 0 {
		t.Errorf("with 8 of 12: %+v, and %+v", r.Rounds, r.Votes)
	}
	if r := play("0.42").Rounds; r.Median != check.Never || r.Unfinished != r.Samples {
		t.Errorf("with 7 of 12: %+v", r)
	}
}
