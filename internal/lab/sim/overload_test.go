package sim

import (
	"fmt"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
)

// overloaded is machines of which the slowest can hardly take in a block for each of their nodes.
var overloaded = Machines{PerMachine: 20, SlowEvery: 4, Slowdown: 2}

func largeBlocks(settings ...string) *plan.Plan {
	return small(append([]string{"nodes=80", "warmup=3s", "duration=12s", "blocks.interval=3s", "blocks.size=1500000", "votes.rate=0"}, settings...)...)
}

func TestOverloadAddsNoTraffic(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	_, idle := simulateClean(t, largeBlocks(), Options{})
	_, loaded := simulateClean(t, largeBlocks(), Options{Machines: overloaded})
	if loaded.Upload.Mean > 1.1*idle.Upload.Mean {
		t.Errorf("the upload rose from %.2f to %.2f", idle.Upload.Mean, loaded.Upload.Mean)
	}
	if before, after := idle.Cost.DatagramsPerNodeBlock, loaded.Cost.DatagramsPerNodeBlock; after > 1.1*before {
		t.Errorf("the datagrams for a block rose from %.0f to %.0f", before, after)
	}
}

func TestMuteNodesThatLieAboutTheirLagKeepNoBlockFromAnOverloadedNetwork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, lie := range []string{"none", "most"} {
		t.Run(lie, func(t *testing.T) {
			event := fmt.Sprintf(`event=[{at = "0s", do = "mute", share = 0.3, claim_lag = %q}]`, lie)
			simulateClean(t, largeBlocks(event), Options{Machines: Machines{PerMachine: 20, SlowEvery: 4}})
		})
	}
}
