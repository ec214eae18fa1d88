package main

import (
	"slices"
	"testing"
)

// brokenRules returns the rules that a record breaks.
func brokenRules(r *record) (rules []string) {
	for _, v := range check(r).Violations {
		rules = append(rules, v.Rule)
	}
	return rules
}

func TestOnlyAPositionMayBeToldOfABlockAfterAFork(t *testing.T) {
	for _, c := range []struct {
		name                         string
		seq                          uint64
		forked, byPosition, possible bool
		want                         []string
	}{
		{"one behind the position", 3, true, true, true, nil},
		{"behind a cursor", 3, true, false, true, []string{"false_conflict"}},
		{"the position's own", 4, true, true, true, []string{"false_conflict"}},
		{"as a certain conflict", 3, true, true, false, []string{"false_conflict"}},
		{"with no fork", 3, false, true, true, []string{"false_conflict"}},
	} {
		r, fourth := clean(), blockID{0, 4, "d"}
		if c.forked {
			fork(r, 2)
		}
		r.Attempts = append(r.Attempts, attempt{blockID: fourth, Size: 9, Proper: true, From: 53 * sec, To: 53 * sec, Status: 200})
		r.Apps[0].Events = append(r.Apps[0].Events,
			event{blockID: fourth, Kind: "block", Node: 1, At: 54 * sec, BodyHash: "d", Size: 9},
			event{blockID: blockID{Seq: c.seq}, Kind: "conflict", ID: "later", Possible: c.possible, ByPosition: c.byPosition})
		if got := brokenRules(r); !slices.Equal(got, c.want) {
			t.Errorf("%s: found %v, want %v", c.name, got, c.want)
		}
	}
}

func TestAWakingExcusesOnlyNotReadyBeforeTheFirstVote(t *testing.T) {
	refused := []string{"votes_refused"}
	for _, c := range []struct {
		name  string
		casts []cast
		want  []string
	}{
		{"not ready within 10 s", []cast{{From: 70*sec - 1, Status: 503}}, nil},
		{"at 10 s", []cast{{From: 70 * sec, Status: 503}}, refused},
		{"another refusal", []cast{{From: 66 * sec, Status: 429}}, refused},
		{"after it took a vote", []cast{{From: 62 * sec, To: 62 * sec, Status: 202}, {From: 66 * sec, Status: 503}}, refused},
	} {
		r := clean()
		r.Dozes, r.Casts, r.Hearings = []start{{0, 60 * sec}}, append(r.Casts, c.casts...), nil
		if got := brokenRules(r); !slices.Equal(got, c.want) {
			t.Errorf("%s: found %v, want %v", c.name, got, c.want)
		}
	}
}

func TestAWakingKeepsTheTimeOfAStartOnlyUntilTheFirstVote(t *testing.T) {
	refusal := cast{From: 89 * sec, Status: 503}
	for _, c := range []struct {
		name  string
		casts []cast
		want  []string
	}{
		{"it is still starting", []cast{refusal}, nil},
		{"it took a vote before it slept", []cast{{From: 61 * sec, To: 61 * sec, Status: 202}, refusal}, []string{"votes_refused"}},
	} {
		r := clean()
		r.Starts, r.Dozes = []start{{0, 60 * sec}}, []start{{0, 66 * sec}}
		r.Casts, r.Hearings = append(r.Casts, c.casts...), nil
		if got := brokenRules(r); !slices.Equal(got, c.want) {
			t.Errorf("%s: found %v, want %v", c.name, got, c.want)
		}
	}
}
