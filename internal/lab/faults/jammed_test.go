package faults_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// The load needs about three quarters of each shared link.
func TestLinksThatJamJustAfterTheirNodesHaveJoinedLoseNoVotes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, seed := range []string{"seed=1", "seed=2", "seed=3"} {
		t.Run(seed, func(t *testing.T) {
			t.Parallel()
			s := scenario.Builtin()
			for _, setting := range []string{
				seed, "nodes=160", "warmup=3s", "duration=9s", "drain=12s", "blocks.interval=3s", "blocks.size=1500000", "votes.rate=500", "event=[]",
				`shared_link={nodes = 40, mbit = 400, packets = 4500, queue = "1s"}`,
			} {
				must(0, s.Override(setting))
			}
			for _, v := range counted(run(t, &faults.Trial{Plan: must(plan.New(s))})) {
				t.Errorf("%s: %s", v.Rule, v.Detail)
			}
		})
	}
}
