package faults_test

import (
	"flag"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/faults"
)

var withVotes = flag.Bool("votes", false, "have the schedules cast votes, and keep the rules for them")

// votesPromise is the promise that the rules for votes belong to.
const votesPromise = 5

// keepsVotes fails the test if any rule for votes was broken.
func keepsVotes(t testing.TB, o *faults.Outcome) {
	t.Helper()
	for _, v := range o.Violations {
		if v.Promise == votesPromise {
			t.Errorf("%s: %s", v.Rule, v.Detail)
		}
	}
}
