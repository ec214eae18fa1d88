package faults_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
)

// openSchedules are expected to fail, each with one kind of violation and no other. docs/known-issues.md lists their
// causes. A change to the core can move a seed in or out: find the cause before adding one.
var openSchedules = map[string]check.Kind{
	// A producer behind NAT is cut off with one reachable node. The other receipts would all come through that relay, and so do not count.
	"59100688":  check.Slow,
	"59101367":  check.Slow,
	"59300037f": check.Slow,
	"191003648": check.Slow,
	// A key moves away from a node with a slow disk. The drafts left there wait until that node has saved all that the other signs.
	"67287": check.Slow,
	// A relay pushes a draft's hints, and restarts on an old disk. The producer has lost power too, and streams the same bytes again.
	"151500047s": check.Flood,
}

// closeCalls have known causes too, but any change of timing decides anew which of them are late. They may fail in no other way.
var closeCalls = []string{
	// Wiped nodes catch up at once from a few slow holders, under loss or beside their newer pushes.
	"50379f", "25000314fs", "17790fb", "142000628f",
	// A downlink needs 4 to 7 s for a block, which first waits for others.
	"99300677f", "77300016f", "77300033f", "92000053f",
	// A start waits for blocks whose only holder is mute, while a greedy producer's blocks keep coming.
	"2028",
	// Only a corrupt node has some blocks below the honest peers' tops. A start waits for them before its quorum, and again after it.
	"2034",
	// A start fetches blocks of a greedy producer that are within the burst, so it has no proof to spare them by.
	"3094f",
	// Lost blocks are published again during a start, and overlap. One node waits for a round of them too many.
	"61000320f",
}

// chanceFailures are like closeCalls, and may break only these rules. Each cause has a test that shows it whatever the timing.
var chanceFailures = map[string][]check.Rule{
	// All nodes have lost UDP, and the last relay has just gone over to TCP. The producer sends each node a copy.
	"9754u": {check.RelayMean},
}

func TestSchedulesThatAreStillOpen(t *testing.T) {
	longtest.Only(t)
	sweep(t, named(slices.Concat(slices.Sorted(maps.Keys(openSchedules)), closeCalls, slices.Sorted(maps.Keys(chanceFailures)))...))
}

// unexpected returns a schedule's violations without those that it is listed for. An open schedule
// that has none of those fails the test, so that the list stays true.
func unexpected(t *testing.T, s schedule, violations []check.Violation) []check.Violation {
	kind, listed := openSchedules[s.short()]
	rules := chanceFailures[s.short()]
	switch {
	case slices.Contains(closeCalls, s.short()):
		kind = check.Slow
	case rules != nil:
		kind = rules[0].Kind()
	case !listed:
		return violations
	}
	if *kinds != "" || *promises < check.Promises || os.Getenv(knownbug.Show) != "" {
		return violations
	}
	others := slices.DeleteFunc(slices.Clone(violations), func(v check.Violation) bool {
		return rules == nil && v.Rule.Kind() == kind || slices.Contains(rules, v.Rule)
	})
	if len(others) < len(violations) {
		fmt.Printf("OPEN %s fails as %q, which is known\n", s.short(), kind)
	} else if listed {
		t.Errorf("%s no longer fails as %q: remove it from openSchedules", s.short(), kind)
	}
	return others
}
