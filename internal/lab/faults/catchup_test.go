package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

// BenchmarkCatchUp reports, in virtual time, the share of a downlink that catch-up fills with block
// bytes, live blocks included, from a node's start until it is ready. Peers with an uplink of 0
// have the reference network's mix of links.
func BenchmarkCatchUp(b *testing.B) {
	for _, c := range []struct {
		nodes           int
		up, down, queue float64
		rtt, loss, told float64
	}{
		{40, 0, 50, 200, 150, 0.01, 1},
		{40, 0, 50, 200, 150, 0.01, 0},
		{16, 20, 50, 200, 150, 0.01, 1},
		{16, 250, 50, 200, 150, 0.01, 1},
		{16, 20, 50, 200, 150, 0.01, 0},
		{16, 20, 50, 20, 150, 0.01, 0},
		{2, 100, 50, 200, 150, 0.01, 1},
		{16, 20, 50, 200, 150, 0.05, 1},
		{16, 20, 10, 100, 150, 0.01, 0},
		{16, 100, 1000, 20, 150, 0.001, 0},
	} {
		name := fmt.Sprintf("peers=%dx%gMbit,down=%gMbit,queue=%gms,rtt=%gms,loss=%g,told=%g", c.nodes, c.up, c.down, c.queue, c.rtt, c.loss, c.told)
		b.Run(name, func(b *testing.B) {
			away := time.Duration(min(c.down*6, 600)) * time.Second // about half a minute's worth for the link
			s := reference(c.nodes, away+2*time.Minute)
			s.Regions, s.Blocks.Producers = []scenario.Region{{Name: "far", Share: 1, RTTMs: []float64{c.rtt}}}, 1
			if c.up > 0 {
				s.Links = []scenario.Link{{Name: "peer", Share: 1, UpMbit: c.up, DownMbit: 300, QueueMs: 100, LossBurst: 1, Declared: 1, MTU: 1500}}
			}
			for b.Loop() {
				p := must(plan.New(s))
				p.Classes = append(p.Classes, scenario.Link{Name: "home", UpMbit: 10, DownMbit: c.down, QueueMs: c.queue, Loss: c.loss, LossBurst: 1, MTU: 1500})
				node := addJoiner(p, "home", away)
				p.Nodes[node].UpMbit, p.Nodes[node].DownMbit = 10*c.told, c.down*c.told
				o := run(b, &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}})
				keeps(b, o, 3)
				n := o.Record.Nodes[node]
				took, blocks := readyAfter(b, n, away), 0
				var live []time.Duration
				for _, save := range n.Saves {
					if published := p.Slots[save.Seq-1].At; save.At <= away+took {
						if blocks++; published > away+5*time.Second {
							live = append(live, save.At-published)
						}
					}
				}
				b.ReportMetric(100*float64(blocks*s.Blocks.Size.Max)*8/took.Seconds()/(c.down*1e6), "%-of-downlink")
				if slices.Sort(live); len(live) > 0 {
					b.ReportMetric(live[len(live)/2].Seconds(), "s-median-live")
					b.ReportMetric(live[len(live)-1].Seconds(), "s-slowest-live")
				}
				b.ReportMetric(took.Seconds(), "s-to-ready")
			}
		})
	}
}
