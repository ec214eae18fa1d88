package faults_test

import (
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// In these schedules no stranger was left to dial back, or a peer called through a mapping that the node's last run had left.
func TestANodeBehindNATNeverCountsItself(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, s := range named("1006", "1249", "1252", "1369", "31143a", "32503a", "75000005h") {
		t.Run(s.short(), func(t *testing.T) {
			t.Parallel()
			trial := s.draw()
			for _, n := range run(t, trial).Record.Nodes {
				if trial.Plan.Nodes[n.Index].NAT && slices.ContainsFunc(n.Memories, func(m record.Memory) bool { return m.Self }) {
					t.Errorf("in %s node %d is behind NAT, and counts itself", s.short(), n.Index)
				}
			}
		})
	}
}
