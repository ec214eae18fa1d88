package faults_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/scenario"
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

// The surplus that waits in the senders' connections when the node says Done still comes, where a full link would drop it on UDP.
// The chain takes 4.4 Mbit/s with its headers.
func TestANodeOnTCPKeepsUpOnADownlinkThatOnlyJustCarriesTheChain(t *testing.T) {
	longtest.Only(t)
	isLate := func(r check.Rule) bool { return isSlow(r) || r == check.Lacking }
	someFail(t, []string{"4.6", "4.7", "4.8", "4.9"}, isLate, func(t *testing.T, name string) []check.Violation {
		return withOneOddLink(t, false, func(l *scenario.Link) { l.NoUDP, l.DownMbit = 1, must(strconv.ParseFloat(name, 64)) }).Violations
	})
}
