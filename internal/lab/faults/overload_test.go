package faults_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/longtest"
)

func TestOverloadWithPausesCostsOnlyTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var pauses uint64
	for _, s := range named("4o", "7o", "10o") {
		o := run(t, s.draw())
		for _, v := range o.Violations {
			if kind := v.Rule.Kind(); kind == check.Wrong || kind == check.Stuck {
				t.Errorf("%s: %s: %s", s.short(), v.Rule, v.Detail)
			}
		}
		for _, n := range o.Record.Nodes {
			pauses += n.Counters["pauses_for_laggards"]
		}
	}
	if pauses == 0 {
		t.Error("no producer paused for a laggard")
	}
}
