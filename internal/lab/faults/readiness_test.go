package faults_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
)

// Its blocks are late too, which is another matter.
func TestAStartThatEndsAsItsProducerIsUnlistedIsNotReadyWhileBehind(t *testing.T) {
	t.Parallel()
	for _, v := range run(t, named("211009657f")[0].draw()).Violations {
		if v.Rule == check.ReadyBehind || !isSlow(v.Rule) {
			t.Errorf("%s: %s", v.Rule, v.Detail)
		}
	}
}

func TestNoNodeIsUnreadyForABlockThatStillComesInTime(t *testing.T) {
	someFail(t, []string{"25000170s", "171000858", "171100429f"}, isSlow, func(t *testing.T, name string) []check.Violation {
		return counted(run(t, named(name)[0].draw()))
	})
}
