package faults_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/longtest"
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

// Nodes with slow disks fetch a branch of dozens of siblings: see journal/bugs/each-sibling-takes-a-sync.md.
func TestSiblingsShareTheSyncsOfASlowDisk(t *testing.T) {
	longtest.Only(t)
	sweep(t, named("9112t", "25000170s"))
}

// These pass by their timing: see journal/bugs/unready-for-a-block-that-comes-in-time.md.
func TestNoNodeIsUnreadyForABlockThatStillComesInTime(t *testing.T) {
	longtest.Only(t)
	sweep(t, named("171000858", "171100429f"))
}
