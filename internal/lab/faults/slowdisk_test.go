package faults_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// With a sound disk no block of this load takes over 0.3 s: see journal/bugs/slow-syncs-fall-behind.md.
func TestANodeWithSlowSyncsKeepsUpWithAHeavyLoad(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "blocks were late")
	s := reference(4, 20*time.Second)
	s.Blocks.Size, s.Blocks.Interval.Duration, s.Drain.Duration = scenario.Sizes{Min: 1e6, Max: 1e6}, 125*time.Millisecond, 40*time.Second
	p := must(plan.New(s))
	p.Classes = []scenario.Link{{UpMbit: 1000, DownMbit: 1000, AccessMs: 1, QueueMs: 50, MTU: scenario.MaxMTU}}
	for i := range p.Nodes {
		n := &p.Nodes[i]
		n.Class, n.UpMbit, n.DownMbit, n.Place = 0, 0, 0, link.Place{}
	}
	slow := p.Select(func(n *plan.Node) bool { return !n.Producer })[:1]
	p.Faults = []plan.Fault{{Kind: scenario.SlowDisk, Fsync: 400 * time.Millisecond, Nodes: slow}}
	if o := must((&faults.Trial{Plan: p}).Run(t.Context())); o.Broken[check.Late] > 0 {
		t.Errorf("%d blocks were late", o.Broken[check.Late])
	}
}
