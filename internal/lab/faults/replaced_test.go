package faults_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Applications have taken blocks 1 to 3. All that is then left is the producer's header of block 1, so
// its operator replaces that block, and no node ever comes to the applications' positions.
func TestAReplacementIsNamedToPositionsBeyondAllThatIsLeft(t *testing.T) {
	t.Parallel()
	const loss = 5 * time.Second
	k := newOneKey(1, 6, 60*time.Second)
	k.Options.ByPositions = true
	for _, at := range []time.Duration{-time.Second, time.Second, 2 * time.Second} {
		k.publish(k.producer, at, 1000)
	}
	k.suffer(
		plan.Fault{Kind: scenario.Kill, At: loss, For: time.Second, Nodes: []int{k.producer}, Disk: scenario.Old},
		plan.Fault{Kind: scenario.Kill, At: loss, For: 5 * time.Second, Nodes: k.others, Disk: scenario.Empty},
		plan.Fault{Kind: plan.LostFile, At: loss + 2*time.Second, Nodes: []int{k.producer}})
	o := run(t, k.Trial)
	keeps(t, o, 3)
	for _, n := range o.Record.Nodes {
		if !slices.ContainsFunc(n.Stream, func(e record.Event) bool { return e.Kind == record.Conflict && e.Seq == 1 }) {
			t.Errorf("node %d did not name the replacement", n.Index)
		}
	}
}
