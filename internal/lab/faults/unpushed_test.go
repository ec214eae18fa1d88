package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The producer dies between its sync and its push, and the push that it begins when it is back is lost.
// Links are so fast and most disks
// so slow that it could feed everybody before anybody else has the block to offer.
func TestABlockThatWasNeverPushedLoadsNoFewHolders(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		seed   uint64
		size   int
		killed time.Duration
	}{{5, 330_405, 2 * time.Millisecond}, {7, 330_405, 2 * time.Millisecond}, {5, 1_500_000, 8 * time.Millisecond}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			p := must(plan.New(must(scenario.Parse("unpushed", fmt.Appendf(nil, `
				seed = %d
				nodes = 16
				warmup = "1s"
				duration = "1s"
				drain = "10s"
				blocks = {size = %d, interval = "1s", producers = 4}
				link = [{name = "any", share = 1, up_mbit = 200, down_mbit = 200, access_ms = 2, jitter_ms = 1, loss = 0.002, queue_ms = 50}]
				region = [{name = "here", share = 1, rtt_ms = [12]}]`, c.seed, c.size)))))
			producer := p.Slots[1].Producer // the first after the warm-up
			p.Faults = []plan.Fault{
				{Kind: scenario.Kill, At: c.killed, For: 580 * time.Millisecond, Nodes: []int{producer}},
				{Kind: scenario.SlowDisk, At: 500 * time.Millisecond, Fsync: 500 * time.Millisecond, Nodes: p.Select(func(n *plan.Node) bool { return !n.Producer })},
			}
			trial := &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}
			trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
				if node == producer && (m.Type() == wire.TypeManifest || m.Type() == wire.TypeShred) {
					return nil
				}
				return m
			})
			o := run(t, trial)
			keeps(t, o, 4)
			t.Logf("relays' mean %.2f", o.Upload.RelayMeanWorstBlock)
			for _, sent := range o.Record.Nodes[producer].Traffic.Blocks {
				if sent.Wire[wire.Live] == 0 && sent.Wire[wire.Repair] > int64(c.size) {
					return
				}
			}
			t.Error("the kill missed its moment: no block left the producer as repair alone")
		})
	}
}
