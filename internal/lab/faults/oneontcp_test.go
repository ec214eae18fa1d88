package faults_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
)

// dueToTCP returns the violations of a schedule with one node on TCP, without those of the rules that its control on UDP breaks too.
// A wrong answer always counts.
func dueToTCP(t *testing.T, s schedule, violations []check.Violation) []check.Violation {
	if !s.oneOnTCP || s.control || len(violations) == 0 {
		return violations
	}
	s.control = true
	control, err := s.draw().Run(t.Context()) // without logs, which would mix with those of the schedule
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(violations, func(v check.Violation) bool {
		onUDPToo := v.Rule.Kind() != check.Wrong && control.Broken[v.Rule] > 0
		if onUDPToo {
			fmt.Printf("CONTROL %s breaks %s on UDP too\n", s.short(), v.Rule)
		}
		return onUDPToo
	})
}

// Catch-up piled up before a connection, where the scheduler did not see it. In 122fk a second silent death waited for the pause after the first.
func TestSchedulesWithOneNodeOnTCP(t *testing.T) {
	sweepList(t, named("118fk", "122fk", "153fk", "101fk", "157fk"))
}
