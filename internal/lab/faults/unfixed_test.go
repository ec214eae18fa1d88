package faults_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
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

// openCauses has the schedules behind each row of "Found by random faults" in docs/known-issues.md, and the rules that they break.
// Timing decides which of a cause's seeds fail. If none does, that is no fix: find another.
var openCauses = []struct {
	name, seeds string
	rules       []check.Rule
}{
	{"slow-downlink", "92000053f 77300033f 501600072fm 99300677f 77300016f 72000645f 99300774f 5001109f", slow},
	{"slow-holder", "210200f 50379f 25000314fs 17790fb 72000930f 8300083fk", slow},
	{"slow-disk", "181001007", slow},
	{"unknown-address", "603004015 501100477f 501100477fm 501100477fv 501100477fsx", slow},
	{"holder-without-udp", "502000084vrlstxu 8400134fu", slow},
	{"one-relay", "603003786 501000950 504000157n 191001275", slow},
	{"greedy-burst", "142000628f 3094f", slow},
	{"unserved-block", "603000466 191101354f 191100273f 168 168u 2028 2034", slow},
	{"published-again", "501100539f 61000320f 61000320fx 61000320ft 61000320fs", slow},
	{"briefly-unready", "501004028 501004535 603002153 603006590 181100555f 401000005vrlstxu 171000858 91200058vrlstxu", []check.Rule{check.ReadyLate, check.VotesRefused}},
	{"one-listener", "191200515vu 191200846v 191200515v 181200860v 181003433 181003613", []check.Rule{check.ReadyLate, check.VotesRefused}},
	{"wrong-clocks", "191200245v 1086vrlu 91200073vrlstxu", []check.Rule{check.VotesRefused}},
	{"udp-lost", "602000304vrlstxu 8200023vrltk 1027vrlu", []check.Rule{check.VotesRefused}},
	{"forgotten-hints", "191500041s 502000064vrlstxu", []check.Rule{check.ProducerBound, check.RelayMean}},
	{"only-relay", "501100315f 1061vrlu 502000238vrlstxu 280004796f", mean},
	{"mute-at-beta-1", "280000320f", mean},
	{"relays-on-tcp", "8400043fu 401000042vrlstxu 401000077vrlstxu 502000018vrlstxu 82u 2013tu 9754u", mean},
	{"dead-branch", "603006693", []check.Rule{check.PublishRefused}},
	{"checker", "501003915 191400022h", slow},
}

var (
	slow = []check.Rule{check.Late, check.ConfirmedLate, check.ReadyLate}
	mean = []check.Rule{check.RelayMean}
)

func TestOpenCauses(t *testing.T) {
	longtest.Only(t)
	for _, cause := range openCauses {
		t.Run(cause.name, func(t *testing.T) {
			t.Parallel()
			known := func(r check.Rule) bool { return slices.Contains(cause.rules, r) }
			someFail(t, strings.Fields(cause.seeds), known, func(t *testing.T, name string) []check.Violation {
				return counted(run(t, named(name)[0].draw()))
			})
		})
	}
}

// Random faults meet this once in thousands of schedules, and timing decides whether those fail. So one of them runs with its faults put off by small steps.
func TestRelaysKeepTheMeanThoughMostMembersHaveJustDied(t *testing.T) {
	longtest.Only(t)
	var names []string
	for step := range 72 {
		names = append(names, fmt.Sprintf("181002872+%dms", 37*step/3))
	}
	someFail(t, names, func(r check.Rule) bool { return slices.Contains(mean, r) }, func(t *testing.T, name string) []check.Violation {
		seed, delay, _ := strings.Cut(name, "+")
		trial := named(seed)[0].draw()
		for i := range trial.Plan.Faults {
			trial.Plan.Faults[i].At += must(time.ParseDuration(delay))
		}
		return counted(run(t, trial))
	})
}
