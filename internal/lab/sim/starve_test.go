package sim

import "testing"

// At this speed blocks and votes take most of the processor, so work done twice tips it over.
func TestStarvedNodesDoNotCollapse(t *testing.T) {
	p := small("nodes=60", "warmup=3s", "duration=15s", "blocks.interval=3s", "blocks.size=1500000", "votes.rate=500")
	if _, verdict := simulateClean(t, p, Options{Machines: Machines{Slowdown: 50}}); verdict.Votes.Upload > 1.6 {
		t.Errorf("the votes' upload was %.2f", verdict.Votes.Upload)
	}
}
