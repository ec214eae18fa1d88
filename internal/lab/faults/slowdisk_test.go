package faults_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// 20 MB a second, on a disk that takes 0.4 s for each sync: see journal/bugs/slow-syncs-fall-behind.md.
func TestANodeWithSlowSyncsKeepsUpWithAHeavyLoad(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, size := range []int{100_000, 1_000_000, 8_000_000} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			if testing.Short() && size != 1_000_000 {
				t.Skip("the middle size stands for all")
			}
			s := reference(4, 20*time.Second)
			s.Blocks.Size, s.Blocks.Interval.Duration = scenario.Sizes{Min: size, Max: size}, time.Duration(size)*time.Second/20e6
			p := must(plan.New(s))
			p.Limits = network.DefaultLimits
			p.Limits.BlocksPerSecond = 1000
			p.Classes = []scenario.Link{{UpMbit: 1000, DownMbit: 1000, AccessMs: 1, QueueMs: 50, MTU: scenario.MaxMTU}}
			for i := range p.Nodes {
				n := &p.Nodes[i]
				n.Class, n.UpMbit, n.DownMbit, n.Place = 0, 0, 0, link.Place{}
			}
			slow := p.Select(func(n *plan.Node) bool { return !n.Producer })[:1]
			p.Faults = []plan.Fault{{Kind: scenario.SlowDisk, Fsync: 400 * time.Millisecond, Nodes: slow}}
			o := must((&faults.Trial{Plan: p}).Run(t.Context()))
			if p99 := o.Latency.P99; o.Broken[check.Late] > 0 || p99 > 3 {
				t.Errorf("%d blocks were late, and the p99 is %.1f s", o.Broken[check.Late], p99)
			}
			t.Logf("the p99 is %.2f s", o.Latency.P99)
		})
	}
}
