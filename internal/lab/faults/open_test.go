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

// openSchedules are expected to fail, each with one kind of violation and no other. The README lists their
// causes under "Known issues". A change to the core can move a seed in or out: find the cause before adding one.
var openSchedules = map[string]check.Kind{
	// A link that carries half of the chain is pushed an old block as new, after a partition.
	"77300016f": check.Slow,
	// Several nodes catch up at once under 9% loss, and are under a second late.
	"50379f": check.Slow,
	// Not traced: blocks come 1 to 6 s late after restarts and partitions.
	"99300897f": check.Slow,
	// Not traced: a node that lacks nothing is unready for 1 to 2 s.
	"1082": check.Slow,
	"2028": check.Slow,
	// A partition has just cut off a few relays, and they push to members that they cannot reach.
	"504850":    check.Flood,
	"88300053f": check.Flood,
	// A start goes on for awaited blocks that come slowly, though the checker finds none lacking. Why they are slow is not traced.
	"99300038f": check.Slow,
	"99100468":  check.Slow,
	// Not traced: under a tight rate limit, slots that have queued up are confirmed late. And a node is unready for 84 ms.
	"139h": check.Slow,
	"569h": check.Slow,
	// The producer is the only honest relay.
	"88300039f": check.Flood,
	// A producer behind hard NAT has contacts enough, but their disks are full. It takes no relayed receipts, which could be invented.
	"77102800": check.Slow,
	// Both of a voter's peers have wrong clocks, so nobody takes its votes and it refuses casts.
	"1170v": check.Voting,
}

func TestSchedulesThatAreStillOpen(t *testing.T) {
	sweep(t, named(slices.Sorted(maps.Keys(openSchedules))...))
}

// unexpected returns a schedule's violations without those that it is listed for. An open schedule
// that has none of those fails the test, so that the list stays true.
func unexpected(t *testing.T, s schedule, violations []check.Violation) []check.Violation {
	kind, listed := openSchedules[s.short()]
	if !listed || s.basic || *kinds != "" || *promises < check.Promises || os.Getenv(knownbug.Show) != "" {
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
