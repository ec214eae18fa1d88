package faults_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

// openSchedules are expected to fail, each with one kind of violation and no other. docs/known-issues.md lists their
// causes. A change to the core can move a seed in or out: find the cause before adding one.
var openSchedules = map[string]check.Kind{
	// Several wiped nodes catch up at once under 9% loss, from one holder that is out of budget. Each stripe
	// then takes several hops, and each hop a Seek, an Offer and two Pulls.
	"50379f": check.Slow,
	// Most nodes come back empty at once, and the few holders pass them 14 blocks.
	"25000314fs": check.Slow,
	// The only holder that is not mute has a slow and lossy uplink, which its newer pushes fill.
	"17790fb": check.Slow,
	// A downlink needs 5 to 7 s for a block, which first waits for others.
	"99300677f": check.Slow,
	"77300016f": check.Slow,
	"77300033f": check.Slow,
	// A start waits for blocks whose only holder is mute, while a greedy producer's blocks keep coming.
	"2028": check.Slow,
	// A downlink is slower than the chain, and the first stripes of a greedy producer's pushes fill it before Done can stop them.
	"92000053f": check.Slow,
	// A start fetches blocks of a greedy producer that are within the burst, so it has no proof to spare them by.
	"72000301f":  check.Slow,
	"142000628f": check.Slow,
	// Lost blocks are published again during a start, and overlap. One node waits for a round of them too many.
	"61000320f": check.Slow,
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

func TestSchedulesThatAreStillOpen(t *testing.T) {
	sweep(t, named(slices.Sorted(maps.Keys(openSchedules))...))
}

// unexpected returns a schedule's violations without those that it is listed for. An open schedule
// that has none of those fails the test, so that the list stays true.
func unexpected(t *testing.T, s schedule, violations []check.Violation) []check.Violation {
	kind, listed := openSchedules[s.short()]
	if !listed || *kinds != "" || *promises < check.Promises || os.Getenv(knownbug.Show) != "" {
		return violations
	}
	others := slices.DeleteFunc(slices.Clone(violations), func(v check.Violation) bool { return v.Rule.Kind() == kind })
	if len(others) == len(violations) {
		t.Errorf("%s no longer fails as %q: remove it from openSchedules", s.short(), kind)
	} else {
		fmt.Printf("OPEN %s fails as %q, which is known\n", s.short(), kind)
	}
	return others
}
