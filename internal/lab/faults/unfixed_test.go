package faults_test

import (
	"sync/atomic"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

// someFail marks a bug that fails some of several runs, where any change of timing changes which.
// A violation of a rule that is not known is another bug, and fails the test.
func someFail(t *testing.T, names []string, known func(check.Rule) bool, violations func(t *testing.T, name string) []check.Violation) {
	const symptom = "runs fail, and only in the known way"
	knownbug.Expect(t, symptom)
	var failed atomic.Int64
	t.Run("runs", func(t *testing.T) {
		for _, name := range names {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				found := violations(t, name)
				for _, v := range found {
					if t.Logf("%s: %s", v.Rule, v.Detail); !known(v.Rule) {
						t.Fail()
					}
				}
				if len(found) > 0 {
					failed.Add(1)
				}
			})
		}
	})
	if !t.Failed() && failed.Load() > 0 {
		t.Errorf("%d of %d %s", failed.Load(), len(names), symptom)
	}
}

func isSlow(r check.Rule) bool { return r.Kind() == check.Slow }

// Each of these has been late, and no fix was made for it. journal/bugs/schedules-that-pass-only-by-timing.md has the causes.
func TestSchedulesThatPassOnlyByTimingAreAllInTime(t *testing.T) {
	onlyIfLong(t)
	names := []string{"35044a", "81h", "139h", "5001109f", "72000645f", "72000930f", "99300450f", "99300774f", "99300897f", "210200f"}
	someFail(t, append(names, closeCalls...), isSlow, func(t *testing.T, name string) []check.Violation {
		return counted(run(t, named(name)[0].draw()))
	})
}

// Each has a cause that no other seed stands for. See journal/bugs/the-last-fresh-schedules.md.
func TestFreshSchedulesWithCausesOfTheirOwnKeepEveryPromise(t *testing.T) {
	onlyIfLong(t)
	names := []string{"181003433", "181003613", "181100555f", "181001007", "181002872", "181200860v"}
	known := func(r check.Rule) bool { return isSlow(r) || r == check.RelayMean || r == check.VotesRefused }
	someFail(t, names, known, func(t *testing.T, name string) []check.Violation {
		return counted(run(t, named(name)[0].draw()))
	})
}

// See journal/tcp.md.
func TestSchedulesWithFirewallsThatAreStillOpen(t *testing.T) {
	onlyIfLong(t)
	known := func(r check.Rule) bool { return isSlow(r) || r == check.RelayMean || r == check.VotesRefused }
	someFail(t, []string{"82u", "2013tu", "1061vrlu", "1027vrlu", "168u", "1086vrlu"}, known, func(t *testing.T, name string) []check.Violation {
		return counted(run(t, named(name)[0].draw()))
	})
}

// See journal/bugs/untraced-fresh-schedules.md.
func TestUntracedSchedulesKeepEveryPromise(t *testing.T) {
	names := []string{"191200245v", "191200515v", "191200515vu", "191200846v"}
	someFail(t, names, func(r check.Rule) bool { return r == check.VotesRefused }, func(t *testing.T, name string) []check.Violation {
		return counted(run(t, named(name)[0].draw()))
	})
}
